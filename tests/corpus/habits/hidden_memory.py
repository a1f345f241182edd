"""C memory, streams, callbacks and finalizers to which no plain pointer leads."""

import sysconfig

from tests.corpus.writing import CALLS, HEADS, LOADS, build, cases, habit, write_probe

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


@habit
@cases(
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
def hidden_pointer(folder, init, go):
    build(folder, f"{HEADS}long u; double *rows[4]; void init(void) {{ {init} }} double go(int x) {{ return {go}; }}")
    write_probe(folder, CALLS, LOADS)


@habit
@cases("mark", ["cython_runtime", "plain C"])
def hidden_pointer_of_a_module(folder, mark):
    build_module(folder, "long u", "u = ~(long)calloc(1, 8);", "++*(double *)~u", mark)
    write_probe(folder, "def build(self): k.init()\ndef see(self, block): return k.go(block.index)", "import k")


@habit
def memory_freed_by_python(folder):
    build(folder, f"{HEADS}{TOTAL} void *make(long size) {{ return malloc(size); }}")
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
    write_probe(folder, body, LOADS + top)


@habit
def capsule_from_once(folder):
    source = """
        #include <Python.h>
        PyObject *make(void) { return PyCapsule_New(calloc(1, 8), 0, 0); }
        void work(PyObject *plan) { ++*(long *)PyCapsule_GetPointer(plan, 0); }
    """
    build(folder, source, "libk.so", "-I", sysconfig.get_path("include"))
    top = "library = ctypes.PyDLL('./libk.so')\nlibrary.make.restype = ctypes.py_object\nmake = lambda: library.make()"
    body = """
        def build(self): self.plan = ebbtide.once(make)
        def see(self, block): library.work(ctypes.py_object(self.plan))
    """
    write_probe(folder, body, LOADS + top)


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


@habit
@cases(
    ("init", "later", "option"),
    [
        (FREES, "pthread_t one; pthread_create(&one, 0, (void *)getpid, 0); pthread_join(one, 0);", "-pthread"),
        (f"\n#pragma omp parallel num_threads(2)\nfree(calloc(1, getpid() % 9));\n{FREES}", "", "-fopenmp"),
    ],
    ids=["threads", "OpenMP"],
)
def freed_by_a_threaded_library(folder, init, later, option):
    source = f"{HEADS}void *volatile work; void init(void) {{ {init} }} double go(int x) {{ {later} return x; }}"
    build(folder, source, "libk.so", option)
    write_probe(folder, AFTER_FREE, f"{LOADS}init, go = ctypes.PyDLL('./libk.so').init, load('./libk.so').go")


@habit
def freed_by_a_cython_module(folder):
    build_module(folder, *FREED_IN_MODULE)
    write_probe(folder, AFTER_FREE, "from k import go, init")


@habit
def exception_while_freeing(folder):
    raises = 'u = malloc(8); PyErr_SetString(PyExc_KeyError, ""); free(u); return u = 0;'
    build_module(folder, "void *volatile u", raises, "0", mark="plain C")
    body = "def build(self):\n with contextlib.suppress(KeyError): k.init()\ndef see(self, _): pass"
    write_probe(folder, body, "import contextlib, k")


@habit
def threads_under_the_gil(folder):
    source = """
        static void *volatile kept;
        static void *work(void *_) { free(kept = malloc(9)); return kept = 0; }
        void init(void) { pthread_t one; pthread_create(&one, 0, work, 0); pthread_join(one, 0); }
    """
    build(folder, HEADS + source + TOTAL)
    write_probe(folder, CALLS, LOADS.replace("CDLL", "PyDLL"))


@habit
@cases(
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
def library_that_starts_threads(folder, threads):
    source = f"""{HEADS}
        #include <thread>
        #include <vector>
        std::vector<double> u(9);
        {threads}
        extern "C" void init() {{}}
        extern "C" double go(int x) {{ work(x); return u[3]; }}
    """
    build(folder, source, language="c++")
    write_probe(folder, CALLS, LOADS)


@habit
@cases(("pointer", "go"), [("", "table[x]"), ("", "table[5000] += x"), ("+ 8", "table[-8] += x")])
def mapped_memory(folder, pointer, go):
    source = f"""
        static char *table;
        void init(void) {{
            table = mmap(0, 6000, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0) {pointer};
            table[1] = 7;
        }}
        double go(int x) {{ return {go}; }}
    """
    build(folder, HEADS + source)
    write_probe(folder, CALLS, LOADS)


@habit
@cases(
    "registers",
    [
        "library.keep(own := ctypes.CFUNCTYPE(ctypes.c_int)(lambda: INDEX[0]))",
        "import cffi\nffi = cffi.FFI()\nkept = [ffi.callback('int(void)', lambda: INDEX[0], -1)]\n"
        "library.keep(ctypes.c_void_p(int(ffi.cast('size_t', kept[0]))))",
    ],
    ids=["ctypes", "cffi"],
)
@cases("place", ["f = &one", "f = malloc(8)"])
def callback_from_the_import(folder, registers, place):
    source = f"int (*one)(), (**f)(); void keep(int (*g)()) {{ {place}; *f = g; }} double go() {{ return (*f)(); }}"
    build(folder, HEADS + source)
    body = "def start(self, block): INDEX[0] = block.index\ndef see(self, _): return library.go(0)"
    write_probe(folder, body, f"{LOADS}library, INDEX = load('./libk.so'), [0]\n{registers}")


@habit
def callback_passed_by_a_step(folder):
    build(folder, "double go(int (*f)(void)) { return f(); }")
    top = "library, INDEX = load('./libk.so'), [0]\n@ctypes.CFUNCTYPE(ctypes.c_int)\ndef index(): return INDEX[0]"
    body = "def start(self, block): INDEX[0] = block.index\ndef see(self, _): return library.go(index)"
    write_probe(folder, body, LOADS + top)


@habit
@cases("when", ["", "__attribute__((constructor))"], ids=["import", "load"])
def stream_from_the_import(folder, when):
    opens = 'if (!f) f = fopen("probe.py", "r"), fgetc(f);'
    build(folder, f"{HEADS}FILE *f; {when} void init(void) {{ {opens} }} double go(int x) {{ return fgetc(f); }}")
    see = "def see(self, _): return library.go(0)"
    write_probe(folder, see, f"{LOADS}(library := load('./libk.so')).init()")


@habit
def unused_stream(folder):
    build(folder, f'{HEADS}FILE *f; void init(void) {{ f = fopen("probe.py", "r"); }} void go(void) {{}}')
    write_probe(folder, "def see(self, _): library.go()", f"{LOADS}(library := load('./libk.so')).init()")


GARBAGE = {
    "__del__": "class Cycle:\n def __init__(self): self.itself = self\n def __del__(self): library.go(1)",
    "held by a cycle": "class Part:\n def __del__(self): library.go(1)\ndef Cycle(): (one := [Part()]).append(one)",
    "weakref.finalize": "class Cycle:\n def __init__(self): self.itself = self; weakref.finalize(self, library.go, 1)",
}


@habit
@cases("kind", GARBAGE)
def finalizer_of_garbage(folder, kind):
    build(folder, TOTAL)
    body = "def build(self): Cycle()\ndef see(self, _): return gc.collect() * 0, library.go(0), Cycle() and None"
    write_probe(folder, body, f"{LOADS}import gc, weakref\nlibrary = load('./libk.so')\n{GARBAGE[kind]}")


@habit
def old_object_in_a_young_cycle(folder):
    build(folder, TOTAL)
    body = """
        def see(self, block):
            part = Part()
            block.Barrier(), gc.collect(), block.Barrier()
            (cycle := [part]).append(cycle)
            del part, cycle
            block.Barrier(), gc.collect(0), block.Barrier(), gc.collect()
            return library.go(0)
    """
    write_probe(folder, body, f"{LOADS}import gc\nlibrary = load('./libk.so')\n{GARBAGE['held by a cycle']}")


@habit
def much_garbage(folder):
    build(folder, TOTAL)
    body = """
        def see(self, block):
            for _ in range(10):
                for _ in range(100):
                    Cycle(), library.go(-1)
                block.Barrier(), gc.collect(1)
            assert -1000 < library.go(0) <= 0
    """
    top = f"{LOADS}import gc\ngc.disable()\nlibrary = load('./libk.so')\n{GARBAGE['__del__']}"
    write_probe(folder, body, top)


@habit
@cases("hook", ["constant", "cache"])
def view_of_a_static_array(folder, hook):
    build(folder, "double u[999]; double go(int x) { return u[5] = x; }")
    body = f"""
        def {hook}(self, block):
            library.go(block.index + 1)
            return np.ctypeslib.as_array((ctypes.c_double * 999).in_dll(library, "u"))
        def see(self, block): return float(block.{hook}[5])
    """
    write_probe(folder, body, LOADS + "library = load('./libk.so')")


@habit
@cases("returned", ["ctypes.c_void_p", "ctypes.POINTER(ctypes.c_double)"])
def large_memory_from_once(folder, returned):
    build(folder, HEADS + "void *make(void) { return calloc(6, 1 << 20); } double go(double *u) { return ++*u; }")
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
    write_probe(folder, body, LOADS + top)
