"""The record that each process keeps of what it saw, for `ebbtide audit`.

One file a process, one JSON object a line: `e` names the event and `t` is its Unix time. The first line says who
writes. Each line is handed to the kernel before the process acts on it, so a killed process leaves a true record.
"""

import os
import secrets
import time
from pathlib import Path

import msgspec

FORMAT = 1
DIRECTORY_VARIABLE = "EBBTIDE_HISTORY"


class History:
    """Writes to `directory`, or else to the one that the environment names. With neither, it keeps nothing."""

    def __init__(self, role: str, directory: Path | str | None = None, **who: object) -> None:
        directory = directory or os.environ.get(DIRECTORY_VARIABLE)
        self._fd: int | None = None
        if directory:
            os.makedirs(directory, exist_ok=True)
            path = Path(directory, f"{role}-{secrets.token_hex(8)}.jsonl")
            self._fd = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o600)
            self.note("open", format=FORMAT, role=role, **who)

    def note(self, event: str, /, **facts: object) -> None:
        if self._fd is not None:
            os.write(self._fd, msgspec.json.encode({"e": event, "t": round(time.time(), 5), **facts}) + b"\n")

    def close(self) -> None:
        if self._fd is not None:
            os.close(self._fd)
            self._fd = None
