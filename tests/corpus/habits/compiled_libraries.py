"""Libraries in C, C++ and Fortran that keep variables, memory and files."""

import array
import sysconfig

from tests.corpus import c_layouts
from tests.corpus.writing import CALLS, HEADS, LOADS, STEPS, build, cases, habit, write_probe

COUNTER = "static double total; void init(void) {} double go(int x) { return total += x; }"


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
    write_probe(folder, body)


@habit
@cases("seed", range(6))
def drawn_layouts(folder, seed):
    write_layouts(folder, seed)


@habit
@cases("seed", range(6))
def drawn_layouts_with_hidden_pointers(folder, seed):
    write_layouts(folder, seed, hidden=2)


@habit
def linked_library(folder):
    core = "static double *u; void start(void) { u = u ? u : calloc(1, 8); *u += 5; }"
    core += "double add(int x) { return *u += x; }"
    build(folder, f"#include <stdlib.h>\n{core}", "libcore.so")
    api = "void start(void); double add(int); void init(void) { start(); } double go(int x) { return add(x); }"
    build(folder, api, "libk.so", "-L.", "-lcore", "-Wl,-rpath,$ORIGIN")
    write_probe(folder, CALLS, LOADS)


@habit
def library_loaded_by_a_step(folder):
    source = '#include <vector>\nstd::vector<double> u(9); extern "C" double go(int x) { return u[3] += x; }'
    build(folder, source, language="c++")
    see = "def see(self, block): return block.iteration % 5 == 1 and load('./libk.so').go(block.index + 1)"
    write_probe(folder, see, LOADS)


@habit
@cases(
    "path",
    ["compiled(tempfile.mkdtemp() + '/libk.so')", "compiled(tempfile.mkstemp('.so')[1])", "ebbtide.once(compiled)"],
)
def library_compiled_by_the_constructor(folder, path):
    (folder / "k.c").write_text(COUNTER)
    compiles = """
def compiled(path=None):
    subprocess.run(["cc", "-shared", "-fPIC", "k.c", "-o", path := path or tempfile.mktemp()], check=True)
    return path
"""
    write_probe(folder, CALLS.replace('"./libk.so"', path), LOADS + compiles)


@habit
def libraries_of_one_name(folder):
    for part in "abc":
        build(folder, COUNTER, f"{part}/libk.so")
    see = "def see(self, block): return [one.go(block.index + 10 * at) for at, one in enumerate(LIBRARIES)]"
    write_probe(folder, see, LOADS + "LIBRARIES = [load(f'./{part}/libk.so') for part in 'abc']")


@habit
def finalizer_that_calls_c(folder):
    build(folder, f"{COUNTER} void finish(void) {{ total = -1000; }}")
    solver = """
class Solver:
    def __init__(self): self.library, self.itself = load("./libk.so"), self
    def __del__(self): self.library.finish()
"""
    body = """
        def build(self): self.solver = Solver()
        def see(self, block): return self.solver.library.go(block.index + 1)
    """
    write_probe(folder, body, LOADS + solver)


@habit
def handles_and_arrays_from_the_import(folder):
    source = """
        #include <stdlib.h>
        static double *u;
        void *create(double *array) { u = array + 1; return calloc(1, 8); }
        double go(double *own, int x) { *u += x; return *own += x; }
    """
    build(folder, source)
    top = """
library, field = load("./libk.so"), np.zeros(4)
library.create.restype = ctypes.c_void_p
FIRST, SECOND = (library.create(ctypes.c_void_p(field.ctypes.data)) for _ in range(2))
SECOND = ctypes.c_void_p(SECOND)
"""
    see = (
        "def see(self, block): return [library.go(one, block.index) for one in (ctypes.c_void_p(FIRST), SECOND)], field"
    )
    write_probe(folder, see, LOADS + top)


@habit
def numba_list_and_functions_by_name(folder):
    (folder / "schemes.py").write_text("dx = 0\ndef refine(by):\n global dx; dx += by\ndef upwind(): return dx")
    body = """
        def see(self, block):
            schemes.refine(block.index), history.append(block.index)
            return getattr(schemes, "up" + WIND)(), len(history)
    """
    write_probe(folder, body, "import numba, schemes\nWIND, history = 'wind', numba.typed.List([0])")


