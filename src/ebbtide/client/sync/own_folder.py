"""Knows the folder from which a job was shipped, and where the notes on that folder lie.

A folder keeps its own notes, as a git checkout keeps its index, so they serve from any home and any computer. Those
lie in the user's home that a folder cannot take, that 0.6.0 has left there, or that only a repeat could still need.
"""

import fcntl
import os
import shutil
import stat
import struct
import tempfile
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

import msgspec
from xxhash import xxh3_64_hexdigest

from ebbtide.client.state import job_key, remove_expired, state_file
from ebbtide.client.sync import disk
from ebbtide.client.sync.notes import Identity, Notes, first_heading, opened_notes, read_notes
from ebbtide.protocol import api
from ebbtide.snapshot.stand_in import NOTES_FOLDER

_GET_GENERATION = 0x80087601  # the ioctl that `lsattr -v` makes
_FOR_GIT = ".gitignore"
# A Python job may be a class of an installed package, or one of Ebbtide's own. Their folders get no notes.
_INSTALLED, _PACKAGE = {"site-packages", "dist-packages"}, Path(__file__).resolve().parents[2]


def own_folder(job: api.JobStatus) -> Path:
    """The real path from which the job was shipped. Its other name leads through links, which may have changed."""
    if job.spec.program and job.spec.program.start:
        return Path("/", job.spec.program.start)
    names = [Path(name) for name in job.spec.directory_names] or [Path()]
    return next((name for name in names if name.resolve() == name), names[0])


def is_own_folder(job: api.JobStatus, root: Path) -> bool:
    """Whether this real path is that of the job's folder, and has not passed to another folder since."""
    if root != own_folder(job):
        return False
    shipped, now = _shipped_folder(job, root), _identity(root)
    if not (shipped and now):
        return True
    # Where inodes are reused without a count, only the notes can show that the folder has not been made anew.
    return shipped.may_be(now) and (now.generation is not None or existing_notes_file(job, root).exists())


def start_notes(job: api.JobStatus) -> None:
    """For a job that has just been submitted, or submitted again. A folder that cannot take notes does without."""
    with suppress(OSError):
        if not ((root := own_folder(job)).is_absolute() and (identity := _identity(root))):
            return
        is_complete = job.saved is None and not job.has_stopped and not job.from_job  # no sync can have come before
        if not existing_notes_file(job, root).exists():
            with opened_notes(notes_file(job, root)) as notes:
                if not notes.lines:
                    notes.set_heading(folder=identity, is_complete=is_complete, begun_ns=time.time_ns())
        state_file(job, "folder").write_bytes(msgspec.json.encode(identity))
        if _is_mine(root / NOTES_FOLDER):
            remove_expired(root / NOTES_FOLDER, spared=_FOR_GIT)


def head_older_notes(job: api.JobStatus, root: Path, notes: Notes) -> None:
    """For a job that 0.6.0 has submitted, or whose notes have been lost. From now on its folder is known too.

    That release kept the notes in the home, and they are complete if its `run` has left the file of inputs there.
    """
    if not notes.heading.folder and not (home_file := state_file(job, "folder")).exists():
        is_complete = state_file(job, "inputs").exists() and not (job.files_from or job.from_job)
        notes.set_heading(folder=(identity := _identity(root)), is_complete=is_complete)
        with suppress(OSError):
            home_file.write_bytes(msgspec.json.encode(identity))


@contextmanager
def notes_for_sync(job: api.JobStatus, root: Path, is_own: bool) -> Iterator[tuple[Path, Notes]]:
    """Opens the notes on a folder, and gives their file too. Another command may move them to the home meanwhile."""
    with ExitStack() as held:
        file = notes_file(job, root) if is_own else notes_of_a_fetch(job, root)
        try:
            notes = held.enter_context(opened_notes(file))
        except FileNotFoundError:
            if not _has_moved_home(job, root, file, is_own):
                raise
        if _has_moved_home(job, root, file, is_own):
            file.unlink(missing_ok=True)  # which the opening has just made anew
            _remove_if_empty(root)
            notes = held.enter_context(opened_notes(file := notes_at_home(job, root)))
        yield file, notes


def _has_moved_home(job: api.JobStatus, root: Path, file: Path, is_own: bool) -> bool:
    return is_own and file != (at_home := notes_at_home(job, root)) and at_home.exists()


