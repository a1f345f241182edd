"""Ends process groups when the agent dies, however it dies, and even if they are stopped.

Only the agent holds the writing end of a pipe. When that closes, the kernel sends each reading end's signal, SIGKILL,
to the group that owns it. Supervisors stand outside these groups, and end what is left.
"""

import fcntl
import os
import signal


def create() -> tuple[int, int]:
    """Ties the agent's own group. Returns the end that its descendants inherit, and the end that they must close."""
    inherited, held = os.pipe()
    os.set_inheritable(inherited, True)
    _tie_own_group(inherited)
    return inherited, held


def start_group(inherited: int) -> None:
    """Gives a task a process group of its own, so that a job's `kill 0` reaches neither the agent nor another task."""
    own = os.open(f"/proc/self/fd/{inherited}", os.O_RDONLY | os.O_NONBLOCK)  # a duplicate would share its owner
    os.setpgid(0, 0)
    _tie_own_group(own)


def _tie_own_group(descriptor: int) -> None:
    fcntl.fcntl(descriptor, fcntl.F_SETOWN, -os.getpid())
    fcntl.fcntl(descriptor, fcntl.F_SETSIG, signal.SIGKILL)
    fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_ASYNC)
