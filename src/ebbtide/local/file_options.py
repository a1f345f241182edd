"""What the user tells `check` about a job's files.

Nothing can tell a log of the time taken from an answer that follows the clock. So any file that differs fails the
check, unless `--varies` names it.
"""

import os
import shlex
from collections.abc import Iterable, Sequence
from fnmatch import fnmatchcase
from pathlib import Path, PurePosixPath

from msgspec import Struct
from msgspec.structs import replace

from ebbtide.job.loading import own_folders
from ebbtide.job.spec import Folders, JobSpec


class FileOptions(Struct, frozen=True):
    """All but `varies` mean what they do at submission."""

    varies: Sequence[str] = ()  # files, folders and patterns, from the job's working directory
    folders: Folders | None = None
    own: Sequence[Path] = ()
    unsaved: Sequence[str] = ()

    def added_to(self, spec: JobSpec) -> JobSpec:
        own = list(map(str, own_folders.real_paths(self.own)))
        return replace(spec, folders=self.folders, own=own, unsaved=list(self.unsaved))

    def may_vary(self, file: str) -> bool:
        paths = [str(path) for path in (PurePosixPath(file), *PurePosixPath(file).parents)]
        patterns = map(os.path.normpath, self.varies)
        return any(path == one or fnmatchcase(path, one) for one in patterns for path in paths)


NO_OPTIONS = FileOptions()


def advice_on_varying(files: Iterable[str]) -> str:
    options = " ".join(f"--varies {shlex.quote(file)}" for file in files)
    return f"To leave out a file that is meant to differ, such as a log with times in it, name it: {options}"
