"""What a block's compiled code and process can still share with other blocks, or lose at a move."""

import os
import subprocess
import sys

import pytest

from tests.ranks import moves
from tests.ranks.test_compiled import CALLS, LOADS, build
from tests.ranks.test_process_settings import PACKAGE


def assert_right_or_stopped(folder):
    outcome = moves.moved(folder)
    assert isinstance(outcome, str) or outcome == moves.plainly(folder)


@pytest.mark.xfail(reason="nothing shows that such memory is the block's", strict=True)
def test_memory_behind_a_disguised_pointer_moves(tmp_path):
    source = "long u; void init(void) { u = ~(long)calloc(1, 8); } double go(int x) { return *(double *)~u += x; }"
    build(tmp_path, f"#include <stdlib.h>\n{source}")
    moves.write_probe(tmp_path, CALLS, LOADS)
    assert_right_or_stopped(tmp_path)


@pytest.mark.xfail(reason="the memory of a library that starts threads is not copied", strict=True)
def test_a_library_that_can_start_threads_has_each_blocks_own_vector(tmp_path):
    source = """
        #include <thread>
        #include <vector>
        std::vector<double> u(9);
        extern "C" void init() { std::thread([] {}).join(); }
        extern "C" double go(int x) { return u[3] += x; }
    """
    build(tmp_path, source, language="c++")
    moves.write_probe(tmp_path, CALLS, LOADS)
    assert_right_or_stopped(tmp_path)


@pytest.mark.xfail(reason="a rebuild cannot protect a file outside the worker's folder from a program", strict=True)
def test_a_program_that_a_build_runs_does_not_empty_a_file_elsewhere(tmp_path):
    (folder := tmp_path / "job").mkdir()
    body = f"""
        def cache(self, block): os.system(f": > {tmp_path}/{{block.index}}")
        def see(self, block):
            with open(f"{tmp_path}/{{block.index}}", "a") as file:
                return file.write("x") and file.tell()
    """
    moves.write_probe(folder, body)
    assert_right_or_stopped(folder)


@pytest.mark.xfail(reason="a worker's blocks share an installed package", strict=True)
def test_blocks_may_set_a_packages_option_differently(tmp_path, monkeypatch):
    (installed := tmp_path / "site-packages").mkdir()
    (installed / "tables.py").write_text(PACKAGE)
    monkeypatch.setenv("PYTHONPATH", str(installed), prepend=":")
    (folder := tmp_path / "job").mkdir()
    body = "def start(self, block): tables.set_precision(block.index)\ndef see(self, block): return tables.show(np.pi)"
    moves.write_probe(folder, body, "import tables")
    assert_right_or_stopped(folder)


@pytest.mark.xfail(reason="only the job can know that no later iteration reads its scratch", strict=True)
def test_scratch_that_carries_data_is_noticed(tmp_path):
    body = (
        "def build(self): self.work = ebbtide.scratch(1)\ndef see(self, block): return np.add(self.work, 1, self.work)"
    )
    moves.write_probe(tmp_path, body)
    assert_right_or_stopped(tmp_path)


@pytest.mark.xfail(reason="an installed package is told that it is the only rank", strict=True)
def test_an_installed_package_that_reduces_over_mpi_is_refused(tmp_path, monkeypatch):
    (installed := tmp_path / "site-packages").mkdir()
    total = "def total(x): return MPI.COMM_WORLD.allreduce(x) if MPI.COMM_WORLD.size > 1 else x"
    (installed / "sums.py").write_text(f"from mpi4py import MPI\n{total}")
    monkeypatch.setenv("PYTHONPATH", str(installed), prepend=":")
    (folder := tmp_path / "job").mkdir()
    moves.write_probe(folder, "def see(self, block): return sums.total(1)", "import sums")
    assert isinstance(moves.moved(folder), str)


