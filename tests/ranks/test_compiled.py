"""Each block has its own share of the job's compiled libraries, and it moves with the block."""

import array
import subprocess
import sys
import sysconfig

import pytest

from tests.ranks import c_layouts, moves

LOADS = """
def load(path):
    library = ctypes.CDLL(path)
    library.go.restype = ctypes.c_double
    return library
"""
CALLS = """
    def build(self):
        self.library = load("./libk.so")
        self.library.init()
    def see(self, block):
        return self.library.go(block.index + 1)
"""
COUNTER = "static double total; void init(void) {} double go(int x) { return total += x; }"


def build(folder, source, name="libk.so", *options, language="c"):
    compiler = {"c": "cc", "c++": "c++", "f95": "gfortran"}[language]
    command = [
        compiler,
        "-w",
        "-O1",
        "-shared",
        "-fPIC",
        *["-ffree-form"] * (language == "f95"),
        "-x",
        language,
        "-",
        "-o",
        name,
        *options,
    ]
    (folder / name).parent.mkdir(exist_ok=True)
    subprocess.run(command, input=source, text=True, check=True, cwd=folder, capture_output=True)


def assert_right(folder, also_by_run=True):
    right = moves.plainly(folder)
    assert moves.moved(folder) == right
    if also_by_run:
        assert moves.by_run(folder) == [right, right]


def write_layouts(folder, seed, hidden=0):
    names, source = c_layouts.source(seed, hidden=hidden)
    build(folder, source, language="c++")
    (folder / "numbers").write_text(" ".join(map(str, range(100))))
    body = f"""
        def build(self):
            self.library = ctypes.CDLL("./libk.so")
            self.library.init()
        def start(self, block):
            self.arrays = [np.zeros(size) for size in (1, 3, 4, 5, 100, 101, 1000)]
        def see(self, block):
            for array in self.arrays:
                array += 1
            self.library.step(ctypes.c_double(block.index + 1), sums := (ctypes.c_double * {len(names)})())
            return dict(zip({names}, sums)), sum(array.sum() for array in self.arrays)
    """
    moves.write_probe(folder, body)


@pytest.mark.parametrize("seed", range(6))
def test_random_layouts_of_c_memory_are_each_blocks_own_and_move(tmp_path, seed):
    write_layouts(tmp_path, seed)
    assert_right(tmp_path)


@pytest.mark.parametrize("seed", range(5))  # seed 5 shows a known issue, and is among those tests
def test_so_are_random_layouts_with_hidden_pointers_and_threads(tmp_path, seed):
    assert_hidden_layouts_move(tmp_path, seed)


def assert_hidden_layouts_move(tmp_path, seed):
    write_layouts(tmp_path, seed, hidden=2)
    right, outcome = moves.plainly(tmp_path), moves.moved(tmp_path)
    may_hit_a_start = "counts from 150" in c_layouts.source(seed, hidden=2)[0]  # which leaves two readings
    assert outcome == right or (may_hit_a_start and str(outcome).startswith("lost: "))
    assert moves.by_run(tmp_path) == [right, right]


def test_a_library_that_another_links_to_starts_afresh_for_each_block(tmp_path):
    core = "static double *u; void start(void) { u = u ? u : calloc(1, 8); *u += 5; }"
    core += "double add(int x) { return *u += x; }"
    build(tmp_path, f"#include <stdlib.h>\n{core}", "libcore.so")
    api = "void start(void); double add(int); void init(void) { start(); } double go(int x) { return add(x); }"
    build(tmp_path, api, "libk.so", "-L.", "-lcore", "-Wl,-rpath,$ORIGIN")
    moves.write_probe(tmp_path, CALLS, LOADS)
    assert_right(tmp_path)


def test_a_library_that_a_step_loads_has_each_blocks_own_vector(tmp_path):
    source = '#include <vector>\nstd::vector<double> u(9); extern "C" double go(int x) { return u[3] += x; }'
    build(tmp_path, source, language="c++")
    see = "def see(self, block): return block.iteration % 5 == 1 and load('./libk.so').go(block.index + 1)"
    moves.write_probe(tmp_path, see, LOADS)
    assert_right(tmp_path)


