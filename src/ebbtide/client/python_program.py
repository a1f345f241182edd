"""What can be told of a job's own Python before a machine is paid for. None of its code is run."""

import json
import os
import re
import shutil
import subprocess
import sys
from collections.abc import Iterable, Sequence
from pathlib import Path

from ebbtide.base.tomlfile import ConfigError
from ebbtide.client.binaries import SPAWNS, USES_GPU
from ebbtide.job import packages
from ebbtide.job.spec import Interpreter

PYTHON = re.compile(r"python[\d.]*")
_ASK_S = 30.0
# A pattern also finds the imports in a shell script or after `-c`, and those of a Python that this one cannot parse.
_IMPORT = re.compile(r"(?:^|[;:\"'])[ \t]*(?:from +([\w.]+) +import|import +([\w., ]+))|\s-m\s+([\w.]+)", re.MULTILINE)
_SPAWNING = re.compile(r"\.Spawn(_multiple)?\(")
_FOR_GPUS = {"cupy", "pycuda", "pyopencl"}


def describe_python(python: Path, texts: Sequence[str], shipped: Iterable[Path]) -> tuple[Interpreter, list[str]]:
    """`texts` are the command, and the scripts that it names. Also returns remarks on what may not work."""
    prefix, folders = _ask(python)
    code, modules = follow_imports("\n".join(texts), {path for path in shipped if path.suffix == ".py"})
    is_ebbtides = os.path.samefile(prefix, sys.prefix)
    traits = {SPAWNS: _SPAWNING.search(code), USES_GPU: modules & _FOR_GPUS}
    remarks = [f"The program {remark}" for remark, applies in traits.items() if applies]
    return Interpreter(str(python), folders, packages.providing(modules, folders), is_ebbtides), remarks


def own_python(given: str) -> Interpreter:
    """The interpreter for a Python job, given as a program or as an environment's folder. Its packages are left out."""
    named = os.path.expanduser(given)
    if not (found := shutil.which(os.path.join(named, "bin", "python") if os.path.isdir(named) else named)):
        raise ConfigError(f"--python {given} is neither a Python nor the folder of an environment")
    python = Path(os.path.abspath(found))  # a virtual environment's is a link, which must not be followed
    _, folders = _ask(python)
    if differs := packages.differences(packages.own_release(), packages.installed(folders)):
        raise ConfigError(f"a job's ranks import Ebbtide, so install this release of it in {python}: {differs}")
    return Interpreter(str(python), folders, {}, is_ebbtides=False)


def _ask(python: Path) -> tuple[str, list[str]]:
    """Its prefix, and the folders in which it finds packages."""
    command = [str(python), "-I", "-c", "import json, sys; print(json.dumps([sys.prefix, sys.path]))"]
    try:
        answer = subprocess.check_output(command, stdin=subprocess.DEVNULL, timeout=_ASK_S)
        prefix, folders = json.loads(answer.rstrip().rpartition(b"\n")[2])
    except (OSError, ValueError, subprocess.SubprocessError) as error:
        raise ConfigError(f"{python} cannot be asked for its packages: {error}") from None
    return prefix, folders


def follow_imports(code: str, unread: set[Path]) -> tuple[str, set[str]]:
    """Adds each shipped file that an import may mean. Returns all that code, and its top-level imports."""
    modules: set[str] = set()
    added = code
    while added:
        found = [name.split()[0] for one in _IMPORT.findall(added) for name in "".join(one).split(",") if name.strip()]
        modules |= {name.partition(".")[0] for name in found}
        meant = {path for path in unread if modules & {*path.with_suffix("").parts} and path.is_file()}
        unread -= meant
        added = "".join(f"\n{path.read_text('utf-8-sig', 'replace')}" for path in meant)
        code += added
    return code, modules
