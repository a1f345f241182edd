"""Drawn calls with drawn datatypes give what each MPI's own `mpiexec` does, or what a model does where that is wrong.

python -m tests.fabric.test_drawn_calls FIRST_SEED END_SEED [PREFIX_OF_OPEN_MPI_5]
"""

import os
import re
import subprocess
import sys
from pathlib import Path
from typing import NamedTuple

import pytest

from tests.fabric.harness import PATIENCE_S, run_ranks

PROGRAM = Path(__file__).with_name("programs") / "drawn_calls.py"
OPEN_MPIS_OPTIONS = ["--allow-run-as-root", "--oversubscribe", "--bind-to", "none", "--mca", "mpi_yield_when_idle", "1"]
SEEDS = range(150)  # in each run
CASES = [
    (mpi, kind)
    for mpi in ("mpich", "open-mpi-4", "open-mpi-5")
    for kind in ("two_sided", "buffered", "one_sided", "reduction")
    if (mpi, kind) != ("open-mpi-5", "one_sided")
]


class Mpi(NamedTuple):
    mpiexec: list[str]
    environment: dict[str, str]


def find_mpi(name: str, open_mpi_5: Path | None) -> Mpi:
    environment = {"MPI4PY_RC_THREAD_LEVEL": "single", "OPENBLAS_NUM_THREADS": "1"}
    if name == "mpich":
        return Mpi([str(Path(sys.executable).with_name("mpiexec"))], environment | {"MPIR_CVAR_NOLOCAL": "1"})
    if name == "open-mpi-4":
        mpiexec, library = "mpiexec.openmpi", "libmpi.so.40"
    else:
        mpiexec, library = f"{open_mpi_5}/bin/mpiexec", f"{open_mpi_5}/lib/libmpi.so.40"
    return Mpi([mpiexec, *OPEN_MPIS_OPTIONS], environment | {"MPI4PY_LIBMPI": library})


def reports_in(output: str) -> list[str]:
    return re.findall(r"^\d+: .*\]$", output, re.MULTILINE)


def compare(mpi: Mpi, kind: str, seeds: range, ranks: int) -> None:
    command = [sys.executable, str(PROGRAM), str(seeds.start), str(seeds.stop), kind]
    ours = reports_in(run_ranks(command, ranks, machines=2, environment=mpi.environment, shuffle_s=0.1)[0])
    assert len(ours) == len(seeds)
    assert not [report for report in ours if ": wrong [" in report]

    plain = [
        "timeout",
        str(5 * PATIENCE_S if kind == "reduction" else PATIENCE_S),
        *mpi.mpiexec,
        "-n",
        str(ranks),
        *command,
    ]
    done = subprocess.run(plain, env=os.environ | mpi.environment, capture_output=True, text=True)
    theirs = reports_in(done.stdout)
    # Under their own launchers, both MPIs get some transfers wrong, and a few of those write beyond their buffers.
    assert theirs and (done.returncode == 0 or kind != "reduction"), done.stderr
    assert not [
        (one, other) for one, other in zip(ours, theirs, strict=False) if one != other and ": wrong [" not in other
    ]


@pytest.mark.parametrize(("name", "kind"), CASES)
def test_drawn_calls_give_mpiexecs_bits(request, name, kind):
    mpi = find_mpi(name, request.getfixturevalue("open_mpi_5") if name == "open-mpi-5" else None)
    compare(mpi, kind, SEEDS[:40] if kind == "buffered" else SEEDS, ranks=3)


def test_drawn_reductions_give_mpichs_bits_when_ranks_combine_in_two_rounds():
    compare(find_mpi("mpich", None), "reduction", range(1000, 1040), ranks=5)


if __name__ == "__main__":
    prefix = Path(sys.argv[3]) if sys.argv[3:] else None
    for first in range(int(sys.argv[1]), int(sys.argv[2]), len(SEEDS)):
        for name, kind in CASES:
            if prefix or name != "open-mpi-5":
                print(name, kind, "from", first, flush=True)
                compare(find_mpi(name, prefix), kind, range(first, first + len(SEEDS)), ranks=3 + first % 4)
