"""Makes some CPUs slower for everything that runs on them.

A kernel timer interrupts each of them thousands of times a second. The kernel charges an interrupt to the thread that
it meets, so computing there takes more processor time, as on an older processor. A process that took the same time
would look like a neighbour instead. This needs root, or `kernel.perf_event_paranoid` at 0 or less.
"""

import contextlib
import ctypes
import os
import statistics
import struct
import time
from collections.abc import Iterator

import numpy as np

PERF_EVENT_OPEN = 298  # on x86-64
SOFTWARE_EVENT, CPU_CLOCK, ATTRIBUTE_BYTES = 1, 0, 64
TRIAL_PERIOD_NS = 100_000


@contextlib.contextmanager
def _interrupted(cpu: int, period_ns: int) -> Iterator[None]:
    attribute = struct.pack("IIQQ", SOFTWARE_EVENT, ATTRIBUTE_BYTES, CPU_CLOCK, period_ns).ljust(ATTRIBUTE_BYTES, b"\0")
    if (timer := ctypes.CDLL(None, use_errno=True).syscall(PERF_EVENT_OPEN, attribute, -1, cpu, -1, 0)) < 0:
        raise SystemExit(f"cannot slow CPU {cpu}: {os.strerror(ctypes.get_errno())}")
    try:
        yield
    finally:
        os.close(timer)


def _computing_s() -> float:
    angles, began_s = np.linspace(0, 6, 4096), time.thread_time()
    for _ in range(1000):
        np.sin(angles)
    return time.thread_time() - began_s


def _slowness(cpu: int, period_ns: int) -> float:
    allowed, ratios = os.sched_getaffinity(0), []
    os.sched_setaffinity(0, [cpu])
    for _ in range(15):
        with _interrupted(cpu, period_ns):
            slow_s = _computing_s()
        ratios.append(slow_s / _computing_s())
    os.sched_setaffinity(0, allowed)
    return statistics.median(ratios)


@contextlib.contextmanager
def slowed(machines: list[list[int]], factors: list[float]) -> Iterator[dict[int, float]]:
    """Slows each machine's CPUs by about its factor, and gives each slow CPU's measured one."""
    with contextlib.ExitStack() as timers:
        measured: dict[int, float] = {}
        for cpus, factor in zip(machines, factors, strict=False):
            if factor > 1:
                interrupt_ns = TRIAL_PERIOD_NS * (1 - 1 / _slowness(cpus[0], TRIAL_PERIOD_NS))
                if interrupt_ns < TRIAL_PERIOD_NS / 200:
                    raise SystemExit("cannot slow a CPU, since this kernel does not charge interrupts to threads")
                period_ns = round(interrupt_ns / (1 - 1 / factor))
                measured |= dict.fromkeys(cpus, round(_slowness(cpus[0], period_ns), 3))
                for cpu in cpus:
                    timers.enter_context(_interrupted(cpu, period_ns))
        yield measured
