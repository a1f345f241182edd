"""Copies what a program prints to this process's standard output and error."""

import errno
import os
import threading
from contextlib import suppress

from ebbtide.cli import output
from ebbtide.cli.delivery import Delivery
from ebbtide.cli.logs import OWN_PREFIX
from ebbtide.cli.writer import write_some
from ebbtide.client import Client
from ebbtide.client.own_output import remarks_descriptor
from ebbtide.client.splicer import LINE_BYTES, UNSAVED_FOLLOWS
from ebbtide.job.printed import STDERR, STDOUT
from ebbtide.protocol import api


def say(text: str) -> None:
    """Prints a remark of Ebbtide's."""
    _print_marked(text, remarks_descriptor())


def _print_marked(text: str, descriptor: int) -> None:
    """A closed terminal or pipe must not keep the caller from ending the job."""
    lines = "".join(f"{OWN_PREFIX}{line}\n" for line in output.plain(text).split("\n"))
    left = memoryview(lines.encode(errors="backslashreplace"))
    with suppress(OSError):
        while left:
            left = left[write_some(descriptor, left) :]


class Relay:
    """A terminal gets each line at once. A file or a pipe cannot take a line back, so it gets each once it is saved."""

    def __init__(self, client: Client, job: str, delivery: Delivery, all_to_stderr: bool = False) -> None:
        self.write_error: OSError | None = None
        self.has_hung_up = False  # that is the error of a terminal that has gone
        self._client, self._job, self._delivery = client, job, delivery
        self._remarked_until, self._broken = delivery.remarked_until(), set[int]()
        self._descriptors = {STDOUT: STDERR if all_to_stderr else STDOUT, STDERR: STDERR}
        self._awaits_saving = {stream: not os.isatty(number) for stream, number in self._descriptors.items()}
        self._follows = True
        self._failures: list[str] = []
        self._unfinished: dict[tuple[int, int], api.LogLine] = {}  # saved lines that lack their end, by rank and stream
        self._long_line: tuple[int, int] | None = None  # the rank and stream of one that has been written in part
        self._lock = threading.Lock()
        self._readers = [
            threading.Thread(target=self._copy, args=(saved,), daemon=True)
            for saved in set(self._awaits_saving.values())
        ]
        for reader in self._readers:
            reader.start()

    def finish(self, job: api.JobStatus) -> list[str]:
        """Copies the rest, and returns what went wrong. The log of a job that is only suspended has no end."""
        self._follows = job.state in api.ENDED
        for reader in self._readers:
            reader.join()
        # Once the job is resumed, another rank's line could come between the two parts of one that a stop has cut.
        is_cut = job.state != "completed" and job.exit_status is None and job.spec.blocks > 1
        for entry in self._unfinished.values():
            if is_cut:
                say(f"rank {entry.rank} has yet to finish the line: {entry.text}")
            else:
                self._write_saved(entry)
        self._delivery.repeats.remember(job.state)
        if self.write_error and not isinstance(self.write_error, BrokenPipeError):
            self._failures.append(f"its output could not be written: {self.write_error.strerror}")
        return [f"{failure}. See `ebbtide logs {self._job}`" for failure in dict.fromkeys(self._failures)]

    def _copy(self, saved: bool) -> None:
        """What an ended job has not saved may explain its end, but comes again if it is resumed. So it is a remark."""
        try:
            after, is_unsaved = self._delivery.positions, False
            for entry in self._client.logs(self._job, follow=lambda: self._follows, saved=saved, after=after):
                if entry.rank is None and entry.text.rstrip("\n") == UNSAVED_FOLLOWS:
                    is_unsaved = True
                    say(UNSAVED_FOLLOWS)
                elif entry.rank is None:
                    # Only a live log marks rollbacks.
                    if saved == all(self._awaits_saving.values()) and entry.at >= self._remarked_until:
                        say(entry.text.rstrip("\n"))
                        self._delivery.note_remark(entry.at)
                elif is_unsaved and self._awaits_saving[entry.stream]:
                    lines = entry.text.removesuffix("\n").split("\n")
                    _print_marked("\n".join(f"unsaved: {line}" for line in lines), STDERR)
                elif saved and self._awaits_saving[entry.stream]:
                    self._take_saved(entry, entry.rank)
                elif not (saved or self._awaits_saving[entry.stream]):
                    self._write(entry)
        except Exception as error:  # whatever ends this thread, the exit status must not claim that the output is whole
            self._failures.append(f"some of its output is missing: {error}")

    def _take_saved(self, entry: api.LogLine, rank: int) -> None:
        """Unless a line is very long, the log gives a part of it only at a gap or its end, which `finish` judges."""
        if begun := self._unfinished.pop((rank, entry.stream), None):
            self._write_saved(begun)
        ends_long_line = self._long_line == (rank, entry.stream)
        self._long_line = (rank, entry.stream) if len(entry.data) >= LINE_BYTES and entry.text[-1] != "\n" else None
        if entry.text.endswith("\n") or self._long_line or ends_long_line:
            self._write_saved(entry)
        else:
            self._unfinished[rank, entry.stream] = entry

    def _write_saved(self, entry: api.LogLine) -> None:
        if entry.stream not in self._broken and (new := self._delivery.repeats.new_part(entry.printout)).data:
            self._write(entry if new.offset == entry.offset else api.LogLine.of(new))

    def _write(self, entry: api.LogLine) -> None:
        """After a write has failed, no later one may leave a gap in the stream."""
        with self._lock:
            try:
                if entry.stream not in self._broken:
                    self._delivery.write(self._descriptors[entry.stream], entry)
            except OSError as error:
                self._broken.add(entry.stream)
                self.has_hung_up |= error.errno == errno.EIO and not self._awaits_saving[entry.stream]
                self.write_error = self.write_error or error
