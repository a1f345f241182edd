"""Ends process groups when the agent dies, however it dies, and even if they are stopped.

Only the agent holds the writing end of a pipe. When that closes, the kernel sends each reading end's signal to the
process or group that owns it. Supervisors stand outside these groups, and end what is left.
"""

import fcntl
import os
import signal


def create() -> tuple[int, int]:
    """Ties the agent's own group. Returns the end that its descendants inherit, and the end that they must close."""
    inherited, held = os.pipe()
    os.set_inheritable(inherited, True)
    _tie(inherited, -os.getpid(), signal.SIGKILL)
    return inherited, held


def start_group(inherited: int) -> None:
    """Gives a task a process group of its own, so that a job's `kill 0` reaches neither the agent nor another task."""
    if (leader := os.fork()) == 0:  # only a process that leads no group may call `setsid`, and a job's code may want to
        os.setpgid(0, 0)
        os._exit(0)
    os.waitid(os.P_PID, leader, os.WEXITED | os.WNOWAIT)
    os.setpgid(0, leader)
    os.waitpid(leader, 0)
    # Python's resource tracker ignores SIGTERM, and so lives on to remove the job's shared memory.
    for owner, number in (os.getpid(), signal.SIGKILL), (-leader, signal.SIGTERM):
        own = os.open(f"/proc/self/fd/{inherited}", os.O_RDONLY | os.O_NONBLOCK)  # a duplicate would share its owner
        _tie(own, owner, number)


def _tie(descriptor: int, owner: int, number: signal.Signals) -> None:
    """A negative owner is a process group."""
    fcntl.fcntl(descriptor, fcntl.F_SETOWN, owner)
    fcntl.fcntl(descriptor, fcntl.F_SETSIG, number)
    fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_ASYNC)
