"""C memory, streams, callbacks and finalizers are each block's own, though no plain pointer shows whose they are."""

import gc
import subprocess
import sys
import sysconfig

import pytest

from ebbtide.job.ranks import garbage
from tests.ranks import moves
from tests.ranks.test_compiled import CALLS, LOADS, assert_right, build

HEADS = "".join(f"#include <{name}.h>\n" for name in ("pthread", "stdio", "stdlib", "sys/mman", "unistd"))
TOTAL = "static double total; double go(int x) { return total += x; }"


def build_module(folder, variable, init, go, mark="cython_runtime"):
    """By default it has what marks a module as Cython's."""
    source = f"""
        #include <Python.h>
        static {variable};
        static PyObject *init(PyObject *module, PyObject *_) {{ {init} Py_RETURN_NONE; }}
        static PyObject *go(PyObject *module, PyObject *x) {{ return PyFloat_FromDouble({go}); }}
        static PyMethodDef __pyx_methods[] = {{{{"init", init, METH_NOARGS}}, {{"go", go, METH_O}}, {{NULL}}}};
        static PyModuleDef __pyx_moduledef = {{PyModuleDef_HEAD_INIT, "k", "{mark}", -1, __pyx_methods}};
        PyMODINIT_FUNC PyInit_k(void) {{ return PyModule_Create(&__pyx_moduledef); }}
    """
    build(folder, source, "k.so", "-I", sysconfig.get_path("include"))


@pytest.mark.parametrize(
    ("init", "go"),
    [
        ("u = ~(long)calloc(1, 8);", "*(double *)~u += x"),
        ("u = (long)realloc(calloc(9, 8), 1 << 21) | 5L << 60;", "*(double *)(u << 4 >> 4) += x"),
        ("posix_memalign((void **)&u, 64, 8); *(double *)u = 0; u = -u;", "*(double *)-u += x"),
        (
            "for (int i = 0; i < 4; i++) rows[i] = (double *)calloc(100, 8) - 150;",
            "rows[x][150] += x + rows[x - 1][249]++",
        ),
        ("*rows = (double *)calloc(100, 8) - 3000;", "rows[0][3007] += x"),
    ],
    ids=["inverted", "tagged", "aligned", "rows that count from 150", "far outside"],
)
def test_memory_behind_a_hidden_pointer_is_each_blocks_own_and_moves(tmp_path, init, go):
    build(tmp_path, f"{HEADS}long u; double *rows[4]; void init(void) {{ {init} }} double go(int x) {{ return {go}; }}")
    moves.write_probe(tmp_path, CALLS, LOADS)
    assert_right(tmp_path)


@pytest.mark.parametrize("mark", ["cython_runtime", "plain C"])
def test_memory_behind_a_hidden_pointer_of_a_compiled_module_moves(tmp_path, mark):
    build_module(tmp_path, "long u", "u = ~(long)calloc(1, 8);", "++*(double *)~u", mark)
    moves.write_probe(tmp_path, "def build(self): k.init()\ndef see(self, block): return k.go(block.index)", "import k")
    assert_right(tmp_path)


def test_memory_that_python_has_freed_for_a_library_is_not_the_librarys(tmp_path):
    build(tmp_path, f"{HEADS}{TOTAL} void *make(long size) {{ return malloc(size); }}")
    body = """
        def build(self):
            for size in range(520, 1000, 16):
                ctypes.CDLL(None).free(ctypes.c_void_p(library.make(size)))
                tables.append([None] * (size // 8 + 3))
        def see(self, block):
            for table in tables:
                table[0] = block.iteration + 0.5
            return library.go(block.index)
    """
    top = "library, tables = load('./libk.so'), []\nlibrary.make.restype = ctypes.c_void_p"
    moves.write_probe(tmp_path, body, LOADS + top)
    assert moves.moved(tmp_path) == moves.plainly(tmp_path)


def test_memory_that_once_has_allocated_is_no_blocks_own(tmp_path):
    source = """
        #include <Python.h>
        PyObject *make(void) { return PyCapsule_New(calloc(1, 8), 0, 0); }
        void work(PyObject *plan) { ++*(long *)PyCapsule_GetPointer(plan, 0); }
    """
    build(tmp_path, source, "libk.so", "-I", sysconfig.get_path("include"))
    top = "library = ctypes.PyDLL('./libk.so')\nlibrary.make.restype = ctypes.py_object\nmake = lambda: library.make()"
    body = """
        def build(self): self.plan = ebbtide.once(make)
        def see(self, block): library.work(ctypes.py_object(self.plan))
    """
    moves.write_probe(tmp_path, body, LOADS + top)
    assert moves.moved(tmp_path) == moves.plainly(tmp_path)