@pytest.mark.parametrize(
    "path",
    ["compiled(tempfile.mkdtemp() + '/libk.so')", "compiled(tempfile.mkstemp('.so')[1])", "ebbtide.once(compiled)"],
)
def test_a_library_that_the_constructor_compiles_is_each_blocks_own(tmp_path, path):
    (tmp_path / "k.c").write_text(COUNTER)
    compiles = """
def compiled(path=None):
    subprocess.run(["cc", "-shared", "-fPIC", "k.c", "-o", path := path or tempfile.mktemp()], check=True)
    return path
"""
    moves.write_probe(tmp_path, CALLS.replace('"./libk.so"', path), LOADS + compiles)
    assert_right(tmp_path, also_by_run=False)


def test_libraries_of_one_name_are_kept_apart(tmp_path):
    for part in "abc":
        build(tmp_path, COUNTER, f"{part}/libk.so")
    see = "def see(self, block): return [one.go(block.index + 10 * at) for at, one in enumerate(LIBRARIES)]"
    moves.write_probe(tmp_path, see, LOADS + "LIBRARIES = [load(f'./{part}/libk.so') for part in 'abc']")
    assert_right(tmp_path)


def test_the_finalizer_of_a_block_that_is_gone_acts_on_its_own_variables(tmp_path):
    build(tmp_path, f"{COUNTER} void finish(void) {{ total = -1000; }}")
    solver = """
class Solver:
    def __init__(self): self.library, self.itself = load("./libk.so"), self
    def __del__(self): self.library.finish()
"""
    body = """
        def build(self): self.solver = Solver()
        def see(self, block): return self.solver.library.go(block.index + 1)
    """
    moves.write_probe(tmp_path, body, LOADS + solver)
    assert_right(tmp_path)


def test_a_run_gives_each_block_its_own_handles_and_arrays_that_c_points_to(tmp_path):
    source = """
        #include <stdlib.h>
        static double *u;
        void *create(double *array) { u = array + 1; return calloc(1, 8); }
        double go(double *own, int x) { *u += x; return *own += x; }
    """
    build(tmp_path, source)
    top = """
library, field = load("./libk.so"), np.zeros(4)
library.create.restype = ctypes.c_void_p
FIRST, SECOND = (library.create(ctypes.c_void_p(field.ctypes.data)) for _ in range(2))
SECOND = ctypes.c_void_p(SECOND)
"""
    see = (
        "def see(self, block): return [library.go(one, block.index) for one in (ctypes.c_void_p(FIRST), SECOND)], field"
    )
    moves.write_probe(tmp_path, see, LOADS + top)
    assert_right(tmp_path)


def test_a_run_gives_each_block_its_own_numba_list_and_functions_that_are_picked_by_name(tmp_path):
    (tmp_path / "schemes.py").write_text("dx = 0\ndef refine(by):\n global dx; dx += by\ndef upwind(): return dx")
    body = """
        def see(self, block):
            schemes.refine(block.index), history.append(block.index)
            return getattr(schemes, "up" + WIND)(), len(history)
    """
    moves.write_probe(tmp_path, body, "import numba, schemes\nWIND, history = 'wind', numba.typed.List([0])")
    assert moves.by_run(tmp_path) == [moves.plainly(tmp_path)] * 2


@pytest.mark.parametrize(
    ("source", "named"),
    [
        ("void init(void) { u = malloc(1 << 21); } double go(int x) { u = realloc(u, 1 << 22); return u[x] = x; }", ""),
        ("void init(void) { u = calloc(9, 8); } double go(int x) { p = (char *)u + x; return *p += x; }", "p of libk"),
        ("void init(void) { mprotect(u = mmap(0, 9, 0, 34, -1, 0), 9, 3); } void go(int x) { *u += x; }", "`mmap`"),
        ("void init(void) { *(void **)(p = malloc(8)) = mmap(0, 1L << 31, 3, 0x4022, -1, 0); } void go() {}", "`mmap`"),
        (
            "void init(void) { p = mmap(0, 1 << 20, 3, 34, -1, 0); } void go(void) { munmap(p, !!p), p = 0; }",
            "unmapped",
        ),
        ('void init(void) { f = popen("seq 99", "r"); } double go(int x) { return fgetc(f); }', "a pipe"),
    ],
)
def test_memory_that_cannot_travel_counts_as_lost(tmp_path, source, named):
    heads = "".join(f"#include <{name}.h>\n" for name in ("stdio", "stdlib", "sys/mman"))
    build(tmp_path, f"{heads}static double *u; static char *volatile p; static FILE *f; {source}")
    moves.write_probe(tmp_path, CALLS, LOADS)
    assert (outcome := moves.moved(tmp_path)).startswith("lost: ") and named in outcome


