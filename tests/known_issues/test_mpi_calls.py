"""Right programs that the message library still fails, and ranks that keep an earlier release's."""

import ctypes
import operator
import signal
import subprocess
import sys
import time
from functools import partial

import pytest

from ebbtide import JobError
from tests.conftest import eventually
from tests.fabric.harness import Ranks
from tests.job.rig import each_block
from tests.known_issues.shown import Shown, expect
from tests.launcher.rig import build
from tests.upgrade.installs import CURRENT, Install, build_wheel, printed

PATIENCE_S = 150
MAIN = """#include <dlfcn.h>
#include <fenv.h>
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>
int rank, one = 1, sum, key, has_come;
MPI_Comm copy;
MPI_Request request;
int add_up(MPI_Comm ranks, int key, void* value, void* unused) {{
    return MPI_Allreduce(&one, &sum, 1, MPI_INT, MPI_SUM, ranks);
}}
int main(int count, char** words) {{
    MPI_Init(0, 0), MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    {}
    MPI_Finalize();
}}
"""
WATCHES_ITS_WINDOW = """volatile int* cell;
    MPI_Win window;
    MPI_Win_allocate(4, 4, MPI_INFO_NULL, MPI_COMM_WORLD, &cell, &window), *cell = 0;
    MPI_Win_lock_all(MPI_MODE_NOCHECK, window), MPI_Barrier(MPI_COMM_WORLD);
    if (!rank) fopen(words[1], "w");
    while (access(words[1 + !rank], F_OK)) usleep(1000);
    if (rank) MPI_Put(&one, 1, MPI_INT, 0, 0, 1, MPI_INT, window), fopen(words[2], "w");
    else sleep(2), printf("%d", *cell);
    MPI_Win_unlock_all(window), MPI_Win_free(&window);"""


def known(reason):
    return pytest.mark.xfail(strict=True, raises=Shown, reason=reason)


def outputs_unless_blocked(tmp_path, body):
    """None if both ranks come to look as they do in a deadlock."""
    (source := tmp_path / "program.c").write_text(MAIN.format(body))
    build(source, tmp_path / "program")
    with Ranks([tmp_path / "program"], 2) as ranks:
        ranks.place([0, 0])
        ranks.wait_until(lambda: ranks.is_over or all(port.counters().idle_s > 2 for port in ranks.ports))
        return ranks.finish() if ranks.is_over else None


@known("each call is bound at its first use, through the loader")
def test_an_mpi_call_leaves_the_programs_dlerror(tmp_path):
    body = 'dlopen("./missing.so", RTLD_NOW), MPI_Barrier(MPI_COMM_WORLD), printf("%d", !!dlerror());'
    expect(outputs_unless_blocked(tmp_path, body) == ["1", "1"], "the error is gone")


@known("the call is not wrapped, so its polls pass for one wait")
def test_a_loop_of_status_calls_does_not_look_blocked(tmp_path):
    body = """int MPI_Request_get_status_any() __attribute__((weak));
    MPI_Irecv(&sum, 1, MPI_INT, !rank, 0, MPI_COMM_WORLD, &request);
    for (double end = MPI_Wtime() + 60; MPI_Wtime() < end;)
        MPI_Request_get_status_any(1, &request, &key, &has_come, MPI_STATUS_IGNORE);
    MPI_Cancel(&request), MPI_Wait(&request, MPI_STATUS_IGNORE);"""
    expect(outputs_unless_blocked(tmp_path, body), "the ranks look blocked")


@known("one rank's callback runs in MPI_Wait, where nothing shows that its communicator is being freed")
def test_a_delete_callback_makes_a_collective_call_on_its_own_communicator(tmp_path):
    body = """MPI_Comm_dup(MPI_COMM_WORLD, &copy), MPI_Comm_create_keyval(MPI_COMM_NULL_COPY_FN, add_up, &key, 0);
    add_up(copy, 0, 0, 0), MPI_Comm_set_attr(copy, key, 0), request = MPI_REQUEST_NULL;
    rank ? MPI_Send(&one, 1, MPI_INT, 0, 0, copy) : MPI_Irecv(&has_come, 1, MPI_INT, 1, 0, copy, &request);
    MPI_Comm_free(&copy), MPI_Wait(&request, MPI_STATUS_IGNORE);"""
    expect(outputs_unless_blocked(tmp_path, body), "the ranks deadlock")


