"""Which hosts can see a file, by the type of its file system."""

import os

from ebbtide.base import linux

# ext4, XFS, Btrfs, ZFS, F2FS, tmpfs and overlayfs.
_LOCAL = 0xEF53, 0x58465342, 0x9123683E, 0x2FC12FC1, 0xF2F52010, 0x01021994, 0x794C7630
_NFS, _FUSE = 0x6969, 0x65735546


def is_local(path: str) -> bool:
    return _type_of(path) in _LOCAL


def is_fuse(path: str) -> bool:
    """Whether its client is a program, as that of GlusterFS or MooseFS is."""
    return _type_of(path) == _FUSE


def keeps_old_pages(path: str) -> bool:
    """Whether a host may go on reading its cached pages of a file, though it has seen that the file has changed.

    NFS does while any process of that host has the file open for writing, whatever the mount's options. FUSE leaves it
    to the client program, and GlusterFS's keeps them for good once `stat-prefetch` is off.
    """
    return _type_of(path) in (_NFS, _FUSE)


def holds_fuse_file(link: str) -> bool:
    """The same of a file that is open, by its link in /proc."""
    return linux.file_system_type(link) == _FUSE


def shares_deleted_files(path: str) -> bool:
    """Whether another host can go on using a file that has been deleted, as on Lustre. On NFS it gets ESTALE."""
    return _type_of(path) not in (*_LOCAL, _NFS)


def _type_of(path: str) -> int:
    """The path may be gone, or not there yet."""
    while not os.path.isdir(path := os.path.dirname(path)):
        continue
    return linux.file_system_type(path)
