"""Calls that move all they are given unless a stop cuts them short, and how the rest is moved. See `interrupted`."""

import os
import socket
import stat
import struct
import termios
from collections.abc import Callable
from contextlib import suppress

from ebbtide.snapshot import procfs
from ebbtide.snapshot.ptrace import Task, as_int
from ebbtide.snapshot.table import DEVICES
from ebbtide.snapshot.x86_64 import CALL_NUMBERS, Registers

READS = "read", "readv", "pread64", "preadv", "preadv2", "recvfrom", "recvmsg"
WRITES = "write", "writev", "pwritev2", "sendto", "sendmsg"
BATCHES = "sendmmsg", "recvmmsg"  # these count messages, and the others bytes
# Which arguments have the descriptor that is written, and the count.
_COPIES = {"sendfile": (0, 3), "splice": (2, 4), "copy_file_range": (2, 4)}
CALLS = {*READS, *WRITES, *BATCHES, *_COPIES, "getrandom"}

FLAGS = {"sendto": 3, "recvfrom": 3, "sendmsg": 2, "recvmsg": 2, "sendmmsg": 3, "recvmmsg": 3}
_MSG_WAITFORONE = 0x10000
_MESSAGE_BYTES, _MESSAGE_LENGTH_AT = 64, 56
_MOST_MESSAGES, _MOST_BYTES = 1024, 0x7FFFF000  # that the kernel moves in one call

Arguments = tuple[int, ...]


def may_be_cut_short(task: Task, name: str, arguments: Arguments, done: int) -> bool:
    """Whether the call, left alone, might have moved more. If it has met an end, the rest meets that at once."""
    with suppress(FileNotFoundError):  # another thread has closed the descriptor
        has_more = done < _total(task, name, arguments) or _rest_of_last_message(task, name, arguments, done)
        return bool(has_more) and _waits_for_more(task, name, arguments)
    return False


def ends_at_low_water(task: Task, name: str, arguments: Arguments) -> bool:
    """Whether it waits only for as many bytes as its socket's SO_RCVLOWAT says."""
    return name in READS and not _flags(name, arguments) & socket.MSG_WAITALL and bool(protocol(task, arguments[0]))


def aim_at_the_rest(task: Task, name: str, registers: Registers, done: int, enough: int | None) -> Callable[[int], int]:
    """Changes the call that the task is entering. What it returns turns that call's count into the gain in `done`."""
    arguments = registers.arguments

    def move(stretch: tuple[int, int]) -> None:
        receives = name in (*READS, "recvmmsg")
        changes = {1: stretch[0], 2: min(stretch[1], (enough or _MOST_BYTES) - done)}
        if name in FLAGS:
            registers.number = CALL_NUMBERS["recvfrom" if receives else "sendto"]
            changes |= {3: _flags(name, arguments), 4: 0, 5: 0}
        else:
            registers.number = CALL_NUMBERS["read" if receives else "write"]
        task.change_arguments(registers, changes)

    def lengthen_last_message(count: int) -> int:
        at = arguments[1] + _MESSAGE_BYTES * (done - 1)
        task.write(at + _MESSAGE_LENGTH_AT, struct.pack("I", _message_length(task, at) + count))
        return 0

    if stretch := _rest_of_last_message(task, name, arguments, done):
        move(stretch)
        return lengthen_last_message
    if name in BATCHES:
        task.change_arguments(
            registers, {1: arguments[1] + _MESSAGE_BYTES * done, 2: _total(task, name, arguments) - done}
        )
    elif name in _COPIES:  # the kernel has advanced the offsets, and a `splice` moves only what its pipe holds
        changes = {5: arguments[5] | os.SPLICE_F_NONBLOCK} if name == "splice" else {}
        task.change_arguments(registers, changes | {_COPIES[name][1]: _total(task, name, arguments) - done})
    elif name == "getrandom":
        task.change_arguments(registers, {0: arguments[0] + done, 1: _total(task, name, arguments) - done})
    else:
        move(_stretch_after(_stretches(task, name, arguments), done) or (0, 0))
    return lambda count: count


