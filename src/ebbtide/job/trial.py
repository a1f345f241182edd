"""Builds a job once before it is shipped, which finds its mistakes before a machine is paid for.

The build runs in a fresh interpreter, set up as a worker is. The job therefore sees nothing of the submitting program,
and its threads, signal handlers, modules and crashes cannot reach that program.
"""

import contextlib
import faulthandler
import os
import signal
import subprocess
import sys
import tempfile
from collections.abc import Iterable, Mapping
from pathlib import Path
from typing import Any

import msgspec
from msgspec import Struct

from ebbtide import linux
from ebbtide.job.api import JobError
from ebbtide.job.environment import ENVIRONMENT
from ebbtide.job.inputs import InputFile, LocalFiles, use_source
from ebbtide.job.mpi_guard import refuse_mpi
from ebbtide.job.program import Program, is_within, lies_in
from ebbtide.job.project import Plan, SeenImports, plan

_IN_TRIAL = "EBBTIDE_TRIAL_BUILD"
_REQUEST, _ANSWER, _STACK = "request", "answer", "stack"  # files in the trial's folder


class Built(Struct, frozen=True):
    """What building the job has shown."""

    blocks: int
    seen: SeenImports
    inputs: list[InputFile]


class _Request(Struct, frozen=True):
    root: str
    entry: str
    params: dict[str, Any]
    unshipped: list[str]
    caller_folder: str


def build(target: str, include: Iterable[str], params: Mapping[str, Any]) -> tuple[Plan, Built]:
    """Returns the files to ship, those that only the build revealed included. Raises JobError."""
    if _IN_TRIAL in os.environ:
        raise JobError('importing the job\'s file submits a job; put that under `if __name__ == "__main__":`')
    include = list(include)
    first = plan(target, include)
    shipped = set(first.files)
    unshipped = [file.stem for file in first.file.parent.glob("*.py") if file not in shipped]
    request = _Request(str(first.root), first.entry, dict(params), unshipped, os.getcwd())
    with tempfile.TemporaryDirectory(prefix="ebb-", ignore_cleanup_errors=True) as folder:
        built = _run_apart(request, Path(folder))
    return plan(target, include, built.seen), built


def _run_apart(request: _Request, folder: Path) -> Built:
    (folder / _REQUEST).write_bytes(msgspec.json.encode(request))
    environment = os.environ | ENVIRONMENT | {_IN_TRIAL: "1", "TMPDIR": str(folder)}
    command = [sys.executable, "-P", "-m", __name__, str(folder)]
    # What the job prints goes to standard error, so that it does not mix with what scripts read.
    process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=2, env=environment, start_new_session=True)
    try:
        os.waitid(os.P_PID, process.pid, os.WEXITED | os.WNOWAIT)  # unreaped, it keeps its group's number from reuse
    finally:
        os.killpg(process.pid, signal.SIGTERM if (folder / _ANSWER).exists() else signal.SIGKILL)
        status = process.wait()
    if not (folder / _ANSWER).exists():
        how = f"exited with status {status}" if status >= 0 else f"was killed by {signal.Signals(-status).name}"
        stack = (folder / _STACK).read_text(errors="replace") if (folder / _STACK).exists() else ""
        raise JobError(f"the process that was importing and building {request.entry} {how}\n{stack}".rstrip())
    answer: Built | str = msgspec.json.decode((folder / _ANSWER).read_bytes(), type=Built | str)
    if isinstance(answer, str):
        raise JobError(answer)
    return answer


def _build_here(request: _Request) -> Built:
    refuse_mpi()
    program = Program(request.root, request.entry, request.unshipped).__enter__()
    files = LocalFiles([Path.cwd(), Path(request.caller_folder)], [Path(request.root)])
    use_source(files)
    path_before, modules_before = set(sys.path), set(sys.modules)
    blocks = program.build(request.params).blocks
    # A folder that the job puts on its path is part of its project if it lies nearby, as ../lib does.
    nearby = [folder for folder in (program.import_root.parent, Path(request.caller_folder)) if folder.name]
    added = [Path(os.path.abspath(folder)) for folder in sys.path if folder not in path_before]
    folders = [folder for folder in added if any(is_within(folder, top) for top in nearby)]
    homes = [program.import_root, *folders]
    modules = {
        name.partition(".")[0]
        for name, module in sys.modules.copy().items()
        if name not in modules_before and any(lies_in(module, home) for home in homes)
    }
    return Built(blocks, SeenImports(sorted(modules), [str(folder) for folder in folders]), list(files.opened))


def _main(folder: Path) -> None:
    linux.die_with_parent()
    faulthandler.enable(os.open(folder / _STACK, os.O_WRONLY | os.O_CREAT), all_threads=False)
    answer: Built | str
    try:
        answer = _build_here(msgspec.json.decode((folder / _REQUEST).read_bytes(), type=_Request))
    except JobError as error:
        answer = str(error)
    (folder / _ANSWER).write_bytes(msgspec.json.encode(answer))
    for stream in (sys.stdout, sys.stderr):
        with contextlib.suppress(OSError, ValueError):
            stream.flush()
    os._exit(0)  # without waiting for the job's threads


if __name__ == "__main__":
    _main(Path(sys.argv[1]))
