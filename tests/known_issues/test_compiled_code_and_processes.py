"""What a block's compiled code and process can still share with other blocks, or lose at a move."""

import os
import subprocess
import sys

import pytest

from tests.ranks import moves
from tests.ranks import test_compiled_modules as modules
from tests.ranks import test_cython as cython
from tests.ranks import test_files as files
from tests.ranks import test_fortran_output as printing
from tests.ranks import test_opaque_objects as opaque
from tests.ranks.test_allocator_calls import MANY_FREES, SHUFFLED, write_shuffled
from tests.ranks.test_compiled import CALLS, LOADS, assert_hidden_layouts_move, build
from tests.ranks.test_hidden_c_memory import HEADS


def assert_right_or_stopped(folder):
    outcome = moves.moved(folder)
    assert isinstance(outcome, str) or outcome == moves.plainly(folder)


@pytest.mark.xfail(reason="a worker's blocks share an installed package that cannot be imported twice", strict=True)
def test_each_block_has_its_own_count_in_a_package(tmp_path, monkeypatch):
    (installed := tmp_path / "site-packages").mkdir()
    take = "def take():\n    global last\n    return (last := last + 1)"
    (installed / "tickets.py").write_text(f"import ctypes\nlast = 0\n{take}")
    monkeypatch.setenv("PYTHONPATH", str(installed), prepend=":")
    (folder := tmp_path / "job").mkdir()
    moves.write_probe(folder, "def see(self, block): return tickets.take()", "import tickets")
    assert_right_or_stopped(folder)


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


@pytest.mark.xfail(reason="the caller's import runs before anything watches its calls of `malloc`", strict=True)
def test_a_run_gives_each_block_its_own_memory_that_the_import_has_hidden(tmp_path):
    source = "long u; void init(void) { u = ~(long)calloc(1, 8); } double go(int x) { return *(double *)~u += x; }"
    build(tmp_path, HEADS + source)
    top = f"{LOADS}(library := load('./libk.so')).init()"
    moves.write_probe(tmp_path, "def see(self, block): return library.go(block.index)", top)
    assert moves.by_run(tmp_path) == [moves.plainly(tmp_path)] * 2


@pytest.mark.xfail(reason="in some runs its offset pointer equals the start of another allocation", strict=False)
def test_a_drawn_layout_with_an_offset_pointer_from_its_load_moves(tmp_path):
    assert_hidden_layouts_move(tmp_path, seed=5)


@pytest.mark.xfail(reason="a thread goes on using the memory that it holds, so that is not copied", strict=True)
def test_each_block_has_its_own_memory_that_a_thread_holds_from_when_its_library_loads(tmp_path):
    source = """
        #include <thread>
        double *u = [] {
            auto own = new double();
            std::thread([own] { for (double *volatile held = own;; *held = 0) pause(); }).detach();
            return own;
        }();
        extern "C" void init() {}
        extern "C" double go(int x) { return *u += x; }
    """
    build(tmp_path, HEADS + source, language="c++")
    moves.write_probe(tmp_path, CALLS, LOADS)
    assert_right_or_stopped(tmp_path)


@pytest.mark.xfail(reason="it cannot be copied, or a copy would part from the method", strict=True)
@pytest.mark.parametrize("more", ["apply = go.__call__", "go.rows = (x for x in ())"])
def test_a_callable_global_that_is_not_copied_may_keep_work_space(tmp_path, more):
    code = rf"class Step:\n def __call__(self, x): self.work = x; return self.work\ngo = Step()\n{more}"
    modules.build_module(tmp_path, modules.SHARED % code)
    moves.write_probe(tmp_path, modules.SEE, "import k")
    assert moves.moved(tmp_path) == moves.plainly(tmp_path)


@pytest.mark.xfail(reason="it looks like a plain pointer, and is moved to the copy of that allocation", strict=True)
def test_an_offset_pointer_from_a_librarys_load_may_equal_the_start_of_a_long_string(tmp_path):
    source = """
        #include <string>
        std::string name(500000, 'a');
        double *u = (double *)&name[0];
        long first = [] { volatile double *made = new double[1]; *made = 7; return made - u; }();
        extern "C" { void init() {} double go(int x) { return u[first]; } }
    """
    build(tmp_path, source, language="c++")
    moves.write_probe(tmp_path, CALLS, LOADS)
    assert_right_or_stopped(tmp_path)


@pytest.mark.xfail(reason="linked work space cannot be told from state", strict=True)
def test_a_compiled_object_may_fill_a_hash_table_as_work_space(tmp_path):
    go = "void init() { work = new std::unordered_map<int, int>; } double go(int x) { return (*work)[x] = x; }"
    source = f'#include <unordered_map>\nstd::unordered_map<int, int> *work; extern "C" {{ {go} }}'
    build(tmp_path, source, language="c++")
    moves.write_probe(tmp_path, CALLS, LOADS)
    assert moves.moved(tmp_path) == moves.plainly(tmp_path)


@pytest.mark.xfail(
    reason="libgfortran locks a unit until the statement ends", raises=subprocess.CalledProcessError, strict=True
)
def test_a_block_may_communicate_while_it_writes_binary_records_to_a_fortran_unit_that_was_never_opened(tmp_path):
    build(tmp_path, printing.UNFORMATTED, language="f95")
    (tmp_path / "job.py").write_text(printing.JOB)
    command = [sys.executable, "-c", "import ebbtide, job; ebbtide.run(job.Prints())"]
    subprocess.run(command, cwd=tmp_path, timeout=100, check=True)