def notes_file(job: api.JobStatus, root: Path) -> Path:
    """For a sync into the job's own folder."""
    at_home = notes_at_home(job, root)
    folder = None if at_home.exists() else make_notes_folder(root)
    return folder / f"{job_key(job)}.notes" if folder else at_home


def existing_notes_file(job: api.JobStatus, root: Path) -> Path:
    """As `notes_file`, but it makes no folder."""
    at_home, folder = notes_at_home(job, root), root / NOTES_FOLDER
    return at_home if at_home.exists() or not _is_mine(folder) else folder / f"{job_key(job)}.notes"


def notes_of_a_fetch(job: api.JobStatus, root: Path) -> Path:
    """For any other folder, even a later one of the same path."""
    return state_file(job, "other.notes") if root == own_folder(job) else notes_at_home(job, root)


def notes_at_home(job: api.JobStatus, root: Path) -> Path:
    return state_file(job, f"{xxh3_64_hexdigest(bytes(root))}.notes")


def make_notes_folder(root: Path) -> Path | None:
    """None if the folder cannot have one that is the user's own, can be written, and has locks."""
    folder = root / NOTES_FOLDER
    if not _INSTALLED.isdisjoint(root.parts) or root == _PACKAGE.parent or root.is_relative_to(_PACKAGE):
        return None
    with suppress(OSError):
        if not os.path.lexists(folder):
            folder.mkdir(0o755, exist_ok=True)  # a worker reads `later.py`'s list there
            (folder / _FOR_GIT).write_text("*\n")
            disk.flush(root)
        if _is_mine(folder):
            with tempfile.TemporaryFile(dir=folder) as probe:
                fcntl.flock(probe, fcntl.LOCK_EX)
            return folder
    return None


def retire_notes(job: api.JobStatus, root: Path, file: Path, notes: Notes) -> None:
    """Takes the notes of a completed job out of its folder. A repeat of the submission finds them in the home."""
    if file != (at_home := notes_at_home(job, root)):
        with suppress(OSError):
            disk.replace(at_home, notes.compacted())
        file.unlink()
    _remove_if_empty(root)


def retire_unused_notes(job: api.JobStatus) -> None:
    """For an ended job whose owner has fetched it elsewhere. If no sync has touched its folder, nothing stays there."""
    with suppress(OSError):
        file = existing_notes_file(job, root := own_folder(job))
        if file != notes_at_home(job, root) and file.exists() and is_own_folder(job, root):
            with notes_for_sync(job, root, is_own=True) as (file, notes):
                if not notes.by_name:
                    retire_notes(job, root, file, notes)


def _remove_if_empty(root: Path) -> None:
    with suppress(OSError):
        if _is_mine(folder := root / NOTES_FOLDER) and set(os.listdir(folder)) <= {_FOR_GIT}:
            (folder / _FOR_GIT).unlink(missing_ok=True)
            folder.rmdir()


def remove_spent_notes(root: Path) -> None:
    """For a folder that a job has removed. Its notes go if they are all that is left, and are of completed jobs."""
    if os.listdir(root) != [NOTES_FOLDER] or not _is_mine(folder := root / NOTES_FOLDER):
        return
    if all(notes and notes.heading.is_final for notes in map(read_notes, folder.glob("*.notes"))):
        shutil.rmtree(folder, ignore_errors=True)


def _is_mine(folder: Path) -> bool:
    with suppress(OSError):
        return stat.S_ISDIR((found := folder.lstat()).st_mode) and found.st_uid == os.geteuid()
    return False


def _shipped_folder(job: api.JobStatus, root: Path) -> Identity | None:
    """Another folder has no notes of the job's, unless it is a copy. So the home is asked first."""
    with suppress(OSError, msgspec.DecodeError):
        return msgspec.json.decode(state_file(job, "folder").read_bytes(), type=Identity)
    return first_heading(existing_notes_file(job, root)).folder


def _identity(root: Path) -> Identity | None:
    """ext4 gives a new folder the inode of one that has just been removed, so the number alone would not do."""
    with suppress(OSError):
        descriptor, generation = os.open(root, os.O_RDONLY | os.O_DIRECTORY), None
        try:
            with suppress(OSError):
                (generation,) = struct.unpack_from("I", fcntl.ioctl(descriptor, _GET_GENERATION, bytes(8)))
            return Identity(os.fstat(descriptor).st_ino, generation)
        finally:
            os.close(descriptor)
    return None
