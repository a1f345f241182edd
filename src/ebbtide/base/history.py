"""The record that each process keeps of what it saw, for `ebbtide audit`.

One file a process, one JSON object a line: `e` names the event and `t` is its Unix time. The first line says who
writes. Each line is handed to the kernel before the process acts on it, so a killed process leaves a true record.
A job that is named by its full id is written as `job` and `job_incarnation`, which format 1 lacks.

A history must never stop the work that it records. While its disk is full, lines wait in memory, and they are written
in order once there is room. Lines beyond `MAX_WAITING_BYTES` are dropped, and a `gap` event says how many.
"""

import contextlib
import os
import secrets
import threading
import time
from pathlib import Path

import msgspec

from ebbtide.base.diskspace import is_full
from ebbtide.base.job_ids import incarnation_of, plain_id

FORMAT = 2
DIRECTORY_VARIABLE = "EBBTIDE_HISTORY"
MAX_WAITING_BYTES = 16 << 20


class History:
    """Appends one process's events to a file in `directory`, or else in the one that the environment names.

    With neither, it keeps nothing.
    """

    def __init__(self, role: str, directory: Path | str | None = None, **who: object) -> None:
        directory = directory or os.environ.get(DIRECTORY_VARIABLE)
        self._path = Path(directory, f"{role}-{secrets.token_hex(8)}.jsonl").absolute() if directory else None
        self._fd: int | None = None
        self._waiting = bytearray()
        self._dropped = 0
        self._lock = threading.Lock()
        if self._path:
            self._waiting += _line("open", format=FORMAT, role=role, **{"pid": os.getpid()} | who)
            try:
                self._write_waiting(self._path)
            except OSError as error:
                if not is_full(error):  # a directory that cannot be used at all is a mistake in the settings
                    raise

    @property
    def is_kept(self) -> bool:
        return self._path is not None

    def note(self, event: str, /, **facts: object) -> None:
        if self._path:
            line = _line(event, **facts)
            with self._lock:
                self._catch_up()
                if self._dropped or len(self._waiting) > MAX_WAITING_BYTES:
                    self._dropped += 1
                else:
                    self._waiting += line
                    self._catch_up()

    def close(self) -> None:
        with self._lock:
            self._catch_up()
            if self._fd is not None:
                os.close(self._fd)
            self._path = self._fd = None

    def _catch_up(self) -> None:
        if self._path and self._waiting:
            with contextlib.suppress(OSError):
                self._write_waiting(self._path)

    def _write_waiting(self, path: Path) -> None:
        if self._fd is None:
            path.parent.mkdir(parents=True, exist_ok=True)
            self._fd = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o600)
        while self._waiting:
            del self._waiting[: os.write(self._fd, self._waiting)]  # a full disk may take only part of a line
            if self._dropped and not self._waiting:
                self._waiting += _line("gap", events=self._dropped)
                self._dropped = 0


def _line(event: str, /, **facts: object) -> bytes:
    if isinstance(job := facts.get("job"), str) and (incarnation := incarnation_of(job)):
        facts |= {"job": plain_id(job), "job_incarnation": incarnation}
    return msgspec.json.encode({"e": event, "t": round(time.time(), 5), **facts}) + b"\n"
