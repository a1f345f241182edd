"""Stops a job by name whose checkpoint relies on something that an earlier release did for it."""

import os
import stat
from collections.abc import Collection, Iterable, Sequence

from ebbtide.base.continuing import go_on_with
from ebbtide.base.unsaved import as_pattern, covers
from ebbtide.directory.errors import CannotKeepFiles
from ebbtide.directory.shared_folder import NO_SHARED_FOLDER
from ebbtide.store.blobs import Blobs
from ebbtide.store.chunks import ChunkReader
from ebbtide.store.legacy import outside_files
from ebbtide.store.trees import Entry, SavedTree

_MOST_NAMED = 8


def check_outside_files(blobs: Blobs, job: str, trees: Sequence[SavedTree], unsaved: Sequence[str]) -> None:
    """No rollback or move follows those files any longer, so the job's owner must accept that."""

    def still_saved(paths: Iterable[bytes]) -> list[str]:
        return [path for path in map(os.fsdecode, paths) if not any(covers(one, path) for one in unsaved)]

    changed = outside_files.changed(blobs, trees)
    changed_again = (entry.path for entry in changed if _differs_now(entry))
    unsettled = still_saved(sorted({*outside_files.unsettled(blobs, job, trees), *changed_again}))
    if not (paths := sorted({*unsettled, *still_saved(entry.path for entry in changed)})):
        return
    named = unsettled or paths
    names = ", ".join(map(as_pattern, named[:_MOST_NAMED])) + " and more" * (len(named) > _MOST_NAMED)
    while len(paths := _outermost(paths)) > _MOST_NAMED:
        deepest = max(path.count("/") for path in paths)
        paths = [os.path.dirname(path) if path.count("/") == deepest else path for path in paths]
    command = go_on_with(job, *(word for path in paths for word in ("--unsaved", as_pattern(path))))
    if not unsettled:
        raise CannotKeepFiles(
            f"under an earlier release the job has changed {names}, outside its directory. Such files are no longer "
            f"rolled back.\nIf they need not be, {command}"
        )
    raise CannotKeepFiles(
        f"under an earlier release the job has changed {names}, outside its directory, and those changes were still "
        f"to be undone. `ebbtide result --files` fetches any that it has removed into {outside_files.FETCHED_AS}.\n"
        f"Put them back as they were at its last save, and {command}"
    )


def _differs_now(saved: Entry) -> bool:
    """A negative size stands for no state."""
    try:
        now = os.lstat(saved.path)
    except OSError:
        return bool(saved.mode)
    if stat.S_ISREG(saved.mode):
        return (now.st_size, now.st_mtime_ns) != (saved.size, saved.modified_ns)
    return saved.size >= 0 and stat.S_IFMT(now.st_mode) != stat.S_IFMT(saved.mode)


def _outermost(paths: Sequence[str]) -> list[str]:
    kept: list[str] = []
    for path in sorted(set(paths), key=lambda path: path.split("/")):
        if not (kept and path.startswith(kept[-1].rstrip("/") + "/")):
            kept.append(path)
    return kept


def check_began_in_one(job: str, trees: Collection[SavedTree]) -> None:
    """For a program whose ranks are about to get one directory, though its owner has not asked for that.

    If an earlier release gave each its own, they may mean to write one name each. That cannot be seen beforehand.
    """
    if len(trees) > 1 and any(tree.uses for tree in trees):
        raise CannotKeepFiles(
            "under an earlier release the job's ranks each had a directory of their own. If no rank reads what "
            f"another writes, {go_on_with(job, '--folders', 'each')}.\n"
            f"To join them into one, as under mpiexec, {go_on_with(job, '--folders', 'one')}"
        )


def check_unwritten(reader: ChunkReader, job: str, trees: Iterable[SavedTree]) -> None:
    """That release gave each rank a tree, and noticed if one needed another's file. Now only the owner can say."""
    written = (entry for tree in trees if tree.uses for entry in tree.results(reader) if not stat.S_ISDIR(entry.mode))
    if entry := next(written, None):
        raise CannotKeepFiles(
            f"the job has written {as_pattern(os.fsdecode(os.path.basename(entry.path)))!r}, {NO_SHARED_FOLDER}.\n"
            f"If no rank reads what another writes, {go_on_with(job, '--folders', 'each')}"
        )
