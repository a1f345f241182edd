"""In a block, MPI runs from before the job's first line until after its last, whoever else starts or ends it."""

import json
import subprocess
import sys

import pytest

from tests.corpus.writing import build

KERNEL = """
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
int ranks(void) { int one = 1, sum; MPI_Allreduce(&one, &sum, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD); return sum; }
void start(void) { MPI_Init(0, 0); }
void end(void) { fprintf(stderr, "%d ranks end\\n", ranks()); MPI_Finalize(); }
void end_at_exit(void) { atexit(end); }
"""
SCRIPT = """
import atexit, ctypes, os, mpi4py, ebbtide

libc = ctypes.CDLL(None)
libc.strtok.restype = ctypes.c_char_p

def kernel(): return ctypes.CDLL({kernel!r})

def mpi():
    from mpi4py import MPI
    return MPI

class Job(ebbtide.Job):
    blocks = 3
    def __init__(self):
        if "PMI_RANK" in os.environ:
            rank = int(os.environ["PMI_RANK"])
            {constructor}
    def setup(self, block): return {{}}
    def step(self, block, state): return True
    def result(self, block, state): return block.gather({seen})

if __name__ == "__main__":
    print(ebbtide.run(Job).result)
"""
CASES = {
    "C's hidden state outlasts the constructor": (
        "self.line = ctypes.create_string_buffer(b'5 6'); libc.strtok(self.line, b' ')",
        "int(libc.strtok(None, b' '))",
        6,
    ),
    "one rank starts MPI": ("rank == 1 and kernel().start()", "kernel().ranks()", 3),
    "one rank will not end it": ("mpi4py.rc.finalize = rank != 1", "kernel().ranks()", 3),
    "nobody starts it": ("self.ranks = kernel().ranks()", "self.ranks", 3),
    "Python starts it by hand": ("mpi4py.rc.initialize = False; self.level = mpi().Init_thread()", "self.level", 3),
    "a hook ends it": ("kernel().start()", "[kernel().end(), 3][1]", 3),
    "Python's handler ends it": ("mpi4py.rc.initialize = False; atexit.register(kernel().end)", "3", 3),
    "C's handler ends it": ("kernel().end_at_exit()", "3", 3),
    "mpi4py takes the job's settings": (
        "mpi4py.rc.errors = 'fatal'",
        "int(mpi().COMM_WORLD.Get_errhandler() == mpi().ERRORS_ARE_FATAL)",
        1,
    ),
}


@pytest.fixture(scope="module")
def kernel(tmp_path_factory):
    folder, prefix = tmp_path_factory.mktemp("kernel"), sys.prefix
    build(folder, KERNEL, "libk.so", f"-I{prefix}/include", f"-L{prefix}/lib", f"-Wl,-rpath,{prefix}/lib", "-lmpi")
    return str(folder / "libk.so")


@pytest.mark.parametrize(("constructor", "seen", "expected"), CASES.values(), ids=list(CASES))
def test_mpi_outlives_all_of_the_jobs_code(tmp_path, kernel, constructor, seen, expected):
    (tmp_path / "script.py").write_text(SCRIPT.format(kernel=kernel, constructor=constructor, seen=seen))
    done = subprocess.run([sys.executable, "script.py"], cwd=tmp_path, capture_output=True, text=True, timeout=60)
    assert not done.returncode, done.stderr
    assert json.loads(done.stdout) == [expected] * 3
    assert done.stderr.count("3 ranks end") == 3 * ("kernel().end" in constructor + seen)
