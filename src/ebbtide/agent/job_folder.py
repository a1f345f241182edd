"""A job's folder on a machine, which a cleaner of scratch space may empty while the job runs.

Files that vanish would pass for the job's own doing: a checkpoint would lack them, or the job would fail over them. So
a worker checks its folders before it reports either, and ends if they are not whole. The job then goes back to its last
checkpoint. The folder's oldest file is a mark, which a cleaner that goes by age removes no later than any other.
"""

import fcntl
import os
import secrets
from contextlib import suppress
from pathlib import Path

from ebbtide.base.cleaners import check_present, make_mark
from ebbtide.base.folders import remove_tree

_MARK = "whole-"


def keep_cleaners_out(directory: Path) -> None:
    """systemd-tmpfiles passes over a folder that is locked. The lock lasts as long as this process."""
    with suppress(OSError):  # not every file system has such locks
        fcntl.flock(os.open(directory, os.O_RDONLY | os.O_DIRECTORY), fcntl.LOCK_SH | fcntl.LOCK_NB)


class JobFolder:
    """Made by a job's template, for the folder that holds the shipped files, `code`. It discards any that it doubts."""

    def __init__(self, code: Path) -> None:
        self._code, self._other_marks = code, tuple[Path, ...]()
        self._mark = next(code.parent.glob(f"{_MARK}*"), code.parent / f"{_MARK}{secrets.token_hex(4)}")
        if not self._mark.exists():
            remove_tree(code)
            code.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
            self._mark.touch()

    def fetched(self, *other_marks: Path) -> None:
        self._other_marks = other_marks
        make_mark(self._mark, self._code)

    def check(self, *task_folders: Path) -> None:
        """Raises `FileNotFoundError`, which ends a task through no fault of its job."""
        check_present(self._mark, self._code, *self._other_marks, *task_folders)
