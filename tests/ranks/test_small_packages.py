"""Each block has its own state in a small installed package, and that moves."""

import pickle
import sysconfig

import pytest

from ebbtide.job.loading.small_packages import MOST_SOURCE_BYTES, is_blocks_file
from tests.ranks import moves
from tests.ranks.test_compiled import build
from tests.ranks.test_process_settings import installed as installed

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


def assert_right(installed, top, see="office.take(block.index)"):
    moves.write_probe(folder := installed.with_name("job"), f"def see(self, block): return {see}", top)
    assert [moves.moved(folder), *moves.by_run(folder)] == [moves.plainly(folder)] * 3


@pytest.mark.parametrize("kind", STATES)
def test_each_block_has_its_own_state_in_a_small_package(installed, kind):
    (installed / "office.py").write_text(STATES[kind])
    assert_right(installed, "import office")


def test_so_it_has_through_another_small_package(installed):
    (installed / "tickets.py").write_text(COUNTER)
    (installed / "office").mkdir()
    (installed / "office" / "__init__.py").write_text("from .counter import take")
    (installed / "office" / "counter.py").write_text("from tickets import take")
    assert_right(installed, "import office")


@pytest.mark.parametrize("about", [b"Requires-Dist: zones>=1; extra == 'all'", b"Author: Ren\xe9", b"", None])
def test_blocks_share_a_small_package_that_a_large_one_uses(installed, about):
    (installed / "zones.py").write_text(f"class Zone: pass\n{COUNTER}")
    large = f"from zones import Zone\ndef knows(zone): return isinstance(zone, Zone)\n#{'.' * MOST_SOURCE_BYTES}"
    (installed / "tables.py").write_text(large)
    if about is not None:
        (described := installed / "tables-1.dist-info").mkdir()
        (described / "METADATA").write_bytes(b"Name: Tables\n" + about)
        (described / "RECORD").write_text("tables.py,,")
    assert_right(installed, "import zones, tables", "tables.knows(zones.Zone())")


@pytest.mark.parametrize(
    "source",
    [
        "_memo = {}\ndef square(x):\n    if x not in _memo: _memo[x] = x * x\n    return _memo[x]",
        "_table = None\ndef table():\n    global _table\n    if not _table: _table = list(range(9))\n    return _table",
        "class Sum:\n    def add(self, x): self.total += x",
        f"import atexit\n{COUNTER}",
        f"class Key:\n    def __reduce__(self): return Key, ()\n{COUNTER}",
        "_known = [1]\ndef power(n):\n    while len(_known) <= n: _known.append(2 * _known[-1])\n    return _known[n]",
        f"def field():\n    class Number: pass\n{COUNTER}",
        f"import logging\nlogging.Logger.trace = print\n{COUNTER}",
    ],
    ids=["memo", "table", "objects only", "reaches outside", "saves itself", "grows", "makes classes", "patches"],
)
def test_blocks_share_a_package_that_has_no_state_or_cannot_be_imported_twice(installed, source):
    (file := installed / "office.py").write_text(source)
    assert not is_blocks_file(str(file))


def test_a_thread_may_be_importing_a_small_package_while_other_blocks_run(installed):
    wait = "import time\ntime.begun.set()\ntime.may_end.wait()"
    (installed / "office.py").write_text(f"{wait}\n{COUNTER}")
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
    moves.write_probe(folder := installed.with_name("job"), body, top)
    assert moves.moved(folder) == moves.plainly(folder)


def test_a_job_takes_from_another_the_variables_of_a_module_that_a_step_has_imported(tmp_path):
    (tmp_path / "office.py").write_text(STATES["list"])
    moves.write_probe(tmp_path, "def see(self, block):\n    import office\n    return office.take(block.index)")
    assert moves.moved(tmp_path, inherits="changed") == moves.plainly(tmp_path)


def test_a_checkpoint_from_when_blocks_shared_the_package_finds_what_they_took_from_it(installed, tmp_path):
    source = f"import numpy\nTABLE, UNITS = numpy.ones(9000), [1]\n{COUNTER}"
    body = """
        def build(self): self.table, self.units = office.TABLE, office.UNITS
        def see(self, block): return self.table is office.TABLE, self.units is office.UNITS
    """
    moves.write_probe(folder := installed.with_name("job"), body, "import office")
    (installed / "office.py").write_text(f"import atexit\n{source}")
    moves._call(folder, "moved", file := tmp_path / "saved", 0, "")
    in_format_2 = {index: (seen, b"\2" + data[1:]) for index, (seen, data) in pickle.loads(file.read_bytes()).items()}
    file.write_bytes(pickle.dumps(in_format_2))
    (installed / "office.py").write_text(source)
    assert moves._call(folder, "moved", file, 1, "") == [["(True, True)"] * 2 * moves.STEPS_IN_A_PROCESS] * moves.BLOCKS


IMPORTER = """
#include <Python.h>
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "kernel", NULL, -1};
PyMODINIT_FUNC PyInit_kernel(void) {
    PyObject *module = PyModule_Create(&definition);
    PyModule_AddObject(module, "used", PyImport_ImportModule("office"));
    return module;
}
"""


def test_blocks_share_a_small_package_that_the_jobs_compiled_module_imports(installed):
    (installed / "office.py").write_text(COUNTER)
    build(installed.with_name("job"), IMPORTER, "kernel.so", f"-I{sysconfig.get_path('include')}")
    assert_right(installed, "import office, kernel", "kernel.used is office")


def test_an_import_that_no_search_finds_is_never_left_with_one_blocks_package(installed):
    (installed / "office.py").write_text(COUNTER)
    (installed / "tables.py").write_text("used = __import__('OFFICE'.lower())")
    assert_right(installed, "import tables, office", see := "tables.used is office")
    moves.write_probe(folder := installed.with_name("job"), f"def see(self, _): return {see}", "import office, tables")
    assert moves.by_run(folder) == [moves.plainly(folder)] * 2
    assert "Import tables first" in moves.moved(folder)
