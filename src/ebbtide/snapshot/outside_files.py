"""What an image may assume of a file that the rank holds outside its folders, where no move or rollback follows it.

Such a file is either an *input*, which must have its hash (see `sources`), or an `UnsavedFile`. Of the second, an image
has the identity, the length and, unless it is large, the bytes. A restore accepts the same file if it is no shorter, or
one that agrees with those bytes. It adds what is missing and overwrites nothing. If the host has other bytes there:

- a rank that only reads gets its own bytes in a file with no name, as if the file had been replaced under it;
- a rank that only appends goes on in the host's file, which is taken for a log;
- for any other the host is unfit.

No lock outlasts a move, and nothing shows who has had it meanwhile. So a rank is saved only while it holds none out
there, but for a shared lock on an input.
"""

import os
import stat
from collections import defaultdict
from collections.abc import Iterator
from contextlib import contextmanager, suppress

from ebbtide.base import file_systems
from ebbtide.base.beneath import in_pinned_folder, pinned
from ebbtide.base.isolation import ACCOUNT
from ebbtide.base.lookups import Lookups
from ebbtide.base.unsaved import covers
from ebbtide.snapshot import fence, file_identity, pages, procfs, restorable
from ebbtide.snapshot.errors import Unfit, Unsavable
from ebbtide.snapshot.head import Head, Named, Nameless, NamelessFile, RegularFile, UnsavedFile, Use
from ebbtide.snapshot.table import Refusal
from ebbtide.snapshot.tree import Tree

LARGEST_CARRIED_BYTES = 16 << 20
_MOST_CARRIED_BYTES = 64 << 20  # in one image
_GUARDS_NOTHING = "/tmp/.libxsmm.*"  # CP2K locks it for life, only to choose the process that prints statistics


def record(tree: Tree, head: Head, plan: pages.Plan) -> None:
    """Completes the head of a frozen rank, once its descriptors and mappings are read. Raises `Unsavable`."""
    uses = _uses(tree, head)
    head.inputs = [file for file in head.inputs if uses.get(file.path, Use.READS) is Use.READS]
    _check_locks(tree, head)
    inputs, room_bytes = {file.path for file in head.inputs}, _MOST_CARRIED_BYTES
    head.unsaved = []
    for name in sorted(filter(os.path.isfile, uses.keys() - inputs), key=os.path.getsize):
        with pinned(os.fsdecode(name)) as handle:
            head.unsaved.append(file := _describe(name, handle, uses[name]))
            if file.use is not Use.READS and not file_systems.is_local(os.fsdecode(name)):
                _flush(handle)
            if file.size <= min(LARGEST_CARRIED_BYTES, room_bytes) and _may_read(tree, handle):
                with open(handle, "rb") as opened:
                    file.contents = plan.add_bytes(opened.read(file.size))
                file.size, room_bytes = file.contents.size, room_bytes - file.size


def foresee(tree: Tree, head: Head, pid: int, number: int) -> None:
    """For a descriptor of a running process. A file that no image would carry rules hosts out before any pause."""
    link = f"/proc/{pid}/fd/{number}"
    name = os.fsencode(path := tree.view.from_kernel(os.readlink(link)))
    is_large = os.path.isfile(path) and os.path.getsize(path) > LARGEST_CARRIED_BYTES
    if is_large and _is_outside(tree, path) and all(file.path != name for file in head.inputs):
        use = _use({procfs.position_and_flags(pid, number)[1]})
        head.unsaved = [*(head.unsaved or ()), _describe(name, link, use)]


def check_fit(head: Head) -> None:
    """Raises `Unfit` unless this host has each file whose bytes the image lacks."""
    for file in head.unsaved or ():
        path = os.fsdecode(file.path)
        if file.contents is not None or _is_intact(file) or (file.use is Use.APPENDS and os.path.isfile(path)):
            continue
        remedy = "If it is only a log, any file of that name will do" if file.use is Use.APPENDS else ""
        raise Unfit(
            f"the rank is using {path}, which is missing or different on this host, and was too large to be saved with "
            f"it or could not be read. {remedy or 'Keep such a file in the job directory, or in an --own folder'}"
        )


def put_back(tree: Tree, head: Head, contents: memoryview) -> None:
    """Before a restore opens anything. The fence has let the rank hold these files. Raises `Unfit`."""
    if head.unsaved is None:
        return _make_logs_of_an_older_image(tree, head)
    for file in head.unsaved:
        if file.contents is None or _is_intact(file):
            continue
        path = os.fsdecode(file.path)
        try:
            is_whole = _may_complete(tree, file) and _complete(
                tree, path, file.mode, pages.within(contents, file.contents)
            )
        except OSError as error:
            if file.use is not Use.READS and not (file.use is Use.APPENDS and os.path.isfile(path)):
                raise Unfit(f"the rank is writing {path}, which cannot be put back here: {error.strerror}") from None
            is_whole = False
        if not is_whole and file.use is Use.READS:
            _detach(head, file)
        elif not is_whole and file.use is Use.WRITES:
            raise Unfit(
                f"the rank is writing {path}, which has other contents on this host. "
                "If that file is moved away, the rank's own version is put back"
            )


def _is_outside(tree: Tree, path: str) -> bool:
    return tree.view.is_watched(path) and not tree.view.mount_of(path) and not tree.goes_with_the_machine(path)


