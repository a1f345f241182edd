"""What can be told of a compiled program before a machine is paid for."""

import mmap
import os
import re
import subprocess
from collections.abc import Callable, Mapping
from pathlib import Path

from ebbtide.base.tomlfile import ConfigError
from ebbtide.fabric.environment import contains_mpi

SPAWNS = "can spawn processes through MPI. If it does, its job fails, since the number of ranks is fixed"
USES_GPU = "can use a GPU. If it does, its job can be neither saved nor resized"
_ONE_SIDED = "can make one-sided calls, which fail under Open MPI 5. They work under MPICH and Open MPI 4"
_STATIC = (
    "has its MPI linked in statically, so its ranks cannot use Ebbtide's messages. "
    "Link it with a shared MPICH or Open MPI"
)

_LDD_S = 30.0
_LISTED = re.compile(r"^\t(\S+) => (?:(.*) \(0x[0-9a-f]+\)|not found)$", re.MULTILINE)
_MPI = re.compile(r"libmpi(ch|_\w+)?\.so")
_OF_OPEN_MPI_5 = "libopen-pal.so.80"
_SUPPLIED = ("libmpi.so.12", "libmpich.so.12")  # every rank gets these, and what they need, from the `mpich` package
_ON_EVERY_LINUX = re.compile(r"lib(c|m|mvec|dl|rt|util|pthread|gcc_s|stdc\+\+)\.so")
_SYSTEM_FOLDERS = ("/lib", "/lib64", "/usr/lib", "/usr/lib64")


def is_compiled(program: Path) -> bool:
    with open(program, "rb") as file:
        return file.read(4) == b"\x7fELF"


def check_binary(
    program: Path, root: Path, environment: Mapping[str, str], is_shipped: Callable[[Path], bool], must_run: bool
) -> list[str]:
    """Returns remarks on what may not work. What cannot work is refused, unless a script merely names the program."""
    with open(program, "rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as contents:

        def names(*texts: str) -> bool:
            return any(contents.find(os.fsencode(text)) >= 0 for text in texts)

        if not is_shipped(program) and not names("libmpi", "MPI_Init"):  # a shell, or one of its tools
            return []
        libraries = _libraries(program, root, environment)
        if not any(map(_MPI.match, libraries)) and contains_mpi(program):
            if must_run:
                raise ConfigError(f"{program.name} {_STATIC}")
            return [f"{program.name} {_STATIC}"]
        traits = {
            SPAWNS: names("\0MPI_Comm_spawn", "\0mpi_comm_spawn"),
            USES_GPU: names("\0.nv_fatbin", "\0libcuda", "\0libamdhip", "\0libOpenCL", "\0libze_loader", "\0libsycl"),
            _ONE_SIDED: _OF_OPEN_MPI_5 in libraries and names("\0MPI_Win_", "\0mpi_win_"),
        }
        named = {name for name in libraries if names(f"\0{name}\0") and not _ON_EVERY_LINUX.match(name)}
    for mpi in filter(None, [libraries.pop(name, None) for name in _SUPPLIED]):
        for name in _libraries(mpi, root, environment).keys() - named:
            libraries.pop(name, None)
    remarks = [remark for remark, applies in traits.items() if applies] + _on_libraries(libraries, named, is_shipped)
    return [f"{program.name} {remark}" for remark in remarks]


def _on_libraries(libraries: dict[str, Path | None], named: set[str], is_shipped: Callable[[Path], bool]) -> list[str]:
    """Of the system's libraries, only those that the program itself has `named` are listed. They bring the others."""
    missing = [name for name, path in libraries.items() if path is None]
    apart = [
        str(path)
        for name, path in libraries.items()
        if path and not is_shipped(path) and (name in named or not any(map(path.is_relative_to, _SYSTEM_FOLDERS)))
    ]
    kinds = {"that this host lacks, so the machines may too": missing, "that are not shipped, on every machine": apart}
    return [f"needs libraries {kind}: {', '.join(names)}" for kind, names in kinds.items() if names]


def _libraries(program: Path, root: Path, environment: Mapping[str, str]) -> dict[str, Path | None]:
    """Where the loader finds each library on this host. Empty if that cannot be asked."""
    variables = {"PATH": os.defpath, "LD_LIBRARY_PATH": environment.get("LD_LIBRARY_PATH", "")}
    try:
        listed = subprocess.run(["ldd", program], cwd=root, env=variables, capture_output=True, timeout=_LDD_S).stdout
    except (OSError, subprocess.TimeoutExpired):
        return {}
    found = _LISTED.findall(os.fsdecode(listed))
    return {name: Path(os.path.abspath(root / path)) if path else None for name, path in found}
