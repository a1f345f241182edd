"""A mark that shows whether a cleaner of scratch space has taken files from a folder.

Shipped and restored files keep their times, so a cleaner that goes by age may take them from a new folder.
"""

import os
from pathlib import Path


def make_mark(mark: Path, folder: Path) -> None:
    """Makes the mark as old as the oldest file in the folder, so that it goes whenever any of them does."""
    mark.touch()
    files = [str(mark), *(os.path.join(parent, name) for parent, _, names in os.walk(folder) for name in names)]
    found = [os.lstat(file) for file in files]
    os.utime(mark, ns=(min(one.st_atime_ns for one in found), min(one.st_mtime_ns for one in found)))


def check_present(*paths: Path) -> None:
    for path in paths:
        if not path.exists():
            raise removed_by_a_cleaner(path)


def removed_by_a_cleaner(path: Path) -> FileNotFoundError:
    return FileNotFoundError(f"{path} was removed while the job ran, as by a cleaner of scratch space")
