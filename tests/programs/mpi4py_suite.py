"""Runs mpi4py's own tests under `mpiexec`, and again while the ranks are saved, moved, killed and restored at random.

The tests come from the source archive of the installed version, which pip fetches once.
"""

import argparse
import importlib.metadata
import re
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

from ebbtide.local.messages import Disturbance, Summary
from tests.launcher.rig import Outcome, program_spec, run, under_mpiexec

RANKS = 3
_VERDICT = re.compile(r"^(?:test\w* \(.*|(?:FAIL|ERROR): .*|Ran \d+ tests|(?:ok|OK|FAILED|skipped)\b.*)", re.MULTILINE)

Verdicts = dict[int, list[str]]  # by rank: a line for each test, and the totals


def suite_folder() -> Path:
    version = importlib.metadata.version("mpi4py")
    if not (folder := Path(__file__).parents[2] / ".tools" / f"mpi4py-{version}-tests").exists():
        folder.parent.mkdir(exist_ok=True)
        with tempfile.TemporaryDirectory(dir=folder.parent) as scratch:
            fetching = f"-m pip download --quiet --no-deps --no-binary mpi4py mpi4py=={version}"
            subprocess.run([sys.executable, *fetching.split()], cwd=scratch, check=True)
            shutil.unpack_archive(f"{scratch}/mpi4py-{version}.tar.gz", scratch, filter="data")
            Path(scratch, f"mpi4py-{version}", "test").rename(folder)
    return folder


def expected(modules: list[str]) -> Verdicts:
    """With each rank as a node of its own, MPICH's own transport hangs in `MPI_Dist_graph_create`."""
    return _verdicts(under_mpiexec(["env", "-u", "MPIR_CVAR_NOLOCAL", *_command(modules)], RANKS, suite_folder()))


def disturbed(modules: list[str], disturbance: Disturbance) -> tuple[Verdicts, Summary]:
    outcome, acts = run(program_spec(_command(modules), RANKS), suite_folder(), disturbance)
    return _verdicts(outcome), acts


def _command(modules: list[str]) -> list[str]:
    setting_up = ["sh", "-c", 'MPI4PY_TEST_SPAWN=0 exec "$@"', "sh"]
    return [*setting_up, sys.executable, "main.py", "-v", "--no-numba", *modules]


def _verdicts(outcome: Outcome) -> Verdicts:
    return {rank: _VERDICT.findall(outcome.printed[rank, 2].decode()) for rank in range(RANKS)}


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("modules", nargs="*", help="such as test_rma; by default, all")
    parser.add_argument("--gap-s", type=float, default=0.5, help="between two disturbances, on average")
    given = parser.parse_args()
    right = expected(given.modules)
    print("Under mpiexec:", *right[0][-2:], *(line for line in right[0] if line.startswith("FAIL:")), sep="\n")
    seen, summary = disturbed(given.modules, Disturbance(given.gap_s))
    print(f"After {summary.moves} moves, {summary.checkpoints} checkpoints and {summary.rollbacks} rollbacks:", end=" ")
    print(*seen[0][-2:])
    differing = {line for rank in right for line in {*right[rank]} ^ {*seen[rank]}}
    print(*(f"Put off: {cause}" for cause in summary.refusals), *sorted(differing), sep="\n")
    sys.exit(seen != right)
