"""Copies what a program prints to this process's standard output and error."""

import os
import select
import threading
from contextlib import suppress

from ebbtide.cli import output
from ebbtide.cli.logs import OWN_PREFIX
from ebbtide.client import Client
from ebbtide.job.printed import STDERR, STDOUT
from ebbtide.protocol import api


def say(text: str) -> None:
    """Prints a remark of Ebbtide's. A closed terminal or pipe must not keep the caller from ending the job."""
    lines = "".join(f"{OWN_PREFIX}{line}\n" for line in output.plain(text).split("\n"))
    with suppress(OSError):
        _write_all(STDERR, lines.encode(errors="backslashreplace"))


class Relay:
    """A terminal gets each line at once. A file or a pipe cannot take a line back, so it gets each once it is saved."""

    def __init__(self, client: Client, job: str, all_to_stderr: bool = False) -> None:
        self.write_error: OSError | None = None
        self._client, self._job = client, job
        self._descriptors = {STDOUT: STDERR if all_to_stderr else STDOUT, STDERR: STDERR}
        self._awaits_saving = {stream: not os.isatty(number) for stream, number in self._descriptors.items()}
        self._follows = True
        self._failures: list[str] = []
        self._lock = threading.Lock()
        self._readers = [
            threading.Thread(target=self._copy, args=(saved,), daemon=True)
            for saved in set(self._awaits_saving.values())
        ]
        for reader in self._readers:
            reader.start()

    def finish(self, has_ended: bool) -> list[str]:
        """Copies the rest, and returns what went wrong. The log of a job that is only suspended has no end."""
        self._follows = has_ended
        for reader in self._readers:
            reader.join()
        if self.write_error and not isinstance(self.write_error, BrokenPipeError):
            self._failures.append(f"its output could not be written: {self.write_error.strerror}")
        return [f"{failure}. See `ebbtide logs {self._job}`" for failure in dict.fromkeys(self._failures)]

    def _copy(self, saved: bool) -> None:
        try:
            for entry in self._client.logs(self._job, follow=lambda: self._follows, saved=saved):
                if entry.rank is None:
                    if saved == all(self._awaits_saving.values()):  # only a live log marks rollbacks
                        say(entry.text.rstrip("\n"))
                elif saved == self._awaits_saving[entry.stream]:
                    self._write(entry)
        except Exception as error:  # whatever ends this thread, the exit status must not claim that the output is whole
            self._failures.append(f"some of its output is missing: {error}")

    def _write(self, entry: api.LogLine) -> None:
        with self._lock:
            try:
                _write_all(self._descriptors[entry.stream], entry.data)
            except OSError as error:
                self.write_error = self.write_error or error


def _write_all(descriptor: int, data: bytes) -> None:
    left = memoryview(data)
    while left:
        try:
            left = left[os.write(descriptor, left) :]
        except BlockingIOError:  # another process that shares the pipe has made it non-blocking
            select.select([], [descriptor], [])