@known("a long wait calls Python from within MPI, which runs the handler there")
def test_a_python_job_catches_what_its_signal_handler_raises_in_a_wait(tmp_path):
    def wait_through_an_alarm(block):
        from mpi4py import MPI

        def ring(*_):
            (tmp_path / "rang").touch()
            raise TimeoutError

        signal.signal(signal.SIGALRM, ring)
        block.Barrier()
        end = time.monotonic() + 30
        while block.rank and not (tmp_path / "rang").exists() and time.monotonic() < end:
            time.sleep(0.05)
        try:
            # No Python runs between these two calls, so the handler is still due when the wait begins.
            alarm = partial(getattr(ctypes.CDLL(None), "raise"), int(signal.SIGALRM) if block.rank == 0 else 0)
            list(map(operator.call, [alarm, MPI.COMM_WORLD.Barrier]))
            time.sleep(0.1)
        except TimeoutError:
            pass

    try:
        each_block(2, wait_through_an_alarm)
    except JobError as error:
        expect("TimeoutError" not in str(error), "the exception has failed the job")
        raise


@known("an image holds the library that its rank began with")
def test_a_program_that_0_6_0_suspended_goes_on_without_its_faults(tmp_path, tmp_path_factory):
    body = """double own[8], sums[8];
    while (access(words[1], F_OK)) MPI_Barrier(MPI_COMM_SELF), usleep(50000);
    for (int i = 0; i < 8; i++) own[i] = 1.0 / (3 + rank + 7 * i);
    if (rank == 0) fesetround(FE_UPWARD);
    MPI_Allreduce(own, sums, 8, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
    for (int i = 0; i < 8; i++) printf("%a%c", sums[i], i < 7 ? ' ' : 10);"""
    (case := tmp_path / "case").mkdir()
    (case / "sum.c").write_text(MAIN.format('puts("began"), fflush(stdout);' + body))
    subprocess.run(["mpicc.mpich", "sum.c", "-lm", "-o", "sum"], cwd=case, check=True)
    (tmp_path / "cluster.toml").write_text('directory = "cluster"\n[cloud]\nboot_s = [0.1, 0.3]\n')
    install = Install(tmp_path / "install", build_wheel("91f67ddf", tmp_path_factory))
    with install.up(tmp_path) as client:
        options = "-C", tmp_path / "cluster", "--name", "sum", "--policy", "fixed", "--parsable", "-n", 2
        install.ebbtide("run", *options, "--", "./sum", tmp_path / "go", cwd=case)
        eventually(lambda: printed(client, "sum") == ["began"] * 2, PATIENCE_S)
    install.take(build_wheel(CURRENT, tmp_path_factory))
    (tmp_path / "go").touch()
    with install.up(tmp_path) as client:
        client.resume("sum")
        assert client.wait("sum", PATIENCE_S).state == "completed"
        first, second = printed(client, "sum")[2:]
        expect(first == second, "the ranks have unlike sums")


@known("ranks share no memory, so a put is served only within an MPI call")
def test_a_rank_that_watches_its_own_window_with_no_mpi_call_sees_a_put(tmp_path):
    (source := tmp_path / "program.c").write_text(MAIN.format(WATCHES_ITS_WINDOW))
    build(source, tmp_path / "program")
    with Ranks([tmp_path / "program", tmp_path / "watching", tmp_path / "sent"], 2) as ranks:
        ranks.place([0, 0])
        seen, _ = ranks.finish()
    expect(seen == "1", "it has not come")


@known("only the rank that is linked to MPI makes short collectives itself")
def test_a_rank_that_calls_mpi_through_dlsym_meets_the_others_in_a_barrier(tmp_path):
    (source := tmp_path / "program.c").write_text(MAIN.format("MPI_Barrier(MPI_COMM_WORLD);"))
    build(source, tmp_path / "program")
    loads = "import ctypes, sys; mpi = ctypes.CDLL('libmpi.so.12'); mpi.MPI_Init(0, 0)"
    coupled = f"{loads}; mpi.MPI_Barrier(0x44000000); mpi.MPI_Finalize()"
    script = 'if [ $PMI_RANK = 0 ]; then exec "$0"; else exec "$1" -Ic "$2"; fi'
    with Ranks(["sh", "-c", script, tmp_path / "program", sys.executable, coupled], 2) as ranks:
        ranks.place([0, 0])
        ranks.wait_until(lambda: ranks.is_over or all(port.counters().idle_s > 2 for port in ranks.ports))
        expect(ranks.is_over, "each waits for the other")
        ranks.finish()
