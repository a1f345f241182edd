"""Python modules that are compiled by hand, or as pybind11, nanobind, f2py and cffi compile them."""

import sysconfig

import cffi

from tests.corpus.writing import build, cases, habit, write_probe

SEE = "def see(self, block): return k.go(block.index + 1)"
MODULE = """
#include <Python.h>
typedef struct { double total, *u; PyObject *list; } State;
static PyObject *go(PyObject *module, PyObject *x) {
    State *state = PyModule_GetState(module);
    return PyFloat_FromDouble(%s);
}
static int start(PyObject *module) {
    State *state = PyModule_GetState(module);
    state->u = calloc(9, 8), state->list = PyList_New(0);
    %s;
    return 0;
}
static int walk(PyObject *module, visitproc visit, void *arg) {
    Py_VISIT(((State *)PyModule_GetState(module))->list);
    return 0;
}
static PyMethodDef methods[] = {{"go", go, METH_O}, {NULL}};
static PyModuleDef_Slot slots[] = {{Py_mod_exec, start}, {0}};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "k", "%s", sizeof(State), methods, slots, walk};
PyMODINIT_FUNC PyInit_k(void) { return PyModuleDef_Init(&definition); }
"""
# Like a module of Cython's, it has Python's own kinds of classes and functions, and exists once.
SHARED = """
#include <Python.h>
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "k", NULL, -1};
PyMODINIT_FUNC PyInit_k(void) {
    PyObject *module = PyModule_Create(&definition), *space = PyModule_GetDict(module);
    return PyRun_String("%s", Py_file_input, space, space) ? module : NULL;
}
"""


def build_module(folder, source):
    build(folder, source, "k.so", "-I", sysconfig.get_path("include"))


@habit
@cases("step", ["state->total += PyLong_AsLong(x)", "state->u[3] += PyLong_AsLong(x)"])
def module_state(folder, step):
    build_module(folder, MODULE % (step, "", ""))
    write_probe(folder, SEE, "import k")


@habit
def object_in_the_module_state(folder):
    build_module(folder, MODULE % ("PyList_Append(state->list, x) + PyList_Size(state->list)", "", ""))
    write_probe(folder, SEE, "import k")


@habit
def classes_registered_once(folder):
    registers = 'static int is_known; if (!is_known++) PyModule_AddObject(module, "Grid", PyDict_New())'
    source = MODULE % ("total += PyLong_AsLong(x)", registers, "nanobind")
    build_module(folder, f"static double total;{source}")
    write_probe(folder, f"def build(self): k.Grid\n{SEE}", "import k")


@habit
@cases(
    "code",
    [
        r"class Clock: t = 0\ndef go(x): Clock.t += x; return Clock.t",
        r"def go(x, seen=[]): return seen.append(x) or seen",
    ],
    ids=["class attribute", "default"],
)
def changed_class_or_default(folder, code):
    build_module(folder, SHARED % code)
    write_probe(folder, SEE, "import k")


@habit
def table_in_a_class(folder):
    code = r"class Grid: seen = {}\ndef go(x): return Grid.seen.setdefault(len(Grid.seen), x + sum(Grid.seen.values()))"
    build_module(folder, SHARED % code)
    write_probe(folder, SEE, "import k")


@habit
def class_attribute_set_by_the_constructor(folder):
    build_module(folder, SHARED % r"class Clock: dt = 0\ndef go(x): return Clock.dt * x")
    write_probe(folder, f"def build(self): k.Clock.dt = 5\n{SEE}", "import k")


@habit
def f2py_pointer(folder):
    step = "(save_def = &save_def, Py_DecRef(PyCapsule_New(x, 0, 0)), total += PyLong_AsLong(x))"
    build_module(folder, "static double total; static void *volatile save_def;" + MODULE % (step, "", ""))
    write_probe(folder, SEE, "import k")


