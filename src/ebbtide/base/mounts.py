"""What kind of file system a folder is on, and how that is mounted."""

import os
from pathlib import Path

MOUNTS = Path("/proc/self/mountinfo")
_NETWORK_TYPES = frozenset({
    "afs", "beegfs", "ceph", "cifs", "gpfs", "lustre", "nfs", "nfs4", "panfs", "smb3", "wekafs",
    "fuse.ceph-fuse", "fuse.glusterfs", "fuse.sshfs",
})  # fmt: skip


def network_file_system(folder: Path) -> str | None:
    """The type of the network file system on which the folder is, or would be made. None if it is on no such."""
    return kind if (kind := _file_system(folder)) in _NETWORK_TYPES else None


def forbids_programs(folder: Path) -> bool:
    """Whether the folder is, or would be made, on a file system that is mounted noexec."""
    return bool(os.statvfs(_nearest(folder)).f_flag & os.ST_NOEXEC)


def usual_scratch() -> Path:
    """/var/tmp, unless no program can run there, and /tmp is a local disk on which one can."""
    usual, other = Path("/var/tmp"), Path("/tmp")
    is_better = forbids_programs(usual) and not forbids_programs(other)
    return other if is_better and _file_system(other) not in {"tmpfs", *_NETWORK_TYPES} else usual


def _file_system(folder: Path) -> str | None:
    device = _nearest(folder).stat().st_dev
    for line in MOUNTS.read_text(errors="replace").splitlines():
        place, _, source = line.partition(" - ")
        if place.split()[2] == f"{os.major(device)}:{os.minor(device)}":
            return source.split()[0]
    return None


def _nearest(folder: Path) -> Path:
    return next(path for path in (folder, *folder.absolute().parents) if path.exists())
