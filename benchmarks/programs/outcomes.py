"""What a run of a program has given, and how two runs differ."""

import os
import re
import shlex
import shutil
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from itertools import zip_longest
from pathlib import Path

import msgspec

from benchmarks.programs.recipes import Recipe
from ebbtide.client import Client
from ebbtide.job.printed import STDOUT

VARIABLES = {"OMP_NUM_THREADS": "1", "OPENBLAS_NUM_THREADS": "1"}
_MPICH = f"'{Path(sys.executable).with_name('mpiexec')}' -genv MPIR_CVAR_NOLOCAL 1 -genv UCX_TLS self,sm"
OPEN_MPI = "mpiexec.openmpi --allow-run-as-root --oversubscribe --bind-to none --mca btl self,vader"


class Outcome(msgspec.Struct, frozen=True):
    command: list[str]
    seconds: float
    parts: dict[str, bytes]  # each rank's standard output, and each written file


def command_of(recipe: Recipe, folder: Path) -> list[str]:
    return [word.format(built=folder.parent) for word in shlex.split(recipe.command)]


def under_mpiexec(recipe: Recipe, folder: Path) -> Outcome:
    """Runs in a copy of `folder`. The outcome is kept beside that, until the folder or the command changes."""
    kept, command = folder.with_suffix(".reference"), command_of(recipe, folder)
    if kept.exists() and kept.stat().st_mtime > folder.stat().st_mtime:
        outcome = msgspec.msgpack.decode(kept.read_bytes(), type=Outcome)
        if outcome.command == command:
            return outcome
    with tempfile.TemporaryDirectory() as top, open(folder / (recipe.stdin or os.devnull)) as stdin:
        copy, began = shutil.copytree(folder, Path(top, "copy")), time.monotonic()
        launcher = [*shlex.split(OPEN_MPI if recipe.uses_open_mpi else _MPICH), "-n", str(recipe.ranks)]
        to_own_file = ["sh", "-c", f'exec "$@" > {top}/${{PMI_RANK:-$OMPI_COMM_WORLD_RANK}}', "sh"]
        words = [*launcher, *to_own_file, *command]
        subprocess.run(words, cwd=copy, env=os.environ | VARIABLES, stdin=stdin, check=True)
        printed = {rank: Path(top, str(rank)).read_bytes() for rank in range(recipe.ranks)}
        outcome = Outcome(command, time.monotonic() - began, _parts(printed, copy, folder))
    kept.write_bytes(msgspec.msgpack.encode(outcome))
    return outcome


def printed_by_rank(client: Client, job: str) -> defaultdict[int, bytes]:
    printed = defaultdict[int, bytes](bytes)
    for line in client.logs(job):
        if line.rank is not None and line.stream == STDOUT:
            printed[line.rank] += line.data
    return printed


def of_job(client: Client, job: str, recipe: Recipe, folder: Path, seconds: float) -> Outcome:
    printed = printed_by_rank(client, job)
    with tempfile.TemporaryDirectory() as fetched:
        if client.files(job):
            client.save_files(job, fetched)
        return Outcome(command_of(recipe, folder), seconds, _parts(printed, Path(fetched), folder))


def differences(recipe: Recipe, right: Outcome, seen: Outcome) -> list[str]:
    """The first line that differs in each part."""

    def untimed(data: bytes) -> bytes:
        return re.sub(recipe.timings.encode(), b"", data, flags=re.MULTILINE) if recipe.timings else data

    def lines(outcome: Outcome) -> dict[bytes, list[bytes]]:
        return {untimed(name.encode()): untimed(data).split(b"\n") for name, data in outcome.parts.items()}

    found, wanted, got = [], lines(right), lines(seen)
    for name in sorted(wanted | got):
        pairs = zip_longest(wanted.get(name, []), got.get(name, []))
        if differing := [(one, other) for one, other in pairs if one != other]:
            one, other = differing[0]
            found.append(f"{name.decode()}: {len(differing)} lines, first {other!r:.150} for {one!r:.150}")
    return found


def _parts(printed: dict[int, bytes], after: Path, before: Path) -> dict[str, bytes]:
    def contents(folder: Path) -> dict[str, bytes]:
        files = (path for path in folder.rglob("*") if path.is_file() and ".ebbtide-notes" not in path.parts)
        return {str(path.relative_to(folder)): path.read_bytes() for path in files}

    written = dict(contents(after).items() - contents(before).items())
    return {f"rank {rank}'s output": data for rank, data in printed.items() if data} | written
