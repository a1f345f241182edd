"""Lets several blocks be inside one of SciPy's solvers at once, as they are when its callback communicates.

The solvers keep the running callback in a thread-local pointer, and clear it as they return. Blocks share a thread, so
each gets its own contents for those variables, from the first time that one gives way while they are set.
"""

import sys
from functools import cache, partial
from pathlib import Path

from ebbtide.job.ranks import elf, native
from ebbtide.job.ranks.context import Region, memory_at, process

_MODULES = (
    *(f"scipy.integrate.{name}" for name in ("_odepack", "_vode", "_lsoda", "_dop", "_quadpack")),
    "scipy.optimize._minpack",
)


@cache
def _size(path: str) -> int:
    variables = elf.Elf(Path(path).read_bytes()).variables(elf.THREAD_LOCAL)
    return max((one.offset + one.size for one in variables), default=0)


def follow_thread() -> None:
    """Called on the thread that runs blocks, whenever a module may have been imported."""
    for name in _MODULES:
        if (path := getattr(sys.modules.get(name), "__file__", "")).endswith(".so") and (size := _size(path)):
            memory = memory_at(native.thread_locals_of(path), size)
            if known := process.regions.get(name):
                known.parts[0] = memory
                continue
            region = Region(name, [memory], bytes)
            region.reset = partial(region.write, [bytes(size)])
            process.add(region, None if any(memory) else slice(None))
