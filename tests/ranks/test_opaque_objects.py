"""A small object from `once` that `pickle` refuses costs a job its elasticity only if it changes."""

import sysconfig

import pytest

from tests.ranks import moves
from tests.ranks.test_compiled import build

PLAN = """
#include <Python.h>
typedef struct { PyObject_HEAD double **rows; } Plan;
static int start(Plan *self) { *(self->rows = calloc(1, 8)) = calloc(9, 8); return 0; }
static PyObject *add(Plan *self, PyObject *x) { return PyFloat_FromDouble(**self->rows += PyLong_AsLong(x)); }
static PyMethodDef methods[] = {{"add", (PyCFunction)add, METH_O}, {NULL}};
static PyType_Slot slots[] = {{Py_tp_init, start}, {Py_tp_methods, methods}, {0}};
static PyType_Spec spec = {"plans.Plan", sizeof(Plan), 0, 0, slots};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "plans", NULL, -1};
PyMODINIT_FUNC PyInit_plans(void) {
    PyObject *module = PyModule_Create(&definition);
    return PyModule_AddObject(module, "Plan", PyType_FromSpec(&spec)) ? NULL : module;
}
"""


def write(tmp_path, monkeypatch, added):
    build(tmp_path, PLAN, "site-packages/plans.so", "-I", sysconfig.get_path("include"))
    monkeypatch.setenv("PYTHONPATH", str(tmp_path / "site-packages"), prepend=":")
    (folder := tmp_path / "job").mkdir()
    body = f"def build(self): self.plan = ebbtide.once(plans.Plan)\ndef see(self, _): return self.plan.add({added})"
    moves.write_probe(folder, body, "import plans")
    return folder


@pytest.mark.parametrize("added", [0, 1])
def test_it_is_lost_only_if_its_memory_has_changed(tmp_path, monkeypatch, added):
    folder = write(tmp_path, monkeypatch, added)
    outcome = moves.moved(folder)
    assert outcome.startswith("lost: ") if added else outcome == moves.plainly(folder)
