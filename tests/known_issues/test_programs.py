"""Known differences between `ebbtide run` and `mpiexec` on one host."""

import sys

import pytest

from tests.launcher.rig import program_spec, run
from tests.snapshot.test_shortcuts import QuickRun

OVERWRITES_IN_TURN = """
from mpi4py import MPI
for turn in range(2):
    if turn == MPI.COMM_WORLD.rank:
        with open("/dev/shm/last", "w") as file:
            file.write(str(turn))
    MPI.COMM_WORLD.barrier()
print(open("/dev/shm/last").read())
"""


@pytest.mark.xfail(
    reason="these are the calls of a program that keeps a scratch file on each node", raises=AssertionError, strict=True
)
def test_a_rank_sees_another_overwrite_its_file_in_a_nodes_folder(tmp_path):
    outcome, _ = run(program_spec([sys.executable, "-c", OVERWRITES_IN_TURN], 2), tmp_path)
    assert outcome.printed[0, 1] == b"1\n"


REMAPS_TWO = """
import ctypes, signal
libc, PAGE, MMAP, MREMAP = ctypes.CDLL(None), 4096, 9, 25
libc.syscall.restype, libc.syscall.argtypes = ctypes.c_long, [ctypes.c_long] * 7
at = libc.syscall(MMAP, 0, 4 * PAGE, 0, 0x22, -1, 0) + PAGE
ctypes.memset(libc.syscall(MMAP, at, PAGE, 3, 0x32, -1, 0), 1, PAGE)
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR2])
print("turn 0.", flush=True)
signal.sigwait([signal.SIGUSR2])
libc.syscall(MMAP, at + PAGE, PAGE, 3, 0x32, -1, 0)
print(libc.syscall(MREMAP, at, 2 * PAGE, 8 * PAGE, 1, 0, 0) != -1, "turn 1.", flush=True)
signal.sigwait([signal.SIGUSR2])
"""


@pytest.mark.xfail(reason="on a host that can watch writes, the two do not merge", raises=AssertionError, strict=False)
async def test_mremap_spans_a_checkpointed_mapping_and_a_new_neighbour():
    async with QuickRun(sys.executable, "-c", REMAPS_TWO) as rank:
        await rank.until_printed(b"turn 0.\n")
        await rank.checkpoint()
        await rank.next_turn()
        assert b"True" in rank.output
