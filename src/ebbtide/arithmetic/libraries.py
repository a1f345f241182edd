"""Finds out which optional numerical libraries a job has never asked for, so that their versions do not bind it.

An import that fails counts as a use: a job that falls back on NumPy computes differently once the library is installed.
"""

import sys
from collections.abc import Collection

# By the name of each library in a fingerprint, the module through which a job reaches it.
OPTIONAL = {name: name for name in ("scipy", "numba", "llvmlite", "numexpr", "pyfftw", "torch")} | {"jaxlib": "jax"}


class ImportWatch:
    """Notes this process's imports. Until it is started, every library counts as used."""

    def __init__(self) -> None:
        self._unused: tuple[str, ...] = ()

    def start(self) -> None:
        """Call it before any of the job's code is imported."""
        self._unused = tuple(OPTIONAL)
        sys.meta_path.insert(0, self)

    def find_spec(self, name: str, *_: object) -> None:
        """Called by the import system, which then goes on to the next finder."""
        if name in OPTIONAL.values():
            self.narrow([library for library, module in OPTIONAL.items() if module != name])

    def narrow(self, unused: Collection[str]) -> None:
        """Counts every library but these as used, as when a block arrives from a process that has used others."""
        self._unused = unused_by_both(self._unused, unused)

    def unused(self) -> tuple[str, ...]:
        return tuple(library for library in self._unused if OPTIONAL[library] not in sys.modules)


def unused_by_both(one: Collection[str], other: Collection[str]) -> tuple[str, ...]:
    return tuple(library for library in one if library in other)


imports = ImportWatch()
