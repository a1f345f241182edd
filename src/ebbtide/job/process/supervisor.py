"""A small parent for each process that runs a job's code, which ends whatever that process has started.

The supervisor is a subreaper: the kernel hands it every orphan among the job's descendants, so not even a daemon
escapes. It reports to its owner (an agent, or the command line) over a channel. It stands outside the owner's process
group, and so outlives a killed owner for long enough to clean up. The supervised process starts inside that group.
"""

import contextlib
import os
import select
import signal
import socket
import tempfile
import time

import msgspec
from msgspec import Struct

from ebbtide.base import linux
from ebbtide.base.folders import remove_tree
from ebbtide.base.task_folders import TEMPORARY_LINK
from ebbtide.job.process.crashes import STACK_THEN_DIE

NAME = "ebb-supervisor"
STACK_S = 1.0  # how long a process has to record its stack before it is killed anyway
# Between SIGTERM and SIGKILL. The resource trackers of multiprocessing and joblib use it to remove shared memory.
GRACE_S = 1.0
_POLL_S = 0.02
MESSAGE_BYTES = 256


class End(Struct, frozen=True):
    """From the owner: kill the supervised process. Closing the channel says the same."""

    with_stack: bool


class Stopped(Struct, frozen=True, tag=True):
    """To the owner: a signal has stopped the supervised process, or continued it."""

    stopped: bool


class Ended(Struct, frozen=True, tag=True):
    """To the owner: the supervised process has ended."""

    status: int  # as `waitpid` gives it
    peak_bytes: int = 0  # of its resident memory


def fork_supervised(channel: socket.socket, folder: str = "") -> int:
    """Makes the calling process a supervisor. Returns only in the new, supervised process, with the supervisor's pid.

    The supervised process gets a temporary folder of its own. The supervisor removes that, and `folder`, at the end.
    A link beside `folder` lets `temporary_folders` find it, should the supervisor be killed too.
    """
    linux.name_process(NAME)
    linux.adopt_orphans()
    # The path is kept short, since multiprocessing makes sockets in it.
    supervisor, temporary = os.getpid(), os.path.join(tempfile.gettempdir(), f"ebb-{os.urandom(5).hex()}")
    detached, detaching = os.pipe()
    if (supervised := os.fork()) == 0:
        linux.name_process("ebb-job")
        linux.die_with_parent()
        os.close(detaching)
        # Until the supervisor has left the group, one signal could kill both and leave things behind.
        os.read(detached, 1)
        os.close(detached)
        if os.getppid() != supervisor:
            os._exit(1)
        if folder:
            with contextlib.suppress(OSError):  # the disk is full, or the job's folder is being removed
                os.symlink(temporary, folder + TEMPORARY_LINK)
        os.mkdir(temporary, 0o700)
        os.environ["TMPDIR"] = tempfile.tempdir = temporary
        return supervisor
    os.setsid()
    os.close(detaching)
    _report(channel, _wait_for(supervised, channel))
    channel.close()
    end_descendants()
    remove_tree(temporary)
    if folder:
        with contextlib.suppress(OSError):
            os.unlink(folder + TEMPORARY_LINK)
        remove_tree(folder)
    os._exit(0)


def _wait_for(supervised: int, channel: socket.socket) -> Ended:
    """Meanwhile it reaps orphans, and kills the process if the owner asks or dies."""
    woken, waker = os.pipe2(os.O_NONBLOCK)
    signal.set_wakeup_fd(waker, warn_on_full_buffer=False)
    signal.signal(signal.SIGCHLD, lambda *_: None)
    watched, timeout_s = [woken, channel.fileno()], None
    while True:
        pid, status, usage = os.wait4(-1, os.WNOHANG | os.WUNTRACED | os.WCONTINUED)
        if pid == supervised and (os.WIFEXITED(status) or os.WIFSIGNALED(status)):
            return Ended(status, usage.ru_maxrss << 10)
        if pid == supervised:
            _report(channel, Stopped(os.WIFSTOPPED(status)))
        if pid:
            continue
        readable, _, _ = select.select(watched, [], [], timeout_s)
        if woken in readable:
            os.read(woken, 4096)
        if channel.fileno() in readable:
            watched, timeout_s = [woken], STACK_S
            os.kill(supervised, STACK_THEN_DIE if _wants_stack(channel) else signal.SIGKILL)
        elif timeout_s and not readable:
            os.kill(supervised, signal.SIGKILL)


def _wants_stack(channel: socket.socket) -> bool:
    try:
        return msgspec.msgpack.decode(channel.recv(MESSAGE_BYTES), type=End).with_stack
    except (OSError, msgspec.DecodeError):  # the owner is gone
        return False


def _report(channel: socket.socket, event: Stopped | Ended) -> None:
    with contextlib.suppress(OSError):
        channel.send(msgspec.msgpack.encode(event))


def _children() -> list[int]:
    """The kernel's own list is exact while nothing is being reaped, and far quicker than a search. Some lack it."""
    with contextlib.suppress(OSError), open("/proc/thread-self/children") as listing:
        if pids := listing.read().split():
            return list(map(int, pids))
    return [pid for pid, _ in linux.children()]


def end_descendants() -> None:
    """Each child that dies leaves its own children to the supervisor, so this goes on until the supervisor has none."""
    deadline, warned = time.monotonic() + GRACE_S, set()
    while True:
        try:
            while os.waitpid(-1, os.WNOHANG)[0]:
                pass
        except ChildProcessError:
            return
        late = time.monotonic() > deadline
        for pid in _children():
            if late or pid not in warned:
                warned.add(pid)
                with contextlib.suppress(PermissionError):  # it runs as another user, and can only be waited for
                    os.kill(pid, signal.SIGKILL if late else signal.SIGTERM)
                    os.kill(pid, signal.SIGCONT)  # it may have been suspended with its worker
        time.sleep(_POLL_S if time.monotonic() < deadline + GRACE_S else GRACE_S)


if __name__ == "__main__":  # a process that has adopted its orphans can become this program, to clean up and exit
    end_descendants()
