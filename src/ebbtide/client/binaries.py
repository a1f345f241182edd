"""What can be told of a compiled program before a machine is paid for."""

import os
import re
import subprocess
from collections.abc import Callable, Mapping
from pathlib import Path

from ebbtide.base.tomlfile import ConfigError
from ebbtide.fabric.environment import contains_mpi

_LDD_S = 30.0
_LISTED = re.compile(r"^\t(\S+) => (?:(.*) \(0x[0-9a-f]+\)|not found)$", re.MULTILINE)
_MPI = re.compile(r"libmpi(ch|_\w+)?\.so")
_SUPPLIED = ("libmpi.so.12", "libmpich.so.12")  # every rank gets these, and what they need, from the `mpich` package
_SYSTEM_FOLDERS = ("/lib", "/lib64", "/usr/lib", "/usr/lib64")


def check_binary(
    program: Path, root: Path, environment: Mapping[str, str], is_shipped: Callable[[Path], bool]
) -> list[str]:
    """Refuses a program with an MPI of its own. Returns remarks on the libraries that machines may lack."""
    with open(program, "rb") as file:
        if file.read(4) != b"\x7fELF":
            return []
    libraries = _libraries(program, root, environment)
    if not any(map(_MPI.match, libraries)) and contains_mpi(program):
        raise ConfigError(
            f"{program.name} has its MPI linked in statically, so its ranks cannot use Ebbtide's "
            "messages. Link it with a shared MPICH or Open MPI"
        )
    for mpi in filter(None, [libraries.pop(name, None) for name in _SUPPLIED]):
        for name in _libraries(mpi, root, environment):
            libraries.pop(name, None)
    missing = [name for name, path in libraries.items() if path is None]
    apart = [
        str(path)
        for path in libraries.values()
        if path and not is_shipped(path) and not any(map(path.is_relative_to, _SYSTEM_FOLDERS))
    ]
    kinds = {"that this host lacks, so the machines may too": missing, "that are not shipped, on every machine": apart}
    return [f"{program.name} needs libraries {kind}: {', '.join(names)}" for kind, names in kinds.items() if names]


def _libraries(program: Path, root: Path, environment: Mapping[str, str]) -> dict[str, Path | None]:
    """Where the loader finds each library on this host. Empty if that cannot be asked."""
    variables = {"PATH": os.defpath, "LD_LIBRARY_PATH": environment.get("LD_LIBRARY_PATH", "")}
    try:
        listed = subprocess.run(["ldd", program], cwd=root, env=variables, capture_output=True, timeout=_LDD_S).stdout
    except (OSError, subprocess.TimeoutExpired):
        return {}
    found = _LISTED.findall(os.fsdecode(listed))
    return {name: Path(os.path.abspath(root / path)) if path else None for name, path in found}
