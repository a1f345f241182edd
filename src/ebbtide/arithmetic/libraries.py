"""Finds out which optional numerical libraries a job has never asked for, so that their versions do not bind it.

An import that fails counts as a use: a job that falls back on NumPy computes differently once the library is installed.
"""

import email
import importlib.metadata
import os
import re
import signal
import sys
from collections.abc import Collection
from contextlib import suppress

# By the name of each library in a fingerprint, the module through which a job reaches it.
OPTIONAL = {name: name for name in ("scipy", "numba", "llvmlite", "numexpr", "pyfftw", "torch")} | {"jaxlib": "jax"}


def installed_version(library: str) -> str | None:
    try:
        return importlib.metadata.version(library)
    except importlib.metadata.PackageNotFoundError:
        return None
    except UnicodeDecodeError as error:  # an old package may describe itself in Latin-1
        return email.message_from_bytes(error.object)["Version"]


class ImportWatch:
    """Notes this process's imports. Until it is started, every library counts as used."""

    def __init__(self) -> None:
        self._unused: tuple[str, ...] = ()
        self._installed: dict[str, tuple[int, set[str]]] = {}  # each folder of the path, as it was at the start

    def start(self) -> None:
        """Call it before any of the job's code is imported."""
        self._unused = tuple(OPTIONAL)
        for folder in sys.path:
            with suppress(OSError):
                self._installed[folder] = os.stat(folder).st_mtime_ns, set(os.listdir(folder))
        sys.meta_path.insert(0, self)

    def find_spec(self, name: str, *_: object) -> None:
        """Called by the import system, which then goes on to the next finder."""
        if name in OPTIONAL.values():
            self.narrow([library for library, module in OPTIONAL.items() if module != name])
        if (package := name.partition(".")[0]) in OPTIONAL.values() and self._has_changed(package):
            # Other workers may have the old version. The next attempt goes only to machines that are alike.
            print(f"ebbtide: {package} was installed on this machine after this worker started", file=sys.stderr)
            os.kill(os.getpid(), signal.SIGKILL)

    def _has_changed(self, package: str) -> bool:
        """An installer makes a new folder of metadata, whose name has the version."""
        for folder, (modified_ns, first) in self._installed.items():
            with suppress(OSError):
                if os.stat(folder).st_mtime_ns != modified_ns:
                    changed = first.symmetric_difference(os.listdir(folder))
                    if any(re.fullmatch(rf"{package}-.*\.dist-info", name) for name in changed):
                        return True
        return False

    def narrow(self, unused: Collection[str]) -> None:
        """Counts every library but these as used, as when a block arrives from a process that has used others."""
        self._unused = unused_by_both(self._unused, unused)

    def unused(self) -> tuple[str, ...]:
        return tuple(library for library in self._unused if OPTIONAL[library] not in sys.modules)


def unused_by_both(one: Collection[str], other: Collection[str]) -> tuple[str, ...]:
    return tuple(library for library in one if library in other)


imports = ImportWatch()