@habit
@cases(
    ("init", "go"),
    [
        ("u = malloc(1 << 21)", "u = realloc(u, 1 << 22); return u[x] = x"),
        ("u = calloc(9, 8)", "p = (char *)u + x; return *p += x"),
        ("mprotect(u = mmap(0, 9, 0, 34, -1, 0), 9, 3)", "return *u += x"),
        ("*(void **)(p = malloc(8)) = mmap(0, 1L << 31, 3, 0x4022, -1, 0)", "return (*(char **)p)[1 << 30] += x"),
        ("p = mmap(0, 1 << 20, 3, 34, -1, 0)", "x = munmap(p, !!p), p = 0; return x"),
        ('f = popen("seq 99", "r")', "return fgetc(f)"),
    ],
)
def memory_and_pipes_that_steps_change(folder, init, go):
    source = f"void init(void) {{ {init}; }} double go(int x) {{ {go}; }}"
    build(folder, f"{HEADS}static double *u; static char *volatile p; static FILE *f; {source}")
    write_probe(folder, CALLS, LOADS)


@habit
@cases(
    ("opens", "step"),
    [
        ('d = open("probe.py", O_RDONLY)', "read(d, &x, 1)"),
        ('errno = 0, fopen("absent", "r"), d = errno, errno = 0, open("absent", 0), d += errno', "x = d"),
        ("d = open(path, O_RDWR | O_CREAT | O_TRUNC, 0600)", 'write(d, "x", 1), x = ones(path)'),
        ('if (!(f = fopen(path, "w"))) pthread_create(0, 0, 0, 0)', "fputc('x', f), fflush(f), x = ones(path)"),
        ('f = fopen(path, "w")', "fputc('x', f), fflush(f), x = ones(path)"),
    ],
)
def file_opened_by_c(folder, opens, step):
    heads = "".join(f"#include <{name}.h>\n" for name in ("errno", "fcntl", "pthread", "stdio", "unistd"))
    source = f"""
        static int d; static FILE *f; static char path[400];
        static int ones(char *name) {{
            int count = 0, one;
            FILE *file = fopen(name, "r");
            while ((one = fgetc(file)) != EOF) count += one == 'x';
            return fclose(file) + count;
        }}
        void init(int index) {{ sprintf(path, "{folder.parent}/%d", index); {opens}; }}
        double go(int x) {{ {step}; return x; }}
    """
    build(folder, heads + source)
    body = "def cache(self, block): library.init(block.index)\ndef see(self, block): return library.go(0)"
    write_probe(folder, body, LOADS + "library = load('./libk.so')")


@habit
@cases("holder", ["self.field.u", "self.pointers[0]"])
def address_kept_as_a_number(folder, holder):
    body = f"""
        def build(self): self.field, self.pointers = Field(), [0]
        def start(self, block):
            self.u = np.zeros(4)
            {holder} = self.u[1:].ctypes.data
        def see(self, block): return ctypes.c_double.from_address(int({holder})) and None, {holder} - self.u.ctypes.data
    """
    write_probe(folder, body, "class Field(ctypes.Structure): _fields_ = [('u', ctypes.c_void_p)]")


@habit
@cases(
    ("opens", "step"),
    [
        ('static std::ifstream one("table"); f = &one', "double b[2048]; f->read((char *)b, sizeof b); x = *b"),
        ("fputc(1, t = tmpfile())", "rewind(t), x += fgetc(t), rewind(t), fputc(x, t)"),
    ],
    ids=["ifstream", "tmpfile"],
)
def cpp_stream_and_nameless_file(folder, opens, step):
    (folder / "table").write_bytes(array.array("d", range(2048 * STEPS)))
    source = f'extern "C" {{ void init() {{ {opens}; }} double go(int x) {{ {step}; return x; }} }}'
    build(folder, f"#include <fstream>\nstd::ifstream *f; FILE *t; {source}", language="c++")
    write_probe(folder, CALLS, LOADS)


@habit
@cases("kind", ["int32", "int64"])
def pointer_in_an_array_of_integers(folder, kind):
    go = "double go(double **u, int x) { return **u += x + ((int *)u)[2]++; }"
    build(folder, f"#include <stdlib.h>\nvoid init(void **u) {{ *u = calloc(9, 8); }} {go}")
    body = f"""
        def build(self): library.init(vars(self).setdefault("handle", np.zeros(4, "{kind}")).ctypes)
        def see(self, block): return library.go(self.handle.ctypes, block.index)
    """
    write_probe(folder, body, LOADS + "library = load('./libk.so')")