# The memory that the library has freed goes to an array that NumPy keeps for reuse, and from there to the state.
AFTER_FREE = """
    def build(self):
        init()
        [np.zeros(size) for size in (100, 103) * 3]
    def setup(self, block):
        self.arrays = [np.full(100, 1000.0 * block.index + at) for at in range(9)]
        return []
    def see(self, block):
        for array in self.arrays:
            array += 1
        return [array.sum() for array in self.arrays], go(block.index)
"""
FREES = "work = malloc(800); free(work);"
FREED_IN_MODULE = "void *volatile __pyx_v_1k_work", FREES.replace("work", "__pyx_v_1k_work"), "0"


def whose_memory_travels(folder):
    """What the library's static variables lead to in a built block, if that is more than `free` has left there."""
    script = """
import time
from ebbtide.job.engine.core import Engine
from ebbtide.job.loading.program import Program
from ebbtide.job.ranks.rank import ProgramRanks
rank = Engine(ProgramRanks(Program(".", "probe.py:Probe").__enter__(), {}), time.time).build(0, None).rank
with rank.entered():
    print([key for key, (start, end) in rank._native.spans().items() if "work" in str(key) and end - start >= 800])
"""
    return subprocess.check_output([sys.executable, "-c", script], cwd=folder, text=True).strip()


@pytest.mark.parametrize(
    ("init", "later", "option"),
    [
        (FREES, "pthread_t one; pthread_create(&one, 0, (void *)getpid, 0); pthread_join(one, 0);", "-pthread"),
        (f"\n#pragma omp parallel num_threads(2)\nfree(calloc(1, getpid() % 9));\n{FREES}", "", "-fopenmp"),
    ],
    ids=["threads", "OpenMP"],
)
def test_a_pointer_that_a_threaded_library_has_freed_leads_to_nobodys_memory(tmp_path, init, later, option):
    source = f"{HEADS}void *volatile work; void init(void) {{ {init} }} double go(int x) {{ {later} return x; }}"
    build(tmp_path, source, "libk.so", option)
    # `PyDLL` keeps the GIL, for which the library's threads must never wait.
    moves.write_probe(tmp_path, AFTER_FREE, f"{LOADS}init, go = ctypes.PyDLL('./libk.so').init, load('./libk.so').go")
    assert whose_memory_travels(tmp_path) == "[]"
    assert moves.moved(tmp_path) == moves.plainly(tmp_path)


def test_a_pointer_that_a_cython_module_has_freed_leads_to_nobodys_memory(tmp_path):
    build_module(tmp_path, *FREED_IN_MODULE)
    moves.write_probe(tmp_path, AFTER_FREE, "from k import go, init")
    assert whose_memory_travels(tmp_path) == "[]"


def test_an_exception_that_a_module_raises_as_it_frees_memory_reaches_the_constructor(tmp_path):
    raises = 'u = malloc(8); PyErr_SetString(PyExc_KeyError, ""); free(u); return u = 0;'
    build_module(tmp_path, "void *volatile u", raises, "0", mark="plain C")
    body = "def build(self):\n with contextlib.suppress(KeyError): k.init()\ndef see(self, _): pass"
    moves.write_probe(tmp_path, body, "import contextlib, k")
    assert_right(tmp_path)


def test_threads_that_a_build_starts_may_allocate_while_their_caller_keeps_the_gil(tmp_path):
    source = """
        static void *volatile kept;
        static void *work(void *_) { free(kept = malloc(9)); return kept = 0; }
        void init(void) { pthread_t one; pthread_create(&one, 0, work, 0); pthread_join(one, 0); }
    """
    build(tmp_path, HEADS + source + TOTAL)
    moves.write_probe(tmp_path, CALLS, LOADS.replace("CDLL", "PyDLL"))
    assert_right(tmp_path)


