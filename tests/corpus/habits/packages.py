"""State in an installed package."""

import sysconfig

from tests.corpus.writing import build, cases, habit, installed, write_probe

COUNTER = "last = 0\ndef take(x):\n    global last\n    return (last := last + 1)"
STATES = {
    "counter": COUNTER,
    "last argument": "last = 0\ndef take(x):\n    global last\n    old, last = last, x\n    return old",
    "list": "issued = []\ndef take(x): return issued.append(x) or issued",
    "tally": "seen = {}\ndef take(x):\n    seen[x] = seen.get(x, 0) + 1\n    return seen",
    "array": "import numpy\nsums = numpy.zeros(2)\ndef take(x):\n    sums[x % 2] += 1\n    return sums",
    "iterator": "import itertools\nserial = itertools.count()\ndef take(x): return next(serial)",
    "private generator": "import random\n_dice = random.Random(1)\ndef take(x): return _dice.random()",
    "class": "class Desk:\n    n = 0\n    def __init__(self): type(self).n += 1\ndef take(x): return Desk().n",
    "store": "_kept = {}\ndef put(key, x): _kept[key] = x\ndef take(x): return _kept.get(0), put(0, x)",
    "switch": "on = 0\ndef start():\n    global on\n    on = 1\ndef take(x): return on, x == 1 and start()",
    "default": "def take(x, issued=[]): return issued.append(x) or issued",
    "function": "def take(x):\n    take.n += 1\n    return take.n\ntake.n = 0",
    "closure": "def desk(n=0):\n    def take(x):\n        nonlocal n\n        return (n := n + 1)\n    return take\n"
    "take = desk()",
    "callers": "import sys\nseen = []\ndef take(x): return seen.append(sys._getframe(1).f_code) or seen.count(seen[0])",
    "object": "class Desk:\n    n = 0\n    def visit(self): self.n += 1\n_desk = Desk()\n"
    "def take(x): return _desk.visit() or _desk.n",
}


def write(folder, top, see="office.take(block.index)"):
    write_probe(folder, f"def see(self, block): return {see}", top)


@habit
@cases("kind", STATES)
def state(folder, kind):
    (installed(folder) / "office.py").write_text(STATES[kind])
    write(folder, "import office")


@habit
def through_another_package(folder):
    (installed(folder) / "tickets.py").write_text(COUNTER)
    (installed(folder) / "office").mkdir()
    (installed(folder) / "office" / "__init__.py").write_text("from .counter import take")
    (installed(folder) / "office" / "counter.py").write_text("from tickets import take")
    write(folder, "import office")


@habit
def class_of_another_package(folder):
    (installed(folder) / "zones.py").write_text(f"class Zone: pass\n{COUNTER}")
    source = "from zones import Zone\ndef knows(zone): return isinstance(zone, Zone)"
    (installed(folder) / "tables.py").write_text(source)
    write(folder, "import zones, tables", "tables.knows(zones.Zone())")


@habit
def imported_by_a_thread(folder):
    wait = "import time\ntime.begun.set()\ntime.may_end.wait()"
    (installed(folder) / "office.py").write_text(f"{wait}\n{COUNTER}")
    top = """
        import threading
        from concurrent.futures import ThreadPoolExecutor
        for name in ("begun", "may_end"): vars(time).setdefault(name, threading.Event())
    """
    body = """
        def see(self, block):
            with ThreadPoolExecutor(1) as pool:
                name = pool.submit(lambda: __import__("office").__name__)
                time.begun.wait(), block.Barrier(), time.may_end.set()
                return name.result()
    """
    write_probe(folder, body, top)


@habit
def imported_by_a_step(folder):
    (folder / "office.py").write_text(STATES["list"])
    write_probe(folder, "def see(self, block):\n    import office\n    return office.take(block.index)")


IMPORTER = """
#include <Python.h>
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "kernel", NULL, -1};
PyMODINIT_FUNC PyInit_kernel(void) {
    PyObject *module = PyModule_Create(&definition);
    PyModule_AddObject(module, "used", PyImport_ImportModule("office"));
    return module;
}
"""


@habit
def imported_by_a_compiled_module(folder):
    (installed(folder) / "office.py").write_text(COUNTER)
    build(folder, IMPORTER, "kernel.so", f"-I{sysconfig.get_path('include')}")
    write(folder, "import office, kernel", "kernel.used is office")


@habit
def imported_by_a_computed_name(folder):
    (installed(folder) / "office.py").write_text(COUNTER)
    (installed(folder) / "tables.py").write_text("used = __import__('OFFICE'.lower())")
    write(folder, "import tables, office", "tables.used is office")
