"""Describes the processes that live on after a rank's first one has ended. Any thread may call this."""

import os
import stat
from contextlib import suppress

from msgspec import Struct

from ebbtide.base import linux
from ebbtide.snapshot import procfs
from ebbtide.snapshot.setup import is_within
from ebbtide.snapshot.tree import Tree
from ebbtide.snapshot.x86_64 import CALL_NAMES

_READS = "read", "readv", "recvfrom", "recvmsg"
_FUTEX_TIMEOUT = 3  # which argument it is


class Leftover(Struct, frozen=True):
    name: str
    written: tuple[str, ...]  # the files that it has open to write and that outlast the job, as the rank names them
    is_running: bool  # or ready to, or waiting for a disk
    is_dormant: bool  # each thread waits for another process of the rank, and has set no time for that
    switches: int  # how often its threads have left a core. While this stays the same, it has not woken


def find_leftovers(tree: Tree) -> list[Leftover]:
    found = []
    for pid in tree.pids():
        try:
            found.append(_describe(tree, pid))
        except OSError:  # it has just ended, and may have woken or started another
            found.append(Leftover("", (), is_running=True, is_dormant=False, switches=0))
    return found


def _describe(tree: Tree, pid: int) -> Leftover:
    statuses = {tid: procfs.fields(f"/proc/{tid}/status") for tid in linux.threads(pid)}
    states = {tid: status["State"][0] for tid, status in statuses.items()}
    return Leftover(
        name=procfs.read(f"/proc/{pid}/comm").strip(),
        written=tuple(_written(tree, pid)),
        is_running=any(state in "RDt" for state in states.values()),
        is_dormant=bool(states) and all(state == "S" and _waits_on_the_rank(tid) for tid, state in states.items()),
        switches=sum(int(status["voluntary_ctxt_switches"]) for status in statuses.values()),
    )


def _written(tree: Tree, pid: int) -> list[str]:
    paths, temporary = [], tree.setup.temporary
    for number in map(int, os.listdir(f"/proc/{pid}/fd")):
        with suppress(FileNotFoundError):  # it has just been closed
            status = os.stat(link := f"/proc/{pid}/fd/{number}")
            path = tree.view.from_kernel(os.readlink(link))
            is_lasting = status.st_nlink and tree.view.is_watched(path) and not tree.goes_with_the_machine(path)
            if stat.S_ISREG(status.st_mode) and is_lasting and not (temporary and is_within(path, temporary)):
                paths += [tree.view.inside(path)] if procfs.position_and_flags(pid, number)[1] & os.O_ACCMODE else []
    return paths


def _waits_on_the_rank(tid: int) -> bool:
    number, *arguments = procfs.read(f"/proc/{tid}/syscall").split()
    name = CALL_NAMES.get(int(number)) if number.isdecimal() else None
    if name in _READS:
        kind, _, inode = os.readlink(f"/proc/{tid}/fd/{int(arguments[0], 16) & 0xFFFFFFFF}").partition(":")
        return kind == "pipe" or (kind == "socket" and inode.strip("[]") in _unix_sockets(tid))
    return name in ("wait4", "waitid") or (name == "futex" and not int(arguments[_FUTEX_TIMEOUT], 16))


def _unix_sockets(tid: int) -> set[str]:
    """The numbers of their inodes."""
    rows = map(str.split, procfs.read(f"/proc/{tid}/net/unix").splitlines()[1:])
    return {row[6] for row in rows if row[6:]}
