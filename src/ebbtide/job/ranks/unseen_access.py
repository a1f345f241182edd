"""Tells whether the job may reach a file by other means than Python's own calls, h5py and sqlite3."""

import stat
import sys
from contextlib import suppress
from importlib.machinery import EXTENSION_SUFFIXES
from pathlib import Path

from ebbtide.job.ranks import native

# The packages whose compiled code opens no file of the job's unseen. Those in the second line are Ebbtide's own needs.
_SEEN = frozenset(
    "h5py llvmlite mpi4py numba numpy pandas scipy "  # noqa: SIM905
    "_cffi_backend aiohttp cryptography frozenlist greenlet msgspec multidict propcache uvloop xxhash yarl".split()
)
loaded: set[object] = set()  # the libraries that the job's own code has opened with ctypes


def is_open_to_read(path: str) -> bool:
    for link in Path("/proc/self/fd").iterdir():
        with suppress(OSError):  # it has just been closed
            if str(link.readlink()) == path and link.lstat().st_mode & stat.S_IRUSR:
                return True
    return False


def by_compiled_code() -> bool:
    for name, module in list(sys.modules.items()):
        package = name.partition(".")[0]
        if package not in _SEEN and package not in sys.stdlib_module_names:
            file = str(getattr(module, "__dict__", {}).get("__file__"))
            if file.endswith(tuple(EXTENSION_SUFFIXES)) and _SEEN.isdisjoint(Path(file).parts[-4:]):
                return True
    return bool(loaded) or "cffi" in sys.modules or native.has_libraries()
