"""Makes a user's file anew, outside a job's directory, so that no more people can read it than before."""

import errno
import itertools
import os
import shutil
import stat
from collections.abc import Callable, Collection, Iterable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

import xxhash

from ebbtide.directory.evidence import state_of
from ebbtide.store.blobs import Buffer
from ebbtide.store.removed_files import Access
from ebbtide.store.trees import PIECE_BYTES, Entry

_ACCESS_LISTS = "system.posix_acl_access", "system.posix_acl_default"
_LONGEST_STEM_BYTES = 160


def access_of(path: bytes) -> Access:
    status, attributes = os.lstat(path), {}
    with suppress(OSError):  # not every file system has attributes
        for name in os.listxattr(path, follow_symlinks=False):
            with suppress(OSError):
                attributes[os.fsencode(name)] = os.getxattr(path, name, follow_symlinks=False)
    return Access(status.st_uid, status.st_gid, attributes)


def set_access(path: bytes, mode: int, access: Access | None) -> None:
    """Only root can give a file away. If not even its group can be kept, the new group gets what everybody has."""
    if access and access != access_of(path):
        for owner in (-1, access.group), (access.user, -1):
            with suppress(OSError):
                os.lchown(path, *owner)
        for inherited in _ACCESS_LISTS:
            with suppress(OSError):
                os.removexattr(path, inherited, follow_symlinks=False)
        for name, value in access.attributes.items():
            with suppress(OSError):
                os.setxattr(path, name, value, follow_symlinks=False)
        if os.lstat(path).st_gid != access.group:
            mode &= ~stat.S_IRWXG | (mode & stat.S_IRWXO) << 3
    if os.lstat(path).st_mode != mode and not stat.S_ISLNK(mode):
        os.chmod(path, stat.S_IMODE(mode))


@contextmanager
def writable(path: bytes) -> Iterator[None]:
    """Lets the owner change a read-only file or folder meanwhile."""
    if os.access(path, os.W_OK):
        yield
        return
    os.chmod(path, (mode := stat.S_IMODE(os.lstat(path).st_mode)) | stat.S_IWUSR)
    try:
        yield
    finally:
        os.chmod(path, mode)


def make_file(path: bytes, was: Entry, access: Access | None, contents: Iterable[Buffer], maker: bytes = b"") -> None:
    """The file appears whole. Workers that may make it at the same time must each give another `maker`."""
    draft = os.path.join(os.path.dirname(path), b".ebbtide-" + xxhash.xxh3_64_hexdigest(path + maker).encode())
    with suppress(FileNotFoundError):  # a crash has left it
        os.unlink(draft)
    try:
        with open(os.open(draft, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600), "wb") as file:
            file.writelines(contents)
            file.truncate(was.size)
            os.fsync(file.fileno())
        set_access(draft, was.mode, access)
        os.utime(draft, ns=(was.modified_ns, was.modified_ns))
        os.rename(draft, path)
    finally:
        with suppress(FileNotFoundError):
            os.unlink(draft)


def put_beside(
    job: str,
    was: Entry,
    access: Access | None,
    contents: Iterable[Buffer],
    on_made: Callable[[bytes], None],
    maker: bytes = b"",
) -> bytes:
    """Gives the user a version that cannot have its own name back, as NAME.JOB. Returns its path."""
    if not (found := _place_beside(job, was)).mode:
        make_file(found.path, was, access, contents, maker)
        on_made(found.path)
    return found.path


def take_back(job: str, was: Entry, pieces: Iterable[bytes], was_made: Callable[[bytes], bool]) -> None:
    """Removes the copy that `put_beside` has made of this version, if it still has just these bytes."""
    with suppress(OSError):
        if was.size > 0 and stat.S_ISREG((copy := _place_beside(job, was)).mode) and was_made(copy.path):
            pairs = itertools.zip_longest(contents_of(copy.path), pieces)
            if all(one == other for one, other in pairs) and state_of(copy.path) == copy:
                os.unlink(copy.path)


def _place_beside(job: str, was: Entry) -> Entry:
    folder, name = os.path.split(was.path)
    first = os.path.join(folder, name[:_LONGEST_STEM_BYTES] + b"." + job.encode())
    paths = itertools.chain([first], (b"%s.%d" % (first, number) for number in itertools.count(2)))
    return next(state for state in map(state_of, paths) if not state.mode or is_same_version(state, was))


def folder_for_spare(file: Entry) -> bytes | None:
    """The highest on the file's disk, if that has room. In its own folder, the job would list the copy."""
    own, *above = Path(os.fsdecode(file.path)).parents
    found = [one for one in above[:-1] if one.stat().st_dev == own.stat().st_dev and os.access(one, os.W_OK)]
    return bytes(found[-1]) if found and shutil.disk_usage(own).free > 3 * file.size else None


def contents_of(path: bytes) -> Iterator[bytes]:
    with open(path, "rb") as file:
        yield from iter(lambda: file.read(PIECE_BYTES), b"")


def sync_with_folders(paths: Collection[bytes]) -> None:
    for path in {*paths, *map(os.path.dirname, paths)}:
        if stat.S_IFMT(state_of(path).mode) in (stat.S_IFREG, stat.S_IFDIR):
            try:
                with ExitStack() as stack:
                    stack.callback(os.close, descriptor := os.open(path, os.O_RDONLY | os.O_NONBLOCK))
                    os.fsync(descriptor)
            except OSError as error:  # the file may have gone, or be closed to readers, or on a disk that cannot sync
                if error.errno in (errno.EIO, errno.ENOSPC, errno.EDQUOT):
                    raise


def is_same_version(one: Entry, other: Entry) -> bool:
    """Of a regular file, under whatever name."""
    return (one.size, one.modified_ns) == (other.size, other.modified_ns)