@pytest.mark.xfail(reason="the library is not given the file's saved contents", strict=True)
def test_a_job_that_holds_a_netcdf_file_open_moves(tmp_path, monkeypatch):
    folder = files.write_netcdf_probe(tmp_path, monkeypatch, writes=True)
    assert moves.moved(folder) == moves.plainly(folder)


cython_module = cython.module


@pytest.mark.xfail(reason="its names are compressed, so it may import any package", raises=AssertionError, strict=True)
def test_each_block_has_its_own_small_package_beside_a_cython_module(tmp_path, monkeypatch, cython_module):
    (installed := tmp_path / "site-packages").mkdir()
    (installed / "office.py").write_text("issued = []\ndef take(): return issued.append(0) or len(issued)")
    monkeypatch.setenv("PYTHONPATH", str(installed), prepend=":")
    (folder := tmp_path / "job").mkdir()
    cython.write(folder, cython_module, "None", "office.take()", "import k, office")
    assert_right_or_stopped(folder)


@pytest.mark.xfail(reason="nothing tells what else leads to that memory", strict=True)
def test_a_changed_cython_view_of_other_memory_moves(tmp_path, cython_module):
    cython.write(tmp_path, cython_module, cython.OF_A_MAP, "block.cache(1)")
    assert moves.moved(tmp_path) == moves.plainly(tmp_path)


@pytest.mark.xfail(reason="an installed library's work space cannot be told from its state", strict=True)
def test_a_small_object_from_once_may_change_its_c_memory(tmp_path, monkeypatch):
    folder = opaque.write(tmp_path, monkeypatch, added=1)
    assert moves.moved(folder) == moves.plainly(folder)


@pytest.mark.xfail(reason="it cannot be told from a table that is sorted by address", strict=True)
def test_a_build_may_make_the_same_compiled_objects_in_another_order(tmp_path):
    write_shuffled(tmp_path)
    build(tmp_path, HEADS + SHUFFLED.replace("[1] = i;", "[1] = i ^ odd;").replace("+= x;", "+= **u += x;"))
    assert moves.moved(tmp_path) == moves.plainly(tmp_path)


@pytest.mark.xfail(reason="the objects are alike, and threads allocate in no order", strict=True)
def test_objects_from_threads_that_only_their_table_tells_apart_keep_their_changes(tmp_path):
    write_shuffled(tmp_path)
    source = """
        double *u[2];
        int first;
        static void job(void) { u[first] = calloc(1, 8), u[!first] = calloc(1, 8); }
        void init(int odd) { pthread_t it; first = odd, pthread_create(&it, 0, (void *)job, 0), pthread_join(it, 0); }
        double go(int x) { return *u[first] += x; }
    """
    build(tmp_path, HEADS + source)
    assert_right_or_stopped(tmp_path)


@pytest.mark.xfail(reason="it cannot be told from another's memory behind a dangling pointer", strict=True)
def test_a_text_from_strdup_may_change_though_the_build_has_freed_much(tmp_path):
    init = f'{MANY_FREES} free(work = malloc(2)); work = strdup("{30 * "0"}");'
    go = "double go(int x) { return *work += x; }"
    build(tmp_path, f"{HEADS}#include <string.h>\nchar *volatile work; void init(void) {{ {init} }} {go}")
    moves.write_probe(tmp_path, CALLS, LOADS)
    assert moves.moved(tmp_path) == moves.plainly(tmp_path)


@pytest.mark.xfail(reason="such an object moves only as the next build makes it", strict=True)
def test_an_object_of_a_subclass_of_a_compiled_class_may_change_its_attributes(tmp_path):
    modules.build_module(tmp_path, opaque.PLAN.replace("plans", "k").replace("0, 0, slots", "0, 1 << 10, slots"))
    body = """
        def build(self): self.model = Model()
        def see(self, block): self.model.calls += 1; return self.model.calls + self.model.add(0)
    """
    moves.write_probe(tmp_path, body, "import k\nclass Model(k.Plan): calls = 0")
    assert moves.moved(tmp_path) == moves.plainly(tmp_path)


@pytest.mark.xfail(reason="a large object that cannot be copied is shared", strict=True)
def test_a_change_to_a_librarys_large_c_memory_from_once_is_the_blocks_own(tmp_path, monkeypatch):
    monkeypatch.setattr(opaque, "PLAN", opaque.PLAN.replace("calloc(9, 8)", "calloc(1 << 20, 8)"))
    assert_right_or_stopped(opaque.write(tmp_path, monkeypatch, added=1))


@pytest.mark.xfail(reason="it counts as a static variable that holds a new address", strict=True)
def test_each_step_may_make_the_table_of_hsearch_anew(tmp_path):
    go = 'double go(int x) { hdestroy(), hcreate(9); return !hsearch((ENTRY){"u"}, ENTER); }'
    build(tmp_path, f"#include <search.h>\nvoid init(void) {{}} {go}")
    moves.write_probe(tmp_path, CALLS, LOADS)
    assert moves.moved(tmp_path) == moves.plainly(tmp_path)


@pytest.mark.xfail(reason="what the caller's import allocates is not cleared", strict=True)
def test_a_run_keeps_a_short_text_that_the_import_has_written_over_an_old_pointer(tmp_path):
    init = 'void init(void) { *(u = malloc(8)) = (char *)malloc(1 << 18) + (1 << 17), strcpy((char *)u, "k"); }'
    build(tmp_path, f"{HEADS}#include <string.h>\nchar **u; {init} double go(int x) {{ return *(short *)u; }}")
    top = f"{LOADS}(library := load('./libk.so')).init()"
    moves.write_probe(tmp_path, "def see(self, block): return library.go(0)", top)
    assert moves.by_run(tmp_path) == [moves.plainly(tmp_path)] * 2
