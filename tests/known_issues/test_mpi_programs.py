"""Programs that run under their own `mpiexec`, and fail in a rank."""

import subprocess
import sys

import pytest

from tests.fabric.conftest import PROGRAMS
from tests.fabric.harness import Ranks
from tests.launcher.rig import OFTEN, program_spec, run, touching

OWN_HANDLER = """#include <mpi.h>
void ignore(MPI::Comm&, int*, ...) {}
int main() { MPI::Init(); MPI::Comm::Create_errhandler(ignore).Free(); MPI::Finalize(); }
"""
SAME_START = """import os, sys, time
started = lambda: open("/proc/self/stat").read().rpartition(")")[2].split()[19]
before = started()
while not os.path.exists(sys.argv[1]):
    time.sleep(0.05)
    print(started() == before, flush=True)
"""


def succeeds(folder, compiler, source, *arguments):
    subprocess.run([compiler, "-w", source, "-o", folder / "program"], check=True)
    with Ranks([folder / "program", *arguments], 2) as ranks:
        ranks.expects_trouble = True
        ranks.place([0, 0])
        ranks.wait_until(lambda: ranks.is_over or any(ranks.statuses.values()))
        assert not any(ranks.statuses.values()), ranks.output


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the handler's thread holds the message library's lock")
def test_a_signal_handler_ends_mpi_while_its_rank_waits(tmp_path):
    succeeds(tmp_path, "mpicc.openmpi", PROGRAMS / "rare_calls.c", "finalize_in_handler")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Open MPI's pt2pt would overrun its heap")
def test_a_long_get_accumulate_has_a_target_with_gaps_under_open_mpi(tmp_path):
    succeeds(tmp_path, "mpicc.openmpi", PROGRAMS / "rare_calls.c", "get_accumulate")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="MPICH 5 lacks MPII_Errhandler_set_cxx")
def test_a_program_of_an_older_mpich_makes_an_error_handler_in_cxx(tmp_path):
    (source := tmp_path / "handler.cpp").write_text(OWN_HANDLER)
    succeeds(tmp_path, "mpicxx.mpich", source)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a restored process has a new start time in /proc")
def test_a_process_keeps_its_start_time_through_a_move(tmp_path):
    (case := tmp_path / "case").mkdir()
    spec = program_spec([sys.executable, "-c", SAME_START, str(stop := tmp_path / "stop")], 2)
    outcome, _ = run(spec, case, OFTEN, touching(stop))
    assert b"False" not in b"".join(outcome.printed.values())
