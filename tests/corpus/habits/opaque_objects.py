"""An installed library's compiled object, which `pickle` refuses."""

import sysconfig

from tests.corpus.writing import build, cases, habit, installed, write_probe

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


def write(folder, added, source=PLAN):
    build(installed(folder), source, "plans.so", "-I", sysconfig.get_path("include"))
    body = f"def build(self): self.plan = ebbtide.once(plans.Plan)\ndef see(self, _): return self.plan.add({added})"
    write_probe(folder, body, "import plans")


@habit
@cases("added", [0, 1])
def from_once(folder, added):
    write(folder, added)