@pytest.mark.xfail(reason="`ebbtide.run` has its caller's hash seed", strict=True)
def test_a_run_walks_a_set_of_strings_as_a_worker_does(tmp_path):
    moves.write_probe(tmp_path, "def see(self, block): return list(set('abcdefgh'))")
    command = [sys.executable, "-c", "import ebbtide, probe; print(ebbtide.run(probe.Probe()).digest)"]
    environments = (os.environ | {"PYTHONHASHSEED": seed} for seed in "01")
    assert len({subprocess.check_output(command, cwd=tmp_path, env=one) for one in environments}) == 1


@pytest.mark.xfail(reason="libgfortran holds a unit's lock until the statement ends", strict=True)
def test_a_block_may_communicate_within_a_fortran_print(tmp_path):
    source = "subroutine go(total) bind(c)\nreal(8), external :: total\nprint *, total()\nend"
    build(tmp_path, source, language="f95")
    total = "ctypes.CFUNCTYPE(ctypes.c_double)(lambda: block.allreduce(1))"
    moves.write_probe(tmp_path, f"def see(self, block): ctypes.CDLL('./libk.so').go({total})")
    command = [sys.executable, "-c", "import ebbtide, probe; ebbtide.run(probe.Probe())"]
    subprocess.run(command, cwd=tmp_path, capture_output=True, timeout=10, check=True)


@pytest.mark.xfail(reason="`ebbtide.run` does not copy the callbacks that C holds", strict=True)
def test_a_run_gives_each_block_its_own_callback_from_the_import(tmp_path):
    build(tmp_path, "static int (*f)(void); void keep(int (*g)(void)) { f = g; } double go(int x) { return f(); }")
    top = (
        "library, INDEX = load('./libk.so'), [0]\nlibrary.keep(own := ctypes.CFUNCTYPE(ctypes.c_int)(lambda: INDEX[0]))"
    )
    body = "def start(self, block): INDEX[0] = block.index\ndef see(self, _): return library.go(0)"
    moves.write_probe(tmp_path, body, LOADS + top)
    assert moves.by_run(tmp_path)[0] == moves.plainly(tmp_path)


@pytest.mark.xfail(reason="the collector runs finalizers in whichever block is current", strict=True)
def test_a_finalizer_of_a_live_blocks_garbage_acts_on_that_block(tmp_path):
    build(tmp_path, "static double total; double go(int x) { return total += x; }")
    top = """
import gc
library = load("./libk.so")
class Cycle:
    def __init__(self): self.itself = self
    def __del__(self): library.go(1)
"""
    moves.write_probe(tmp_path, "def see(self, _): return gc.collect() * 0, library.go(0), Cycle() and 0", LOADS + top)
    assert_right_or_stopped(tmp_path)


@pytest.mark.xfail(reason="`ebbtide.run` does not copy a C stream", strict=True)
def test_a_run_gives_each_block_its_own_c_stream_from_the_import(tmp_path):
    source = 'FILE *f; void init(void) { f = fopen("probe.py", "r"); } double go(int x) { return fgetc(f); }'
    build(tmp_path, f"#include <stdio.h>\n{source}")
    moves.write_probe(
        tmp_path, "def see(self, _): return library.go(0)", f"{LOADS}(library := load('./libk.so')).init()"
    )
    assert moves.by_run(tmp_path)[0] == moves.plainly(tmp_path)


@pytest.mark.xfail(reason="writable memory from `mmap` counts as lost, even if it has not changed", strict=True)
def test_a_job_moves_with_an_unchanging_table_that_its_build_has_mapped(tmp_path):
    source = """
        #include <sys/mman.h>
        static char *table;
        void init(void) {
            table = mmap(0, 64, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
            table[1] = 7;
        }
        double go(int x) { return table[x]; }
    """
    build(tmp_path, source)
    moves.write_probe(tmp_path, CALLS, LOADS)
    assert moves.moved(tmp_path) == moves.plainly(tmp_path)