@habit
@cases(("init", "first_step"), [("initstate(9, table, 256)", ""), ("", "initstate(x, table, 256)")])
def table_of_initstate(folder, init, first_step):
    source = f"void init(void) {{ {init}; }} double go(int x) {{ if (!steps++) {first_step}; return random(); }}"
    build(folder, f"#include <stdlib.h>\nstatic char table[256], steps; {source}")
    write_probe(folder, CALLS, LOADS)


@habit
def allocated_table_of_initstate(folder):
    source = "void init(void) { initstate(5, malloc(256), 256); } double go(int x) { return random(); }"
    build(folder, f"#include <stdlib.h>\n{source}")
    write_probe(folder, CALLS, LOADS)


@habit
def communication_within_a_catch(folder):
    body = "try { try { throw x; } catch (...) { wait(); throw; } } catch (int y) { return y; }"
    build(folder, f'extern "C" double go(int x, void (*wait)()) {{ {body} }}', language="c++")
    see = "def see(self, block): return library.go(block.index, ctypes.CFUNCTYPE(None)(block.Barrier))"
    write_probe(folder, see, LOADS + "library = load('./libk.so')")


@habit
def static_counter(folder):
    build(folder, COUNTER)
    write_probe(folder, CALLS, LOADS)


@habit
def counter_beside_a_parameter(folder):
    source = "struct { int by, done; } s; void init(void) { s.by = 1; } double go(int x) { return s.done += s.by; }"
    build(folder, source)
    write_probe(folder, CALLS, LOADS)


@habit
def pointer_of_a_cython_module(folder):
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
    build(folder, source, "k.so", "-I", sysconfig.get_path("include"))
    write_probe(folder, "def see(self, block): return k.go(block.index + 1)", "import k")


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


@habit
@cases(
    ("init", "step"),
    [
        ("", "go = 1"),
        ("", "if (completed == 1) call random_seed(put=[(x * i, i = 1, 64)]); call random_number(go)"),
        ("", "if (completed == 1) call srand(x); go = rand()"),
        ("open(unit, file='numbers', action='read')", "read(unit, *) go"),
        ("open(newunit=unit, file='numbers', status='old')", "read(unit, *) go"),
    ],
)
def fortran_variables_and_units(folder, init, step):
    build(folder, FORTRAN % (init, step), language="f95")
    (folder / "numbers").write_text("".join(f"{number}\n" for number in range(100)))
    write_probe(folder, CALLS, LOADS)


@habit
def fortran_scratch_file(folder):
    step = "rewind(unit); read(unit, *) go; rewind(unit); write(unit, *) go + x"
    build(folder, FORTRAN % ("open(unit, status='scratch'); write(unit, *) 1d0", step), language="f95")
    write_probe(folder, CALLS, LOADS)


@habit
def fortran_unit_opened_by_a_step(folder):
    step = "if (completed == 1) open(unit, status='scratch'); write(unit, *) x; go = 1"
    build(folder, FORTRAN % ("", step), language="f95")
    write_probe(folder, CALLS, LOADS)


@habit
def address_of_a_bit_generator(folder):
    top = "bits = np.random.PCG64(5)\ndraw, address = bits.ctypes.next_double, bits.ctypes.state_address"
    write_probe(folder, "def see(self, block): return draw(address)", top)


@habit
def bytes_that_c_points_into(folder):
    build(folder, "char *u[3]; void put(int at, char *text) { u[at] = text; } int go(int at) { return *u[at]; }")
    body = """
        def build(self):
            self.short, self.long = b"s" * len("two"), os.urandom(8).join([b"l" * 99999] * 2)
            self.many = [b"m%d" % at for at in range(999)]
            for at, text in enumerate((self.short, self.long, self.many[5])): library.put(at, text)
        def see(self, block):
            self.many[0], others = b"%d" % block.iteration, [b"?" * size for size in (2, 3, 200006) for _ in range(99)]
            return [library.go(at) for at in range(3)]
    """
    write_probe(folder, body, "library = ctypes.CDLL('./libk.so')")
