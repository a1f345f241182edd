"""Resource limits. One that a rank only inherited yields to its new host, and one that it set itself must be met."""

import os
import re
import resource
from collections.abc import Sequence
from contextlib import ExitStack
from pathlib import Path

from ebbtide.base.isolation import ACCOUNT
from ebbtide.snapshot.errors import Unfit
from ebbtide.snapshot.ptrace import syscall

_NAMES = "CPU FSIZE DATA STACK CORE RSS NPROC NOFILE MEMLOCK AS LOCKS SIGPENDING MSGQUEUE NICE RTPRIO RTTIME"
_KINDS = range(len(_NAMES.split()))
_UNLIMITED = (1 << 64) - 1
LARGEST_PID_MAX = 1 << 22

Limits = list[tuple[int, int]]  # soft and hard


def prlimit(pid: int, kind: int, *new: tuple[int, int]) -> tuple[int, int]:
    """In many containers root lacks the right to the account's limits. This thread then takes that account's id."""
    try:
        return resource.prlimit(pid, kind, *new)
    except PermissionError:
        if os.geteuid():
            raise
    with ExitStack() as stack:
        for call, own in ("setresgid", os.getgid()), ("setresuid", os.getuid()):
            syscall(call, ACCOUNT, -1, -1)  # only the real id, and unlike `os.setresuid` only this thread's
            stack.callback(syscall, call, own, -1, -1)
        return resource.prlimit(pid, kind, *new)


def of(pid: int) -> Limits:
    return [(soft & _UNLIMITED, hard & _UNLIMITED) for soft, hard in (prlimit(pid, kind) for kind in _KINDS)]


def allowed(limits: Limits) -> Limits:
    """As near to these as this host lets a process have."""
    return [(min(soft, most), min(hard, most)) for (soft, hard), (_, most) in zip(limits, of(0), strict=True)]


def check(limits: Limits, inherited: Sequence[int]) -> None:
    for name, (soft, _), before, (_, most) in zip(_NAMES.split(), limits, inherited, of(0), strict=True):
        if soft > most and soft != before:
            wanted = "unlimited" if soft == _UNLIMITED else soft
            raise Unfit(f"the rank has set RLIMIT_{name} to {wanted}, and this host allows only {most}")


def kernel_version() -> tuple[int, ...]:
    return tuple(map(int, re.findall(r"\d+", os.uname().release)))


def pid_max() -> int:
    """The end of a new namespace's process ids. Before Linux 6.14 it is the host's."""
    if kernel_version() >= (6, 14):
        return LARGEST_PID_MAX
    return int(Path("/proc/sys/kernel/pid_max").read_text())


def apply(pid: int, limits: Limits) -> None:
    for kind, pair in enumerate(allowed(limits)):
        soft, hard = (resource.RLIM_INFINITY if value == _UNLIMITED else value for value in pair)
        prlimit(pid, kind, (soft, hard))


def set_stack(pid: int, stack_bytes: int) -> None:
    wanted = of(pid)
    wanted[resource.RLIMIT_STACK] = stack_bytes & _UNLIMITED, _UNLIMITED
    apply(pid, wanted)


def lift(pid: int) -> None:
    apply(pid, [(_UNLIMITED, _UNLIMITED)] * len(_KINDS))