@pytest.mark.parametrize(
    ("opens", "step"),
    [
        ('d = open("probe.py", O_RDONLY)', "read(d, &x, 1)"),
        ('errno = 0, fopen("absent", "r"), d = errno, errno = 0, open("absent", 0), d += errno', "x = d"),
        ("d = open(path, O_RDWR | O_CREAT | O_TRUNC, 0600)", 'write(d, "x", 1), x = ones(path)'),
        ('if (!(f = fopen(path, "w"))) pthread_create(0, 0, 0, 0)', "fputc('x', f), fflush(f), x = ones(path)"),
        ('f = fopen(path, "w")', "fputc('x', f), fflush(f), x = ones(path)"),
    ],
)
def test_a_file_that_c_has_opened_in_the_build_keeps_its_contents_and_position(tmp_path, opens, step):
    (folder := tmp_path / "job").mkdir()
    heads = "".join(f"#include <{name}.h>\n" for name in ("errno", "fcntl", "pthread", "stdio", "unistd"))
    source = f"""
        static int d; static FILE *f; static char path[400];
        static int ones(char *name) {{
            int count = 0, one;
            FILE *file = fopen(name, "r");
            while ((one = fgetc(file)) != EOF) count += one == 'x';
            return fclose(file) + count;
        }}
        void init(int index) {{ sprintf(path, "{tmp_path}/%d", index); {opens}; }}
        double go(int x) {{ {step}; return x; }}
    """
    build(folder, heads + source)
    body = "def cache(self, block): library.init(block.index)\ndef see(self, block): return library.go(0)"
    moves.write_probe(folder, body, LOADS + "library = load('./libk.so')")
    assert moves.moved(folder) == moves.plainly(folder)


@pytest.mark.parametrize("holder", ["self.field.u", "self.pointers[0]"])
def test_an_address_within_an_array_does_not_travel_as_a_number(tmp_path, holder):
    body = f"""
        def build(self): self.field, self.pointers = Field(), [0]
        def start(self, block):
            self.u = np.zeros(4)
            {holder} = self.u[1:].ctypes.data
        def see(self, block): return ctypes.c_double.from_address(int({holder})) and None, {holder} - self.u.ctypes.data
    """
    moves.write_probe(tmp_path, body, "class Field(ctypes.Structure): _fields_ = [('u', ctypes.c_void_p)]")
    assert (outcome := moves.moved(tmp_path)) == moves.plainly(tmp_path) or outcome.startswith("lost: ")


@pytest.mark.parametrize(
    ("opens", "step"),
    [
        ('static std::ifstream one("table"); f = &one', "double b[2048]; f->read((char *)b, sizeof b); x = *b"),
        ("fputc(1, t = tmpfile())", "rewind(t), x += fgetc(t), rewind(t), fputc(x, t)"),
    ],
    ids=["ifstream", "tmpfile"],
)
def test_a_cpp_stream_and_a_nameless_file_go_on_after_a_move(tmp_path, opens, step):
    (tmp_path / "table").write_bytes(array.array("d", range(2048 * moves.STEPS)))
    source = f'extern "C" {{ void init() {{ {opens}; }} double go(int x) {{ {step}; return x; }} }}'
    build(tmp_path, f"#include <fstream>\nstd::ifstream *f; FILE *t; {source}", language="c++")
    moves.write_probe(tmp_path, CALLS, LOADS)
    assert_right(tmp_path)


@pytest.mark.parametrize("kind", ["int32", "int64"])
def test_a_pointer_that_the_build_keeps_in_an_array_of_integers_moves(tmp_path, kind):
    go = "double go(double **u, int x) { return **u += x + ((int *)u)[2]++; }"
    build(tmp_path, f"#include <stdlib.h>\nvoid init(void **u) {{ *u = calloc(9, 8); }} {go}")
    body = f"""
        def build(self): library.init(vars(self).setdefault("handle", np.zeros(4, "{kind}")).ctypes)
        def see(self, block): return library.go(self.handle.ctypes, block.index)
    """
    moves.write_probe(tmp_path, body, LOADS + "library = load('./libk.so')")
    assert_right(tmp_path)