def terminal_waits(task: Task, name: str, arguments: Arguments) -> dict[int, int]:
    """For a read of a terminal that does not wait for lines: its VMIN or VTIME, as the like option of a socket."""
    with suppress(OSError, termios.error):  # it has been closed, or hung up
        if name in READS and task.descriptor_name(arguments[0]).startswith("/dev/pts/"):
            link = f"/proc/{task.tid}/fd/{as_int(arguments[0])}"
            with open(os.open(link, os.O_RDONLY | os.O_NOCTTY | os.O_NONBLOCK), "rb", buffering=0) as terminal:
                _, _, _, modes, _, _, settings = termios.tcgetattr(terminal)
            if not modes & termios.ICANON and (least := settings[termios.VMIN]) != 1:
                return {socket.SO_RCVLOWAT: least, socket.SO_RCVTIMEO: settings[termios.VTIME] * 10**8}
    return {}


def protocol(task: Task, descriptor: int) -> bytes:
    """Empty for what is not a socket."""
    with suppress(FileNotFoundError):
        if task.descriptor_name(descriptor).startswith("socket:"):
            return os.getxattr(f"/proc/{task.tid}/fd/{as_int(descriptor)}", "system.sockprotoname")
    return b""


def _is_stream(task: Task, descriptor: int) -> bool:
    return protocol(task, descriptor).startswith((b"TCP", b"MPTCP", b"UNIX-STREAM"))


def _flags(name: str, arguments: Arguments) -> int:
    if name in ("preadv2", "pwritev2") and arguments[5] & os.RWF_NOWAIT:
        return socket.MSG_DONTWAIT
    return as_int(arguments[FLAGS[name]]) if name in FLAGS else 0


def _waits_for_more(task: Task, name: str, arguments: Arguments) -> bool:
    if name == "getrandom" or (name in READS and task.descriptor_name(arguments[0]) in DEVICES):
        return True
    descriptor, flags = as_int(arguments[_COPIES[name][0] if name in _COPIES else 0]), _flags(name, arguments)
    kind = stat.S_IFMT(os.stat(f"/proc/{task.tid}/fd/{descriptor}").st_mode)
    if kind == stat.S_IFREG:
        return name in _COPIES
    if flags & socket.MSG_DONTWAIT or procfs.position_and_flags(task.tid, descriptor)[1] & os.O_NONBLOCK:
        return False
    if name == "recvmmsg":  # the kernel has written what is left of its timeout
        return not flags & _MSG_WAITFORONE and (not arguments[4] or any(task.read_words(arguments[4], 2)))
    if kind == stat.S_IFCHR and name in READS:
        return bool(terminal_waits(task, name, arguments).get(socket.SO_RCVLOWAT))
    if name in READS:
        return _is_stream(task, descriptor) and not flags & (socket.MSG_PEEK | socket.MSG_OOB | socket.MSG_ERRQUEUE)
    return kind in (stat.S_IFSOCK, stat.S_IFCHR) or (kind == stat.S_IFIFO and name in WRITES)


def _total(task: Task, name: str, arguments: Arguments) -> int:
    if name in BATCHES:
        return min(arguments[2] & 0xFFFFFFFF, _MOST_MESSAGES if name == "sendmmsg" else _MOST_BYTES)
    count = (
        arguments[_COPIES[name][1]] if name in _COPIES else sum(size for _, size in _stretches(task, name, arguments))
    )
    return min(count % (1 << 64), _MOST_BYTES)


def _stretches(task: Task, name: str, arguments: Arguments) -> list[tuple[int, int]]:
    first, second, third, *_ = arguments
    if name.endswith(("v", "v2")):
        return task.read_spans(second, as_int(third))
    if name.endswith("msg"):
        return _stretches_of_message(task, second)
    return [(first, second) if name == "getrandom" else (second, third)]


def _stretches_of_message(task: Task, address: int) -> list[tuple[int, int]]:
    return task.read_spans(*task.read_words(address + 16, 2))


def _stretch_after(stretches: list[tuple[int, int]], skipped: int) -> tuple[int, int] | None:
    for address, size in stretches:
        if skipped < size:
            return address + skipped, size - skipped
        skipped -= size
    return None


def _message_length(task: Task, address: int) -> int:
    return int.from_bytes(task.read(address + _MESSAGE_LENGTH_AT, 4), "little")


def _rest_of_last_message(task: Task, name: str, arguments: Arguments, done: int) -> tuple[int, int] | None:
    """On a stream, the kernel counts a message of which it has moved only a part."""
    waits = name == "sendmmsg" or (name == "recvmmsg" and _flags(name, arguments) & socket.MSG_WAITALL)
    if not waits or not _is_stream(task, arguments[0]):
        return None
    at = arguments[1] + _MESSAGE_BYTES * (done - 1)
    return _stretch_after(_stretches_of_message(task, at), _message_length(task, at))
