"""Programs that run under their own `mpiexec`, and fail in a rank."""

import subprocess

import pytest

from tests.fabric.harness import Ranks

AMID_A_POLL = """#define _GNU_SOURCE
#include <dlfcn.h>
#include <mpi.h>
#include <signal.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static int is_armed;
int clock_gettime(int clock, struct timespec* time) {
    Dl_info caller;
    if (is_armed && dladdr(__builtin_return_address(0), &caller) && strstr(caller.dli_fname, "libfabric"))
        if (gettid() == getpid()) is_armed = 0, raise(SIGALRM);
    return syscall(SYS_clock_gettime, clock, time);
}
static void end(int number) { _exit(MPI_Finalize()); }
int main() {
    MPI_Init(0, 0), signal(SIGALRM, end), is_armed = 1;
    MPI_Recv(0, 0, MPI_INT, MPI_ANY_SOURCE, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
}
"""
LOGIC_ON_INTEGERS = """#include <mpi.h>
int main() {
    int one = 1;
    MPI_Request request;
    MPI_Init(0, 0);
    MPI_Allreduce_init(MPI_IN_PLACE, &one, 1, MPI_INTEGER, MPI_LAND, MPI_COMM_WORLD, MPI_INFO_NULL, &request);
    MPI_Start(&request), MPI_Wait(&request, MPI_STATUS_IGNORE), MPI_Request_free(&request), MPI_Finalize();
}
"""


def succeeds(folder, compiler, text):
    (source := folder / "program.c").write_text(text)
    subprocess.run([compiler, "-w", source, "-o", folder / "program"], check=True)
    with Ranks([folder / "program"], 2) as ranks:
        ranks.expects_trouble = True
        ranks.place([0, 0])
        ranks.wait_until(lambda: ranks.is_over or any(ranks.statuses.values()))
        assert not any(ranks.statuses.values()), ranks.output


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the handler's thread holds the message library's lock")
def test_a_signal_handler_ends_mpi_amid_a_poll(tmp_path):
    succeeds(tmp_path, "mpicc.openmpi", AMID_A_POLL)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="MPICH 5 keeps to the standard here")
def test_a_program_of_an_older_mpich_makes_a_persistent_logical_reduction_of_fortrans_integers(tmp_path):
    succeeds(tmp_path, "mpicc.mpich", LOGIC_ON_INTEGERS)
