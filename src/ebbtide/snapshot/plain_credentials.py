"""Without namespaces, translates the process id in the SCM_CREDENTIALS that a restored rank sends or receives.

A socket receives those only with SO_PASSCRED. So `recvmsg` stops only in a process that may have such a socket.
"""

import socket
import struct
from collections.abc import Iterator

from ebbtide.snapshot import seccomp
from ebbtide.snapshot.head import Head, Listener, SocketEnd
from ebbtide.snapshot.ptrace import Task
from ebbtide.snapshot.seccomp import ALWAYS, Test, When
from ebbtide.snapshot.tree import Tree
from ebbtide.snapshot.x86_64 import Registers

_SENDS, RECEIVES = ("sendmsg", "sendmmsg"), ("recvmsg", "recvmmsg")
STOPS: dict[str, When] = {
    **dict.fromkeys(_SENDS, ALWAYS),
    "setsockopt": [[Test(1, [socket.SOL_SOCKET]), Test(2, [socket.SO_PASSCRED])]],
}
_MMSGHDR_BYTES, _MOST_MESSAGES = 64, 1024
_CONTROL_AT = 32  # in a `msghdr`: the address of its control messages, and then their size
_HEADER, _ID = struct.Struct("Qii"), struct.Struct("i")  # a `cmsghdr` has a size, a level and a kind


def are_asked_for(head: Head) -> bool:
    states = (file.state for file in head.open_files if isinstance(file.state, SocketEnd | Listener))
    return any(any(state.options.get(socket.SO_PASSCRED, b"")) for state in states)


def on_call(tree: Tree, task: Task, name: str, registers: Registers) -> None:
    _, first, count, *_ = registers.arguments
    has_many = name.endswith("mmsg")
    messages = [first + _MMSGHDR_BYTES * place for place in range(min(count, _MOST_MESSAGES) if has_many else 1)]

    def translate_received(result: int) -> None:
        for address, on_host in _ids_in(task, messages[:result] if has_many else messages):
            task.write(address, _ID.pack(tree.inner_id(on_host)))

    def put_back(_: Registers) -> None:
        for address, known in sent:
            task.write(address, _ID.pack(known))

    if name == "setsockopt" and seccomp.holds(STOPS[name], registers.arguments):
        seccomp.stop_from_now_on(task, registers, RECEIVES)
    elif name in RECEIVES and any(task.read_words(message + _CONTROL_AT, 2)[1] for message in messages):
        task.if_it_succeeds(translate_received)
    elif name in _SENDS and (sent := _ids_in(task, messages)):
        for address, known in sent:
            task.write(address, _ID.pack(tree.host_id(known)))
        task.at_return.append(put_back)


def _ids_in(task: Task, messages: list[int]) -> list[tuple[int, int]]:
    return [found for message in messages for found in _ids_in_one(task, message)]


def _ids_in_one(task: Task, message: int) -> Iterator[tuple[int, int]]:
    """The address and the value of each process id in the control messages of a `msghdr`."""
    at, room = task.read_words(message + _CONTROL_AT, 2)
    end = at + room
    while at + _HEADER.size + _ID.size <= end:
        size, level, kind = _HEADER.unpack(task.read(at, _HEADER.size))
        if size < _HEADER.size:
            return
        if (level, kind) == (socket.SOL_SOCKET, socket.SCM_CREDENTIALS):
            yield at + _HEADER.size, _ID.unpack(task.read(at + _HEADER.size, _ID.size))[0]
        at += size + -size % 8
