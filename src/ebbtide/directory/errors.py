"""The ways in which keeping a job's files can fail. Each error's text names the cause, for the job's user."""

from collections.abc import Iterator
from contextlib import contextmanager
from os import PathLike

from ebbtide.base.diskspace import is_full


class DirectoryError(Exception):
    """This machine cannot go on with the attempt, so the job is rolled back."""


class Fenced(DirectoryError):
    """A newer attempt has begun, so this worker is a leftover."""

    def __init__(self) -> None:
        super().__init__("a newer attempt has taken over the job's files")


class Unmounted(DirectoryError):
    """This machine does not see the cluster's shared folder, so the job should run on another."""


class CannotKeepFiles(Exception):
    """No rollback would help, so the job fails, and keeps its saved work."""


class StaleCache(CannotKeepFiles):
    """A host has a cache of the shared folder that cannot be bypassed. Only the operator can turn that off."""


class LacksUpload(CannotKeepFiles):
    """The store lacks something that the job's record names, so the job waits until that is back."""


class DiskFull(CannotKeepFiles):
    """Unless `JobDirectory.blames_machine`, in which case the job is rolled back."""

    def __init__(self, path: str | PathLike[str]) -> None:
        super().__init__(f"the disk that holds {path} is full; make room there, and resume the job")
        self.path = str(path)


@contextmanager
def naming_trouble(path: str | PathLike[str]) -> Iterator[None]:
    """Turns the file system's errors, in work on `path`, into those above."""
    try:
        yield
    except PermissionError as error:
        raise CannotKeepFiles(f"the job's files cannot be kept, for want of permission: {path}: {error}") from None
    except OSError as error:
        raise DiskFull(path) if is_full(error) else DirectoryError(f"{path} cannot be kept: {error}") from error
