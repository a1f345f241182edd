"""A seat's keeper: the small parent process that ends whatever the seat has started, however the seat ends.

The kernel hands the keeper every orphan among the seat's descendants, so not even a daemon escapes it. The keeper
stands outside the machine's process group, and so outlives a killed agent for long enough to clean up. The seat stays
inside that group, and is paused and killed with the machine.
"""

import contextlib
import os
import select
import shutil
import signal
import socket
import time
from collections.abc import Sequence

import msgspec

from ebbtide import linux
from ebbtide.agent.channel import MAX_MESSAGE_BYTES, End, Ended, Stopped, tell
from ebbtide.agent.crashes import STACK_THEN_DIE

NAME = "ebb-keeper"
STACK_S = 0.5  # how long a seat has to record its stack before it is killed anyway
# Between SIGTERM and SIGKILL. The resource trackers of multiprocessing and joblib use it to remove shared memory.
GRACE_S = 1.0
_POLL_S = 0.02


def fork_seat(channel: socket.socket, folders: Sequence[str]) -> int:
    """Returns the keeper's pid, and only in the seat. The calling process keeps it, and then removes `folders`."""
    linux.adopt_orphans()
    keeper = os.getpid()
    if (seat := os.fork()) == 0:
        linux.die_with_parent()
        if os.getppid() != keeper:
            os._exit(1)
        return keeper
    os.setsid()
    _report(channel, Ended(_wait_for(seat, channel)))
    channel.close()
    _end_descendants()
    for folder in folders:
        shutil.rmtree(folder, ignore_errors=True)
    os._exit(0)


def _wait_for(seat: int, channel: socket.socket) -> int:
    """Returns the seat's wait status. Meanwhile it reaps orphans, and kills the seat if the agent asks or dies."""
    woken, waker = os.pipe2(os.O_NONBLOCK)
    signal.set_wakeup_fd(waker, warn_on_full_buffer=False)
    signal.signal(signal.SIGCHLD, lambda *_: None)
    watched, timeout_s = [woken, channel.fileno()], None
    while True:
        pid, status = os.waitpid(-1, os.WNOHANG | os.WUNTRACED | os.WCONTINUED)
        if pid == seat and (os.WIFEXITED(status) or os.WIFSIGNALED(status)):
            return status
        if pid == seat:
            _report(channel, Stopped(os.WIFSTOPPED(status)))
        if pid:
            continue
        readable, _, _ = select.select(watched, [], [], timeout_s)
        if woken in readable:
            os.read(woken, 4096)
        if channel.fileno() in readable:
            watched, timeout_s = [woken], STACK_S
            os.kill(seat, STACK_THEN_DIE if _wants_stack(channel) else signal.SIGKILL)
        elif timeout_s and not readable:
            os.kill(seat, signal.SIGKILL)


def _wants_stack(channel: socket.socket) -> bool:
    try:
        return msgspec.msgpack.decode(channel.recv(MAX_MESSAGE_BYTES), type=End).with_stack
    except (OSError, msgspec.DecodeError):  # the agent is gone
        return False


def _report(channel: socket.socket, news: Stopped | Ended) -> None:
    with contextlib.suppress(OSError):
        tell(channel, news)


def _end_descendants() -> None:
    """Each child that dies leaves its own children to the keeper, so this goes on until the keeper has none."""
    deadline, warned = time.monotonic() + GRACE_S, set()
    while True:
        try:
            while os.waitpid(-1, os.WNOHANG)[0]:
                pass
        except ChildProcessError:
            return
        late = time.monotonic() > deadline
        for pid, _ in linux.children():
            if late or pid not in warned:
                warned.add(pid)
                with contextlib.suppress(PermissionError):  # it runs as another user, and can only be waited for
                    os.kill(pid, signal.SIGKILL if late else signal.SIGTERM)
        time.sleep(_POLL_S if time.monotonic() < deadline + GRACE_S else GRACE_S)