@pytest.mark.parametrize(("init", "first_step"), [("initstate(9, table, 256)", ""), ("", "initstate(x, table, 256)")])
def test_the_table_that_a_library_chooses_for_random_is_its_blocks_own_and_moves(tmp_path, init, first_step):
    source = f"void init(void) {{ {init}; }} double go(int x) {{ if (!steps++) {first_step}; return random(); }}"
    build(tmp_path, f"#include <stdlib.h>\nstatic char table[256], steps; {source}")
    moves.write_probe(tmp_path, CALLS, LOADS)
    assert_right(tmp_path)


def test_so_is_an_allocated_table_in_a_library_with_no_variables(tmp_path):
    source = "void init(void) { initstate(5, malloc(256), 256); } double go(int x) { return random(); }"
    build(tmp_path, f"#include <stdlib.h>\n{source}")
    moves.write_probe(tmp_path, CALLS, LOADS)
    assert_right(tmp_path)


def test_a_block_may_communicate_within_a_cpp_catch(tmp_path):
    body = "try { try { throw x; } catch (...) { wait(); throw; } } catch (int y) { return y; }"
    build(tmp_path, f'extern "C" double go(int x, void (*wait)()) {{ {body} }}', language="c++")
    see = "def see(self, block): return library.go(block.index, ctypes.CFUNCTYPE(None)(block.Barrier))"
    moves.write_probe(tmp_path, see, LOADS + "library = load('./libk.so')")
    assert_right(tmp_path)


def test_another_job_takes_the_variables_of_a_mended_library_by_name(tmp_path):
    build(tmp_path, COUNTER)
    moves.write_probe(tmp_path, CALLS, LOADS)
    right = moves.plainly(tmp_path)
    mended = "volatile double a = 1, z; " + COUNTER.replace("return", "a++, z++; return")
    assert moves.moved(tmp_path, lambda: build(tmp_path, mended), inherits="changed") == right


def test_another_job_stops_at_a_parameter_that_shares_a_word_with_a_counter(tmp_path):
    source = "struct { int by, done; } s; void init(void) { s.by = 1; } double go(int x) { return s.done += s.by; }"
    build(tmp_path, source)
    moves.write_probe(tmp_path, CALLS, LOADS)
    outcome = moves.moved(tmp_path, lambda: build(tmp_path, source.replace("= 1", "= 5")), inherits="changed")
    assert outcome.startswith("failed: ") and "variable s of libk.so" in outcome and "--variables" in outcome


def test_a_cython_modules_pointer_leads_to_each_blocks_own_memory(tmp_path):
    """The module has the symbols that Cython gives `cdef double *u = calloc(...)`."""
    source = """
        #include <Python.h>
        static double *__pyx_v_1k_u;
        static PyObject *go(PyObject *module, PyObject *x) {
            return PyFloat_FromDouble(*__pyx_v_1k_u += PyLong_AsLong(x));
        }
        static PyMethodDef __pyx_methods[] = {{"go", go, METH_O}, {NULL}};
        static PyModuleDef __pyx_moduledef = {PyModuleDef_HEAD_INIT, "k", "cython_runtime", -1, __pyx_methods};
        PyMODINIT_FUNC PyInit_k(void) { __pyx_v_1k_u = calloc(9, 8); return PyModule_Create(&__pyx_moduledef); }
    """
    build(tmp_path, source, "k.so", "-I", sysconfig.get_path("include"))
    moves.write_probe(tmp_path, "def see(self, block): return k.go(block.index + 1)", "import k")
    assert_right(tmp_path)


FORTRAN = """
module heat_f2py
  integer :: unit = 10
  real(8) :: total = 0
end module
subroutine init() bind(c)
  use heat_f2py
  %s
end
real(8) function go(x) bind(c)
  use heat_f2py
  integer, value :: x
  integer, save :: completed = 0
  completed = completed + 1
  %s
  total = total + go * x
  go = total + completed
end
"""


