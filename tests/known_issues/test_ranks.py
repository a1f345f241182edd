"""Limits of a rank that the design admits."""

import sys
import tempfile
from contextlib import suppress
from pathlib import Path

import pytest

from ebbtide import JobError
from ebbtide.snapshot.errors import Unsavable
from tests.fabric.harness import run_ranks
from tests.fabric.puppets import Puppets
from tests.known_issues.shown import Shown, expect
from tests.launcher.rig import build, program_spec, run
from tests.snapshot.hosts import HOSTS
from tests.snapshot.rig import Run
from tests.snapshot.test_hosts import error_of_an_unreadable_program

PRINTS_ITS_MEMORY = """#include <mpi.h>
#include <stdio.h>
int main() {
    long pages, of_files;
    MPI_Init(0, 0), MPI_Barrier(MPI_COMM_WORLD);
    if (fscanf(fopen("/proc/self/statm", "r"), "%*d %ld %ld", &pages, &of_files)) printf("%ld", 4 * (pages - of_files));
    MPI_Finalize();
}
"""


def known(reason):
    return pytest.mark.xfail(strict=True, raises=Shown, reason=reason)


@pytest.fixture
def program(tmp_path):
    (source := tmp_path / "program.c").write_text(PRINTS_ITS_MEMORY)
    build(source, tmp_path / "program")
    return tmp_path / "program"


@known("a machine's ranks all write to one ring of the receiver's")
def test_a_rank_that_is_stopped_amid_a_send_holds_up_no_other_sender():
    with Puppets(3) as ranks:
        ranks.place([0, 0, 0])
        unreadable = "__import__('mmap').mmap(-1, 4096, prot=0)"
        ranks.tell(0, f"library.signal(11, library.pause), world.Send([{unreadable}, MPI.BYTE], 1)")
        ranks.wait_until(lambda: Path(f"/proc/{ranks.pids[0]}/syscall").read_text().startswith("34 "))  # pause
        ranks.ask(2, "world.send(5, 1)")
        ranks.tell(1, "world.recv(source=2)")
        ranks.serve(1)
        expect(ranks.has_answer(1), "rank 2's message waits behind rank 0's")


@known("MPICH's table of addresses has room for UCX's")
def test_a_rank_of_mpich_takes_under_1_kib_for_each_other_rank(program):
    few, many = (min(map(int, run_ranks([program], count))) for count in (2, 66))
    expect(many - few < 64, f"{few} KiB in a job of 2, and {many} in one of 66")


@known("a tool that is meant to run alone looks like a solver that has lost its variables")
def test_a_script_may_run_a_tool_that_is_linked_to_mpi_with_no_environment(program):
    try:
        run(program_spec(["sh", "-c", "env -i UCX_TLS=self ./program"], 2), program.parent)
    except JobError as error:
        expect("separate one-rank program" not in str(error), str(error))
        raise


@known("the kernel does not show the text that it holds for a half-read file")
async def test_a_rank_is_saved_while_it_keeps_a_file_in_proc_that_it_has_begun_to_read():
    async with Run("/bin/sh", "-c", "exec 3< /proc/meminfo; read total <&3; echo ready; exec sleep 1000") as rank:
        await rank.until_printed()
        with suppress(Unsavable):
            await rank.save()
            return
        raise Shown("it was refused")


@known("the kernel hides its memory from the tracer")
def test_a_rank_runs_a_program_that_its_user_may_not_read():
    with tempfile.TemporaryDirectory(dir="/tmp") as folder:
        Path(folder).chmod(0o777)
        expect(not (error := HOSTS["user"].run(error_of_an_unreadable_program, folder)), str(error))


@known("SIGKILL does not show its sender")
async def test_a_helper_may_end_itself_by_a_timer():
    code = """import ctypes, os, signal, struct
libc, timer = ctypes.CDLL(None), ctypes.c_void_p()
if not os.fork():
    libc.timer_create(1, struct.pack("qi52x", 0, signal.SIGKILL), ctypes.byref(timer))
    libc.timer_settime(timer, 0, struct.pack("4q", 0, 0, 0, 1), None), signal.pause()
os.wait()
"""
    async with Run(sys.executable, "-c", code) as rank:
        status = (await rank.rank.ended).status
        expect(rank.rank.outside_kill is None and status == 0, "it passes for a kill from outside")