def _uses(tree: Tree, head: Head) -> dict[bytes, Use]:
    """Of each outside name that the rank has open or mapped."""
    all_flags = defaultdict[bytes, set[int]](set)
    for name, flags in restorable.named_files(head):
        if _is_outside(tree, tree.view.outside(os.fsdecode(name))):
            all_flags[name].add(flags)
    return {name: _use(flags) for name, flags in all_flags.items()}


def _use(all_flags: set[int]) -> Use:
    if not any(flags & os.O_ACCMODE for flags in all_flags):
        return Use.READS
    only_appends = all(flags & (os.O_ACCMODE | os.O_APPEND) == os.O_WRONLY | os.O_APPEND for flags in all_flags)
    return Use.APPENDS if only_appends else Use.WRITES


def _check_locks(tree: Tree, head: Head) -> None:
    inputs = {file.path for file in head.inputs}
    for each in (each for process in head.processes for each in process.descriptors if each.locks):
        state = head.open_files[each.file].state
        if not (isinstance(state, RegularFile) and isinstance(state.source, Named)):
            continue
        if not _is_outside(tree, path := tree.view.outside(os.fsdecode(state.source.path))):
            continue
        if covers(_GUARDS_NOTHING, path):
            each.locks = []
        elif state.source.path not in inputs or any(lock.exclusive for lock in each.locks):
            raise Unsavable(path, Refusal.OUTSIDE_LOCK)


def _describe(name: bytes, handle: str, use: Use) -> UnsavedFile:
    status, identity = os.stat(handle), file_identity.of(os.fsdecode(name), handle)
    return UnsavedFile(name, use, identity, status.st_size, stat.S_IMODE(status.st_mode) & 0o777, status.st_mtime_ns)


def _flush(handle: str) -> None:
    """The next host must see what this one has written, and this one must write none of it later."""
    with suppress(PermissionError), open(handle, "rb") as file:
        os.fsync(file.fileno())


def _may_read(tree: Tree, handle: str) -> bool:
    """An isolated rank's image holds nothing that its account may not read."""
    status = os.stat(handle)
    is_open_to_it = not tree.setup.has_account or status.st_uid == ACCOUNT or status.st_mode & stat.S_IROTH
    return bool(is_open_to_it) and os.access(handle, os.R_OK)


def _is_intact(file: UnsavedFile) -> bool:
    """Whether the name still has the very file, and that is no shorter."""
    path = os.fsdecode(file.path)
    Lookups(os.path.dirname(path)).refresh(path)
    return file_identity.is_at(path, file.identity) and os.path.getsize(path) >= file.size


def _may_complete(tree: Tree, file: UnsavedFile) -> bool:
    """A file that the rank only reads may be another's, who has cut it on purpose."""
    path = os.fsdecode(file.path)
    if file.use is not Use.READS:
        return True
    is_anothers = file_identity.is_at(path, file.identity) or (tree.setup.wall and os.path.lexists(path))
    return not (is_anothers or fence.is_closed(tree.setup, path))


def _complete(tree: Tree, path: str, mode: int, saved: memoryview) -> bool:
    """Adds what the host's file lacks of the saved bytes. False if it has others.

    Other ranks may be doing the same just now. Each writes the same bytes to the same places, from the start onwards.
    """
    _make_if_missing(tree, path, mode)
    with _pinned_on_this_host(tree, path) as handle:
        if not os.path.isfile(handle):
            return False
        with open(restorable.open_as_before(handle, os.O_RDONLY), "rb") as file:
            present = file.read(len(saved))
        if present != saved[: len(present)]:
            return False
        if len(present) < len(saved):
            with open(restorable.open_as_before(handle, os.O_WRONLY), "wb") as file:
                file.seek(len(present))
                file.write(saved[len(present) :])
    return True


@contextmanager
def _pinned_on_this_host(tree: Tree, path: str) -> Iterator[str]:
    """This host may have links on the way. An isolated rank could have made those, so then none is followed."""
    with pinned(path if tree.setup.wall else os.path.realpath(path)) as handle:
        yield handle


def _make_if_missing(tree: Tree, path: str, mode: int) -> None:
    if os.path.exists(path):
        return
    if not tree.setup.wall:
        os.makedirs(os.path.dirname(path := os.path.realpath(path)), exist_ok=True)
    with suppress(FileExistsError), in_pinned_folder(path) as name:
        made = os.open(name, os.O_CREAT | os.O_EXCL, mode)
        try:
            tree.give(made)
        finally:
            os.close(made)


def _detach(head: Head, file: UnsavedFile) -> None:
    """Has the restore open and map a file with no name in its place."""
    assert file.contents is not None
    named, nameless = Named(file.path), Nameless(len(head.nameless))
    known_as, attributes = head.inodes.pop(file.path, None), (file.mode, file.modified_ns)
    folder = os.path.dirname(file.path)
    head.nameless.append(
        NamelessFile(file.size, folder, parts={0: file.contents}, inode=known_as, attributes=attributes)
    )
    states = [each.state for each in head.open_files if isinstance(each.state, RegularFile)]
    for state in (state for state in states if state.source == named):
        state.source = nameless
    for mapping in (mapping for process in head.processes for mapping in process.mappings if mapping.source == named):
        mapping.source = nameless


def _make_logs_of_an_older_image(tree: Tree, head: Head) -> None:
    """An image of 0.6.0 or earlier has no such bytes. A file that it can only write is made anew, as it was then."""
    for name, flags in restorable.named_files(head):
        if flags & os.O_ACCMODE == os.O_WRONLY and _is_outside(tree, path := tree.view.outside(os.fsdecode(name))):
            with suppress(OSError):  # the restore then names it
                _make_if_missing(tree, path, 0o666)
