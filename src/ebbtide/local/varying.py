"""`check --varies`: the files that the user expects to differ from run to run. Any other that differs fails the check.

Nothing can tell a log of the time taken from an answer that follows the clock, so only the user may excuse a file.
"""

import os
import shlex
from collections.abc import Iterable
from fnmatch import fnmatchcase
from pathlib import PurePosixPath


def is_named(file: str, patterns: Iterable[str]) -> bool:
    """Whether a pattern matches the file, or a folder that holds it. Both start in the job's working directory."""
    paths = [str(path) for path in (PurePosixPath(file), *PurePosixPath(file).parents)]
    return any(path == one or fnmatchcase(path, one) for one in map(os.path.normpath, patterns) for path in paths)


def advice(files: Iterable[str]) -> str:
    options = " ".join(f"--varies {shlex.quote(file)}" for file in files)
    return f"To leave out a file that is meant to differ, such as a log with times in it, name it: {options}"