@pytest.mark.parametrize(
    ("init", "step"),
    [
        ("", "go = 1"),
        ("", "if (completed == 1) call random_seed(put=[(x * i, i = 1, 64)]); call random_number(go)"),
        ("", "if (completed == 1) call srand(x); go = rand()"),
        ("open(unit, file='numbers', action='read')", "read(unit, *) go"),
        ("open(newunit=unit, file='numbers', status='old')", "read(unit, *) go"),
    ],
)
def test_fortrans_variables_generators_and_units_are_each_blocks_own_and_move(tmp_path, init, step):
    build(tmp_path, FORTRAN % (init, step), language="f95")
    (tmp_path / "numbers").write_text("".join(f"{number}\n" for number in range(100)))
    moves.write_probe(tmp_path, CALLS, LOADS)
    assert_right(tmp_path, also_by_run=not init)


def test_a_fortran_scratch_file_that_a_step_changes_counts_as_lost(tmp_path):
    step = "rewind(unit); read(unit, *) go; rewind(unit); write(unit, *) go + x"
    build(tmp_path, FORTRAN % ("open(unit, status='scratch'); write(unit, *) 1d0", step), language="f95")
    moves.write_probe(tmp_path, CALLS, LOADS)
    assert (outcome := moves.moved(tmp_path)).startswith("lost: ") and "scratch file of the Fortran unit 10" in outcome
    assert moves.by_run(tmp_path) == [moves.plainly(tmp_path)] * 2


def test_a_fortran_unit_that_a_step_opens_counts_as_lost(tmp_path):
    step = "if (completed == 1) open(unit, status='scratch'); write(unit, *) x; go = 1"
    build(tmp_path, FORTRAN % ("", step), language="f95")
    moves.write_probe(tmp_path, CALLS, LOADS)
    assert (outcome := moves.moved(tmp_path)).startswith("lost: ") and "Fortran unit 10" in outcome


OLD_FORMAT = """
import numpy as np, time
from ebbtide.job.engine.core import Engine
from ebbtide.job.loading.program import Program
from ebbtide.job.ranks.rank import ProgramRanks
rank = Engine(ProgramRanks(Program(".", "probe.py:Probe").__enter__(), {}), time.time).build(0, None).rank
second = lambda value: (np.packbits([0, 1]), np.array([value], np.uint64))
with rank.entered():
    rank._native.restore({"libk.so": second(40), "the static variable s of libk.so (word 0)->2": second(2)}, None)
    print(rank.job.library.go(0))
"""


def test_statics_and_memory_are_restored_by_the_names_of_format_2(tmp_path):
    source = """
        #include <stdlib.h>
        struct { long **table, calls; } s;
        void init(void) { s.table = calloc(9, 8); s.table[2] = calloc(9, 8); }
        double go(int x) { return s.calls + s.table[2][1]; }
    """
    build(tmp_path, source)
    moves.write_probe(tmp_path, CALLS, LOADS)
    assert subprocess.check_output([sys.executable, "-c", OLD_FORMAT], cwd=tmp_path, text=True) == "42.0\n"


def test_the_address_of_a_bit_generators_state_leads_to_the_blocks_own(tmp_path):
    top = "bits = np.random.PCG64(5)\ndraw, address = bits.ctypes.next_double, bits.ctypes.state_address"
    moves.write_probe(tmp_path, "def see(self, block): return draw(address)", top)
    assert_right(tmp_path)


def test_bytes_into_which_c_keeps_a_pointer_outlast_a_restore(tmp_path):
    build(tmp_path, "char *u[3]; void put(int at, char *text) { u[at] = text; } int go(int at) { return *u[at]; }")
    body = """
        def build(self):
            self.short, self.long = b"s" * len("two"), os.urandom(8).join([b"l" * 99999] * 2)
            self.many = [b"m%d" % at for at in range(999)]
            for at, text in enumerate((self.short, self.long, self.many[5])): library.put(at, text)
        def see(self, block):
            self.many[0], others = b"%d" % block.iteration, [b"?" * size for size in (2, 3, 200006) for _ in range(99)]
            return [library.go(at) for at in range(3)]
    """
    moves.write_probe(tmp_path, body, "library = ctypes.CDLL('./libk.so')")
    assert_right(tmp_path, also_by_run=False)