@pytest.mark.parametrize(
    "threads",
    [
        "void work(int x) { std::thread([=] { u[3] += x; }).join(); }",
        """
        struct Server { int to[2], from[2]; std::vector<int> asked = std::vector<int>(1); } *server = [] {
            auto own = new Server;
            pipe(own->to), pipe(own->from);
            std::thread([own] {
                while (read(own->to[0], own->asked.data(), 4) > 0) write(own->from[1], own->asked.data(), 4);
            }).detach();
            return own;
        }();
        void work(int x) { write(server->to[1], &x, 4); read(server->from[0], &x, 4); u[3] += server->asked[0]; }
        """,
    ],
    ids=["later", "as it loads"],
)
def test_a_library_that_starts_threads_has_each_blocks_own_vector(tmp_path, threads):
    source = f"""{HEADS}
        #include <thread>
        #include <vector>
        std::vector<double> u(9);
        {threads}
        extern "C" void init() {{}}
        extern "C" double go(int x) {{ work(x); return u[3]; }}
    """
    build(tmp_path, source, language="c++")
    moves.write_probe(tmp_path, CALLS, LOADS)
    assert_right(tmp_path)


@pytest.mark.parametrize(
    ("pointer", "go"), [("", "table[x]"), ("", "table[5000] += x"), ("+ 8", "table[-8] += x")], ids=str
)
def test_memory_that_a_build_has_mapped_is_each_blocks_own_and_moves(tmp_path, pointer, go):
    source = f"""
        static char *table;
        void init(void) {{
            table = mmap(0, 6000, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0) {pointer};
            table[1] = 7;
        }}
        double go(int x) {{ return {go}; }}
    """
    build(tmp_path, HEADS + source)
    moves.write_probe(tmp_path, CALLS, LOADS)
    assert_right(tmp_path)


@pytest.mark.parametrize(
    "registers",
    [
        "library.keep(own := ctypes.CFUNCTYPE(ctypes.c_int)(lambda: INDEX[0]))",
        "import cffi\nffi = cffi.FFI()\nkept = [ffi.callback('int(void)', lambda: INDEX[0], -1)]\n"
        "library.keep(ctypes.c_void_p(int(ffi.cast('size_t', kept[0]))))",
    ],
    ids=["ctypes", "cffi"],
)
@pytest.mark.parametrize("place", ["f = &one", "f = malloc(8)"])
def test_a_run_gives_each_block_its_own_callback_from_the_import(tmp_path, registers, place):
    source = f"int (*one)(), (**f)(); void keep(int (*g)()) {{ {place}; *f = g; }} double go() {{ return (*f)(); }}"
    build(tmp_path, HEADS + source)
    body = "def start(self, block): INDEX[0] = block.index\ndef see(self, _): return library.go(0)"
    moves.write_probe(tmp_path, body, f"{LOADS}library, INDEX = load('./libk.so'), [0]\n{registers}")
    assert moves.by_run(tmp_path) == [moves.plainly(tmp_path)] * 2


def test_a_run_gives_each_block_its_own_callback_that_a_step_passes(tmp_path):
    build(tmp_path, "double go(int (*f)(void)) { return f(); }")
    top = "library, INDEX = load('./libk.so'), [0]\n@ctypes.CFUNCTYPE(ctypes.c_int)\ndef index(): return INDEX[0]"
    body = "def start(self, block): INDEX[0] = block.index\ndef see(self, _): return library.go(index)"
    moves.write_probe(tmp_path, body, LOADS + top)
    assert moves.by_run(tmp_path) == [moves.plainly(tmp_path)] * 2


@pytest.mark.parametrize("when", ["", "__attribute__((constructor))"], ids=["import", "load"])
def test_each_block_has_its_own_c_stream_from_before_the_constructor(tmp_path, when):
    opens = 'if (!f) f = fopen("probe.py", "r"), fgetc(f);'
    build(tmp_path, f"{HEADS}FILE *f; {when} void init(void) {{ {opens} }} double go(int x) {{ return fgetc(f); }}")
    see = "def see(self, _): return library.go(0)"
    moves.write_probe(tmp_path, see, f"{LOADS}(library := load('./libk.so')).init()")
    assert_right(tmp_path)


def test_runs_close_the_copies_of_a_c_stream(tmp_path):
    build(tmp_path, f'{HEADS}FILE *f; void init(void) {{ f = fopen("probe.py", "r"); }} void go(void) {{}}')
    moves.write_probe(tmp_path, "def see(self, _): library.go()", f"{LOADS}(library := load('./libk.so')).init()")
    script = """
import ebbtide, gc, os, probe
for _ in range(4):
    ebbtide.run(probe.Probe()), gc.collect(), gc.collect()
    print(len(os.listdir("/proc/self/fd")))
"""
    assert len(set(subprocess.check_output([sys.executable, "-c", script], cwd=tmp_path).split())) == 1


