"""A compiled module's state is each block's own, and a change to what the blocks share stops the job."""

import sysconfig

import cffi
import pytest

from tests.ranks import moves
from tests.ranks.test_compiled import assert_right, build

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


@pytest.mark.parametrize("step", ["state->total += PyLong_AsLong(x)", "state->u[3] += PyLong_AsLong(x)"])
def test_a_modules_state_is_each_blocks_own_and_moves(tmp_path, step):
    build_module(tmp_path, MODULE % (step, "", ""))
    moves.write_probe(tmp_path, SEE, "import k")
    assert_right(tmp_path)


def test_a_changed_object_in_a_modules_state_does_not_start_again_unnoticed(tmp_path):
    build_module(tmp_path, MODULE % ("PyList_Append(state->list, x) + PyList_Size(state->list)", "", ""))
    moves.write_probe(tmp_path, SEE, "import k")
    assert (outcome := moves.moved(tmp_path)).startswith("lost: ") and "the state of the module k" in outcome


def test_a_module_that_registers_its_classes_once_has_them_in_every_block(tmp_path):
    """So does one of nanobind's."""
    registers = 'static int is_known; if (!is_known++) PyModule_AddObject(module, "Grid", PyDict_New())'
    source = MODULE % ("total += PyLong_AsLong(x)", registers, "nanobind")
    build_module(tmp_path, f"static double total;{source}")
    moves.write_probe(tmp_path, f"def build(self): k.Grid\n{SEE}", "import k")
    assert_right(tmp_path)


@pytest.mark.parametrize(
    ("code", "named"),
    [
        (r"class Clock: t = 0\ndef go(x): Clock.t += x", "Clock.t"),
        (r"def go(x, seen=[]): seen.append(x)", "go"),
    ],
    ids=["class attribute", "default"],
)
def test_a_change_within_a_shared_modules_class_or_function_stops_the_job(tmp_path, code, named):
    build_module(tmp_path, SHARED % code)
    moves.write_probe(tmp_path, SEE, "import k")
    assert (outcome := moves.moved(tmp_path)).startswith("failed: ") and f"the global {named} of" in outcome


def test_a_table_that_starts_empty_in_a_shared_modules_class_is_each_blocks_own_and_moves(tmp_path):
    code = r"class Grid: seen = {}\ndef go(x): return Grid.seen.setdefault(len(Grid.seen), x + sum(Grid.seen.values()))"
    build_module(tmp_path, SHARED % code)
    moves.write_probe(tmp_path, SEE, "import k")
    assert_right(tmp_path)


def test_every_build_may_set_a_shared_modules_class_attribute_alike(tmp_path):
    build_module(tmp_path, SHARED % r"class Clock: dt = 0\ndef go(x): return Clock.dt * x")
    moves.write_probe(tmp_path, f"def build(self): k.Clock.dt = 5\n{SEE}", "import k")
    assert_right(tmp_path)


def test_the_pointer_that_f2py_sets_to_read_an_allocatable_array_does_not_lose_the_block(tmp_path):
    step = "(save_def = &save_def, Py_DecRef(PyCapsule_New(x, 0, 0)), total += PyLong_AsLong(x))"
    build_module(tmp_path, "static double total; static void *volatile save_def;" + MODULE % (step, "", ""))
    moves.write_probe(tmp_path, SEE, "import k")
    assert_right(tmp_path)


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


@pytest.mark.parametrize(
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
def test_a_cpp_variable_is_not_taken_for_a_generators_bookkeeping(tmp_path, source, mark):
    build(tmp_path, IN_CPP % (source, mark), "k.so", "-I", sysconfig.get_path("include"), language="c++")
    moves.write_probe(tmp_path, SEE, "import k")
    assert_right(tmp_path)


def test_a_cache_of_cythons_under_a_cpp_name_is_no_loss(tmp_path):
    source = "long sum; long __pyx_pf_go(long x) { static void *volatile cached; cached = &sum; return sum += x; }"
    source = IN_CPP % (f"{source} long step(long x) {{ return __pyx_pf_go(x); }}", "cython_runtime")
    build(tmp_path, source, "k.so", "-I", sysconfig.get_path("include"), language="c++")
    moves.write_probe(tmp_path, SEE, "import k")
    assert_right(tmp_path)


@pytest.mark.parametrize(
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
def test_memory_that_a_module_has_from_python_moves(tmp_path, start, step):
    build_module(tmp_path, MODULE % (f"(x == Py_None ? ({start}, 0) : ({step}))", "", ""))
    moves.write_probe(tmp_path, f"def cache(self, _): k.go(None)\n{SEE}", "import k")
    assert_right(tmp_path)


def test_each_block_sets_its_own_callback_on_a_module_that_keeps_its_first_object_as_f2pys_do(tmp_path):
    build_module(tmp_path, SHARED % r"__f2py_numpy_version__ = 2\ndef go(x): return hook()")
    moves.write_probe(tmp_path, "def see(self, block):\n k.hook = [block.index].copy\n return k.go(0)", "import k")
    assert_right(tmp_path)


def test_a_module_that_cffi_has_made_may_be_asked_for_new_types(tmp_path):
    (maker := cffi.FFI()).cdef("typedef struct { double x; } Step; double go(Step *);")
    maker.set_source(
        "k", "typedef struct { double x; } Step; static double t; double go(Step *s) { return t += s->x; }"
    )
    maker.emit_c_code(str(tmp_path / "k.c"))
    build_module(tmp_path, (tmp_path / "k.c").read_text())
    moves.write_probe(
        tmp_path, "def see(self, b): return lib.go(ffi.new('Step *', [b.index]))", "from k import ffi, lib"
    )
    assert_right(tmp_path)


def test_a_callable_global_of_a_compiled_module_may_keep_work_space(tmp_path):
    code = r"class Step:\n def __call__(self, x): self.work = x; return self.work\ngo = Step()"
    build_module(tmp_path, SHARED % code)
    moves.write_probe(tmp_path, SEE, "import k")
    assert moves.moved(tmp_path) == moves.plainly(tmp_path)


def test_it_may_keep_state_too(tmp_path):
    build_module(tmp_path, SHARED % r"class Clock:\n t = 0\n def __call__(self, x): self.t += x\ngo = Clock()")
    moves.write_probe(tmp_path, f"{SEE}, k.go.t", "import k")
    assert_right(tmp_path)


def test_a_callable_global_with_two_names_is_one_object_of_each_blocks_own(tmp_path):
    code = r"class Step:\n total = 0\n def __call__(self, x): self.total += x; return self.total\ngo = step = Step()"
    build_module(tmp_path, SHARED % code)
    moves.write_probe(tmp_path, f"{SEE}, k.step(1)", "import k")
    assert_right(tmp_path)
