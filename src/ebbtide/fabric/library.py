"""Finds the compiled message library, and builds it with the compiler of the `ziglang` package.

A build holds a file that is named after a digest of its sources, so a stale one is never found. The wheel's build runs
this file alone, which is why it imports nothing of Ebbtide.
"""

import fcntl
import functools
import hashlib
import importlib.util
import os
import platform
import re
import subprocess
import sys
import tempfile
from collections.abc import Mapping, Sequence
from pathlib import Path

FABRIC, PMI, BLOCK, LENGTHS = "libfabric.so.1", "libpmi.so", "libblock.so", "liblengths.so"
WAITS = "libwaits.so"  # for `ebbtide estimate`
LAUNCHERS = "liblaunchers.so"  # for `ebbtide batch`
SOURCES = Path(__file__).parent / "c"
_BUILT = Path(__file__).parent / "built"
# A saved process may load a library by the path that it was given before an upgrade. So this name must never change.
IN_A_WHEEL = _BUILT / "04d5a9af6a660a6f"
GLIBC = "2.28"  # the oldest that the `mpich` wheel runs on


class BuildError(Exception):
    pass


@functools.cache
def library_folder() -> Path:
    """The folder that holds the libraries. In a checkout whose C has changed, this builds them first."""
    digest = hashlib.sha256(platform.machine().encode() + Path(__file__).read_bytes())
    for source in sorted([*SOURCES.glob("*.[ch]"), *SOURCES.glob("*.map")]):
        digest.update(source.read_bytes())
    folder = _BUILT / digest.hexdigest()[:16]
    if (IN_A_WHEEL / folder.name).exists():
        return IN_A_WHEEL
    if not folder.exists():
        _build_once(folder)
    return folder


def without_launchers(environment: Mapping[str, str]) -> str:
    """Its LD_PRELOAD, less the library that a batch gives to its own script."""
    given = environment.get("LD_PRELOAD", "")
    return re.sub(rf"(^|[: ])[^: ]*/{re.escape(LAUNCHERS)}(?=$|[: ])", "", given).lstrip(":")


def compile_into(folder: Path, compiler: Sequence[str]) -> None:
    """`compiler` is a command with its options, so that tests can build with sanitizers."""
    common = [*compiler, "-std=gnu11", "-D_GNU_SOURCE", "-Wall", "-shared", "-fPIC", "-fvisibility=hidden"]
    small = {PMI: ["pmi.c"], BLOCK: ["block.c", "wire.c"], LENGTHS: ["lengths.c"], WAITS: ["waits.c"]}
    small[LAUNCHERS] = ["launchers.c"]
    separate = {name: [str(SOURCES / source) for source in sources] for name, sources in small.items()}
    fabric = sorted(set(map(str, SOURCES.glob("*.c"))).difference(*separate.values()))
    linking = ["-pthread", f"-Wl,-z,now,-soname,{FABRIC}", f"-Wl,--version-script={SOURCES / 'versions.map'}"]
    with tempfile.TemporaryDirectory() as cache:
        caches = dict.fromkeys(["ZIG_GLOBAL_CACHE_DIR", "ZIG_LOCAL_CACHE_DIR"], cache)
        for name, inputs in (FABRIC, fabric + linking), *separate.items():
            command = [*common, *inputs, "-ldl", "-o", str(folder / name)]
            done = subprocess.run(command, env=os.environ | caches, capture_output=True, text=True)
            if done.returncode:
                raise BuildError(f"the message library does not compile:\n{done.stderr}")


def _build_once(folder: Path) -> None:
    if not importlib.util.find_spec("ziglang"):
        raise BuildError("the message library is not built from these sources: run `pip install ziglang`, and retry")
    _BUILT.mkdir(exist_ok=True)
    with open(_BUILT / "lock", "w") as lock, tempfile.TemporaryDirectory(dir=_BUILT) as scratch:
        fcntl.flock(lock, fcntl.LOCK_EX)  # many workers may start at once
        if not folder.exists():
            (unfinished := Path(scratch) / "library").mkdir()
            target = f"{platform.machine()}-linux-gnu.{GLIBC}"
            compile_into(unfinished, [sys.executable, "-m", "ziglang", "cc", "-target", target, "-O2", "-s"])
            (unfinished / folder.name).touch()
            unfinished.rename(folder)


if __name__ == "__main__":
    print(library_folder())