GARBAGE = {
    "__del__": "class Cycle:\n def __init__(self): self.itself = self\n def __del__(self): library.go(1)",
    "held by a cycle": "class Part:\n def __del__(self): library.go(1)\ndef Cycle(): (one := [Part()]).append(one)",
    "weakref.finalize": "class Cycle:\n def __init__(self): self.itself = self; weakref.finalize(self, library.go, 1)",
}


@pytest.mark.parametrize("kind", GARBAGE)
def test_a_finalizer_of_a_live_blocks_garbage_acts_on_that_block(tmp_path, kind):
    build(tmp_path, TOTAL)
    body = "def build(self): Cycle()\ndef see(self, _): return gc.collect() * 0, library.go(0), Cycle() and None"
    moves.write_probe(tmp_path, body, f"{LOADS}import gc, weakref\nlibrary = load('./libk.so')\n{GARBAGE[kind]}")
    assert moves.moved(tmp_path) == moves.plainly(tmp_path)


def test_a_young_cycle_that_takes_an_old_object_with_it_finalizes_that_in_its_own_block(tmp_path):
    build(tmp_path, TOTAL)
    body = """
        def see(self, block):
            part = Part()
            block.Barrier(), gc.collect(), block.Barrier()
            (cycle := [part]).append(cycle)
            del part, cycle
            block.Barrier(), gc.collect(0), block.Barrier(), gc.collect()
            return library.go(0)
    """
    moves.write_probe(tmp_path, body, f"{LOADS}import gc\nlibrary = load('./libk.so')\n{GARBAGE['held by a cycle']}")
    assert_right(tmp_path)


def test_garbage_that_waits_for_its_block_does_not_pile_up(tmp_path):
    build(tmp_path, TOTAL)
    body = """
        def see(self, block):
            for _ in range(10):
                for _ in range(100):
                    Cycle(), library.go(-1)
                block.Barrier(), gc.collect(1)
            assert -1000 < library.go(0) <= 0
    """
    top = f"{LOADS}import gc\ngc.disable()\nlibrary = load('./libk.so')\n{GARBAGE['__del__']}"
    moves.write_probe(tmp_path, body, top)
    moves.by_run(tmp_path)


@pytest.mark.parametrize("hook", ["constant", "cache"])
def test_a_hook_of_the_build_may_return_a_view_of_a_static_array(tmp_path, hook):
    build(tmp_path, "double u[999]; double go(int x) { return u[5] = x; }")
    body = f"""
        def {hook}(self, block):
            library.go(block.index + 1)
            return np.ctypeslib.as_array((ctypes.c_double * 999).in_dll(library, "u"))
        def see(self, block): return float(block.{hook}[5])
    """
    moves.write_probe(tmp_path, body, LOADS + "library = load('./libk.so')")
    right = [[repr(index + 1.0)] * moves.STEPS for index in range(moves.BLOCKS)]
    assert moves.by_run(tmp_path) == [right, right]
    assert hook == "constant" or moves.moved(tmp_path) == right  # `moved` carries no constants


def test_a_search_for_instances_leaves_nothing_that_holds_other_objects():
    """The next collection would look into such a holder, and crash at a greenlet that is still being made."""
    gc.disable()
    try:
        before = sys.getrefcount(other := [])
        assert garbage.instances(lambda cls: cls is dict) and sys.getrefcount(other) == before
    finally:
        gc.enable()


@pytest.mark.parametrize("returned", ["ctypes.c_void_p", "ctypes.POINTER(ctypes.c_double)"])
def test_large_memory_that_the_jobs_library_allocates_under_once_is_each_blocks_own_and_moves(tmp_path, returned):
    build(tmp_path, HEADS + "void *make(void) { return calloc(6, 1 << 20); } double go(double *u) { return ++*u; }")
    top = f"""
def make():
    (made := load("./libk.so").make).restype = {returned}
    return made()
library = load("./libk.so")
"""
    body = """
        def build(self): self.u = ebbtide.once(make)
        def see(self, block): return library.go(ctypes.cast(self.u, ctypes.c_void_p))
    """
    moves.write_probe(tmp_path, body, LOADS + top)
    assert_right(tmp_path)
