"""The files that a deployment's controllers, reaper and nodes share. Only their owner can read them.

launches/TOKEN.json  what a launch tells its machines. Its credential must not go where `scontrol` could show it
up/MACHINE           a machine's mark that it has booted
logs/MACHINE.log     all that its batch script printed
"""

import contextlib
import os
import time
from collections.abc import Container
from pathlib import Path

from ebbtide.store import disk

LAUNCHES, MARKS, LOGS = "launches", "up", "logs"
UNLISTED_S = 600.0  # a file this young may belong to a launch that is newer than the listing
LOGS_KEPT_S = 7 * 86400.0
_TAIL_BYTES = 500


class SharedFolder:
    """One deployment's part of `cloud.slurm.folder`. Its calls block, and a network file system may be slow."""

    def __init__(self, path: Path) -> None:
        self.path = path

    def launch_file(self, token: str) -> Path:
        return self.path / LAUNCHES / f"{token}.json"

    def write_launch(self, token: str, content: bytes) -> None:
        for name in LAUNCHES, MARKS, LOGS:
            disk.make_folder(self.path / name)
        disk.replace(self.launch_file(token), content)

    def mark(self, machine: str) -> None:
        (self.path / MARKS / machine).touch()

    def marked(self) -> set[str] | None:
        """None if that cannot be known, which must not be taken for "no machine has booted"."""
        try:
            return set(os.listdir(self.path / MARKS))
        except OSError:
            return None

    def log_file(self, machine: str) -> Path:
        return self.path / LOGS / f"{machine}.log"

    def last_line(self, machine: str) -> str | None:
        with contextlib.suppress(OSError), self.log_file(machine).open("rb") as log:
            log.seek(max(0, os.fstat(log.fileno()).st_size - _TAIL_BYTES))
            return log.read().decode(errors="replace").strip().rpartition("\n")[2]
        return None

    def tidy(self, tokens: Container[str], machines: Container[str]) -> None:
        """Removes the old files of all other launches and machines."""
        rules = (LAUNCHES, tokens, UNLISTED_S), (MARKS, machines, UNLISTED_S), (LOGS, machines, LOGS_KEPT_S)
        for name, in_use, kept_s in rules:
            with contextlib.suppress(OSError):  # another process tidies too, and the next call does what is left
                for file in (self.path / name).iterdir():
                    if file.stem not in in_use and time.time() - file.stat().st_mtime > kept_s:
                        file.unlink()
