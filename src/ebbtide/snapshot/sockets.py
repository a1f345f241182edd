"""Unix sockets within a rank: pairs, with what they hold unread, and listeners in its home."""

import errno
import os
import select
import socket
import stat
import struct
from collections.abc import Iterable

from ebbtide.snapshot import home, stub
from ebbtide.snapshot.errors import Unfit, Unsavable
from ebbtide.snapshot.head import Head, HomeEntry, Listener, SocketEnd
from ebbtide.snapshot.ptrace import Task
from ebbtide.snapshot.table import Refusal
from ebbtide.snapshot.view import AT_CWD, View

_SIZES, _TIMEOUTS = (socket.SO_SNDBUF, socket.SO_RCVBUF), (socket.SO_RCVTIMEO, socket.SO_SNDTIMEO)
_OPTIONS = *_SIZES, *_TIMEOUTS, socket.SO_PASSCRED, socket.SO_RCVLOWAT, socket.SO_KEEPALIVE
_NETLINK_SOCK_DIAG, _BY_FAMILY = 4, 20
_NAME, _FILE, _PEER, _QUEUES, _SHUTDOWN = 0, 1, 2, 4, 6  # attributes of the kernel's description
_SHOW_NAME_FILE_PEER_AND_QUEUES = 0x17
_LISTENING = 10
_SHUT_BOTH_WAYS = 3


def save(
    view: View, entries: list[HomeEntry], task: Task, number: int, inode: int, descriptors_in_flight: int
) -> SocketEnd | Listener:
    def option(which: int) -> bytes:
        size = 16 if which in _TIMEOUTS else 4
        return stub.ask(
            task, size, "getsockopt", number, socket.SOL_SOCKET, which, stub.DATA_AT, struct.pack("i", size)
        )

    protocol = os.getxattr(f"/proc/{task.tid}/fd/{number}", "system.sockprotoname").rstrip(b"\0").decode()
    if not protocol.startswith("UNIX"):
        raise Unsavable(f"descriptor {number} is {protocol}", Refusal.NETWORK)
    socket_type, state, facts = _describe(inode)
    waiting, backlog = struct.unpack("2I", facts[_QUEUES])
    peer, shut = int.from_bytes(facts.get(_PEER, b""), "little"), facts[_SHUTDOWN][0]
    if descriptors_in_flight or (waiting and (state == _LISTENING or socket_type != socket.SOCK_STREAM)):
        raise Unsavable(f"descriptor {number}", Refusal.IN_FLIGHT)
    options = {which: option(which) for which in _OPTIONS}
    if state == _LISTENING:
        path = view.unaliased(os.fsdecode(facts[_NAME].partition(b"\0")[0]))
        if not view.at_home(view.outside(path)) or not view.at_home(
            bound := view.resolve(task, AT_CWD, path, False)[0]
        ):
            raise Unsavable(f"descriptor {number} listens outside TMPDIR", Refusal.FOREIGN_SOCKET)
        names = sorted(_names(view, entries, facts[_FILE]), key=lambda name: name != bound)
        return Listener(
            os.fsencode(path), socket_type, backlog, [os.fsencode(view.inside(each)) for each in names], options
        )
    if not peer and shut != _SHUT_BOTH_WAYS:
        raise Unsavable(f"descriptor {number}", Refusal.FOREIGN_SOCKET)
    is_reset = not peer and _has_error(task, number)
    if is_reset and not waiting:  # a look would take the error from the rank
        return SocketEnd(inode, peer, socket_type, options, shut, b"", is_reset)
    try:
        flags = socket.MSG_PEEK | socket.MSG_DONTWAIT
        unread = task.read(stub.DATA_AT, task.call("recvfrom", number, stub.DATA_AT, waiting, flags))
    except OSError as error:
        if error.errno != errno.EAGAIN:
            raise
        unread = b""
    else:  # a look stops at credentials, and an empty datagram is not counted as waiting
        if len(unread) != waiting or (socket_type != socket.SOCK_STREAM and not shut):
            raise Unsavable(f"descriptor {number}", Refusal.IN_FLIGHT)
    return SocketEnd(inode, peer, socket_type, options, shut, unread, is_reset)


def _names(view: View, entries: list[HomeEntry], file: bytes) -> list[str]:
    """Those that lead to a listener now. The kernel tells only the low half of its file's inode number."""
    for path in (view.home + os.fsdecode(entry.path) for entry in entries if stat.S_ISSOCK(entry.mode)):
        if os.lstat(path).st_ino & 0xFFFFFFFF == struct.unpack("2I", file)[0]:
            return home.names(view.home, entries, path)
    return []


def _has_error(task: Task, number: int) -> bool:
    task.write(stub.DATA_AT, struct.pack("ihh", number, 0, 0))
    return bool(struct.unpack("ihh", stub.ask(task, 8, "poll", stub.DATA_AT, 1, 0))[2] & select.POLLERR)


def restore(ends: Iterable[SocketEnd], made: dict[int, socket.socket]) -> None:
    """Puts the new sockets into `made`, by their ids. A peer that had been closed has the negative of the id."""
    ends = list(ends)
    for end in ends:
        peer = end.peer or -end.id
        if end.id not in made:
            made[end.id], made[peer] = socket.socketpair(type=end.socket_type)
        if end.is_reset:
            made[end.id].send(b"\0")
        if end.unread:
            made[peer].setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 1 << 24)
            if made[peer].send(end.unread, socket.MSG_DONTWAIT) != len(end.unread):
                raise Unfit("a socket held more than this host allows; see net.core.wmem_max")
    for end in ends:
        set_options(made[end.id], end.options)
        if end.shut:
            made[end.id].shutdown(end.shut - 1)


def have_timeouts(head: Head) -> bool:
    options = (file.state.options for file in head.open_files if isinstance(file.state, SocketEnd | Listener))
    return any(any(values.get(which, b"")) for values in options for which in _TIMEOUTS)


def set_options(made: socket.socket, options: dict[int, bytes]) -> None:
    for which, value in options.items():
        if which in _SIZES:  # the kernel doubles what it is given
            value = struct.pack("i", struct.unpack("i", value)[0] // 2)
        made.setsockopt(socket.SOL_SOCKET, which, value)


def _describe(inode: int) -> tuple[int, int, dict[int, bytes]]:
    """A socket's type, state and attributes, from sock_diag(7)."""
    request = struct.pack("2BHiIIii", socket.AF_UNIX, 0, 0, -1, inode, _SHOW_NAME_FILE_PEER_AND_QUEUES, -1, -1)
    with socket.socket(socket.AF_NETLINK, socket.SOCK_DGRAM, _NETLINK_SOCK_DIAG) as kernel:
        kernel.send(struct.pack("IHH8x", 16 + len(request), _BY_FAMILY, 1) + request)
        reply = kernel.recv(4096)
    if reply[4] != _BY_FAMILY:
        raise Unsavable("this kernel lacks the module unix_diag", Refusal.UNREADABLE)
    at, attributes = 32, {}
    while at < len(reply):
        size, kind = struct.unpack_from("HH", reply, at)
        attributes[kind] = reply[at + 4 : at + size]
        at += size + -size % 4
    return reply[17], reply[18], attributes
