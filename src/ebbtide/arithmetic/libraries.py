"""Finds out which optional numerical libraries a job has never asked for, so that their versions do not bind it.

An import that fails counts as a use: a job that falls back on NumPy computes differently once the library is installed.
"""

import email
import glob
import importlib.metadata
import sys
from collections.abc import Collection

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
    """Notes which optional libraries this process asks for. Make it before any of the job's code is imported."""

    def __init__(self) -> None:
        self.unused = tuple(OPTIONAL)
        self._new: tuple[str, ...] = ()
        sys.meta_path.insert(0, self)

    def find_spec(self, name: str, *_: object) -> None:
        """Called by the import system, which then goes on to the next finder."""
        if new := tuple(library for library in self.unused if OPTIONAL[library] == name):
            self._new += new
            self.unused = tuple(library for library in self.unused if library not in new)

    def take_new(self) -> tuple[str, ...]:
        """Those that were first asked for since the last call."""
        for library in self.unused:
            if OPTIONAL[library] in sys.modules:  # another finder has come first
                self.find_spec(OPTIONAL[library])
        new, self._new = self._new, ()
        return new


class Installed:
    """What the folders of this process's import path held when this was made."""

    def __init__(self) -> None:
        self._first = self._list()

    def has_changed(self, library: str) -> bool:
        """An installer makes a new folder of metadata, whose name has the version."""
        return any(name.startswith(f"{library}-") for _, name in self._first ^ self._list())

    @staticmethod
    def _list() -> set[tuple[str, str]]:
        return {(folder, name) for folder in sys.path for name in glob.glob("*.dist-info", root_dir=folder)}


def unused_by_both(one: Collection[str], other: Collection[str]) -> tuple[str, ...]:
    return tuple(library for library in one if library in other)
