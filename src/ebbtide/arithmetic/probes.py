"""Measures the fingerprint of this process's arithmetic. `python -m ebbtide.arithmetic.probes` prints it.

Versions and kernel names catch the differences that the libraries report. Checksums of small computations catch those
that they do not: another build of one version, a preloaded library, or a kernel that is chosen without being named.
"""

import math
import os
import platform
import sys
import zlib
from collections.abc import Callable, Iterable
from typing import Any

import numpy as np
from numpy.lib.introspect import opt_func_info
from numpy.typing import NDArray
from threadpoolctl import ThreadpoolController  # type: ignore[import-untyped]

from ebbtide.arithmetic.fingerprint import INSTRUCTIONS, Fingerprint, compose, parts, split
from ebbtide.arithmetic.libraries import installed_version

# Their versions count where they are installed. They are not imported, which would take seconds.
LIBRARIES = ("scipy", "numba", "llvmlite", "numexpr", "pyfftw", "mkl", "jaxlib", "torch")

_NUMPY_AT_START = installed_version("numpy")
_SIDE = 96
_COUNT = _SIDE * 640  # so that a matrix product's inner dimension spans several of the library's tiles
_FUNCTIONS = ("exp", "expm1", "log", "log1p", "log10", "sin", "cos", "tan", "tanh", "sinh", "cbrt")

Numbers = NDArray[np.floating[Any]]


def measure() -> Fingerprint:
    """Call it before any job's code is imported, since every BLAS library that is loaded is named."""
    # Integer arithmetic and one division are exact or correctly rounded, so every machine starts from the same bits.
    doubles = (np.arange(1, _COUNT + 1, dtype=np.int64) ** 2 * 48271 % 2147483647 + 1) / 2147483647
    samples = (doubles, doubles.astype(np.float32))
    libraries = ThreadpoolController().select(user_api="blas")
    with libraries.limit(limits=1), np.errstate(all="ignore"):
        probes = {name: _checksum(r for x in samples for r in probe(x)) for name, probe in _PROBES.items()}
    return compose(_facts(libraries.info()), probes)


def _facts(blas: list[dict[str, Any]]) -> dict[str, str]:
    targets = {loop["current"] for loops in opt_func_info().values() for loop in loops.values()}
    names = {f"{each['internal_api']} {each['version']} {each.get('architecture') or ''}".strip() for each in blas}
    facts = {
        "processor": platform.machine(),
        "python": f"{sys.version_info.major}.{sys.version_info.minor}",
        "libc": " ".join(platform.libc_ver()).strip() or "unknown",
        "numpy": np.__version__,
        "numpy kernels": " ".join(sorted(targets)),
        "blas": ", ".join(sorted(names)) or "unknown",
    }
    return facts | _installed()


def _installed() -> dict[str, str]:
    versions = {library: installed_version(library) for library in LIBRARIES}
    if (on_disk := installed_version("numpy")) != _NUMPY_AT_START:  # parts of it are imported only when they are used
        versions["numpy on disk"] = on_disk or "absent"
    return {library: version for library, version in versions.items() if version}


class LiveFingerprint:
    """A fingerprint that follows the libraries as they are installed, upgraded or removed."""

    def __init__(self, instructions: str) -> None:
        self._folders, (facts, probes) = folder_times(), split(measure())
        self._fingerprint = compose({INSTRUCTIONS: instructions} | facts, probes)

    def read(self) -> Fingerprint:
        if (folders := folder_times()) != self._folders:
            self._folders, (facts, probes) = folders, split(self._fingerprint)
            kept = {name: value for name, value in facts.items() if name not in (*LIBRARIES, "numpy on disk")}
            self._fingerprint = compose(kept | _installed(), probes)
        return self._fingerprint


def folder_times() -> list[int]:
    return [os.stat(folder).st_mtime_ns for folder in sys.path if folder and os.path.isdir(folder)]


def _checksum(results: Iterable[Any]) -> str:
    return f"{zlib.crc32(b''.join(np.asarray(result).tobytes() for result in results)):08x}"


def _blas(x: Numbers) -> list[Any]:
    wide = x.reshape(_SIDE, -1) - 0.5
    square = wide @ wide[::-1].T.copy()
    dots = [row @ row[::-1].copy() for row in wide]
    return [dots, wide @ wide[0], wide[:, 0] @ wide, square, np.linalg.solve(square, wide[:, 0])]


def _numpy(x: Numbers) -> list[Any]:
    x = x[:4096]
    z = x + 1j * x[::-1]
    functions = [getattr(np, name)(x * 7) for name in _FUNCTIONS]
    return [*functions, x**x, np.arctan2(x, 1 - x), z * z[::-1], abs(z), x.sum(), np.fft.fft(z), np.fft.rfft(x[:1001])]


def _libm(x: Numbers) -> list[Any]:
    # The variants of these functions agree on all but a few arguments in ten thousand, so many are tried.
    arguments = (x[:8192] * 7).tolist()
    return [list(map(getattr(math, name), arguments)) for name in ("exp", "log", "sin", "cos", "atan")]


_PROBES: dict[str, Callable[[Numbers], list[Any]]] = {"blas": _blas, "numpy": _numpy, "libm": _libm}

if __name__ == "__main__":
    print("\n".join(f"{name}: {value}" for name, value in parts(measure()).items()))