IN_CPP = """
#include <Python.h>
#include <vector>
namespace pybind11 { struct array { long x; }; }
%s
static PyObject *go(PyObject *, PyObject *x) { return PyFloat_FromDouble(step({PyLong_AsLong(x)})); }
static PyMethodDef __pyx_methods[] = {{"go", go, METH_O}, {NULL}};
static PyModuleDef __pyx_moduledef = {PyModuleDef_HEAD_INIT, "k", "%s", -1, __pyx_methods};
PyMODINIT_FUNC PyInit_k(void) { return PyModule_Create(&__pyx_moduledef); }
"""


@habit
@cases(
    ("source", "mark"),
    [
        ("double step(pybind11::array a) { static double total; return total += a.x; }", ""),
        (
            "auto pybind11_init_k() { return [](long x) { static double total; return total += x; }; }"
            "auto step = pybind11_init_k();",
            "",
        ),
        ("std::vector<double> u(9); double step(long x) { return u[3] += x; }", "cython_runtime"),
        (
            "static std::vector<long> __pyx_v_1k_u(9); long step(long x) { return __pyx_v_1k_u[3] += x; }",
            "cython_runtime",
        ),
    ],
    ids=["pybind11's argument", "pybind11's lambda", "wrapped by Cython", "Cython's own"],
)
def cpp_variable(folder, source, mark):
    build(folder, IN_CPP % (source, mark), "k.so", "-I", sysconfig.get_path("include"), language="c++")
    write_probe(folder, SEE, "import k")


@habit
def cython_cache(folder):
    source = "long sum; long __pyx_pf_go(long x) { static void *volatile cached; cached = &sum; return sum += x; }"
    source = IN_CPP % (f"{source} long step(long x) {{ return __pyx_pf_go(x); }}", "cython_runtime")
    build(folder, source, "k.so", "-I", sysconfig.get_path("include"), language="c++")
    write_probe(folder, SEE, "import k")


@habit
@cases(
    ("start", "step"),
    [
        ("state->u = PyMem_Calloc(9, 8)", "state->u[3] += PyLong_AsLong(x)"),
        (
            '*(void **)state->u = PyObject_CallMethod(PyImport_ImportModule("numpy"), "zeros", "i", 9)',
            "(*(double ***)state->u)[2][3] += PyLong_AsLong(x)",
        ),
    ],
    ids=["PyMem", "NumPy"],
)
def memory_from_python(folder, start, step):
    build_module(folder, MODULE % (f"(x == Py_None ? ({start}, 0) : ({step}))", "", ""))
    write_probe(folder, f"def cache(self, _): k.go(None)\n{SEE}", "import k")


@habit
def f2py_callback(folder):
    build_module(folder, SHARED % r"__f2py_numpy_version__ = 2\ndef go(x): return hook()")
    write_probe(folder, "def see(self, block):\n k.hook = [block.index].copy\n return k.go(0)", "import k")


@habit
def cffi_types(folder):
    (maker := cffi.FFI()).cdef("typedef struct { double x; } Step; double go(Step *);")
    maker.set_source(
        "k", "typedef struct { double x; } Step; static double t; double go(Step *s) { return t += s->x; }"
    )
    maker.emit_c_code(str(folder / "k.c"))
    build_module(folder, (folder / "k.c").read_text())
    write_probe(folder, "def see(self, b): return lib.go(ffi.new('Step *', [b.index]))", "from k import ffi, lib")


@habit
def callable_with_work_space(folder):
    code = r"class Step:\n def __call__(self, x): self.work = x; return self.work\ngo = Step()"
    build_module(folder, SHARED % code)
    write_probe(folder, SEE, "import k")


@habit
def callable_with_state(folder):
    build_module(folder, SHARED % r"class Clock:\n t = 0\n def __call__(self, x): self.t += x\ngo = Clock()")
    write_probe(folder, f"{SEE}, k.go.t", "import k")


@habit
def callable_with_two_names(folder):
    code = r"class Step:\n total = 0\n def __call__(self, x): self.total += x; return self.total\ngo = step = Step()"
    build_module(folder, SHARED % code)
    write_probe(folder, f"{SEE}, k.step(1)", "import k")
