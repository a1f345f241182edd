"""A library's object whose own way of being pickled makes its parts anew."""

import pytest

from tests.ranks import moves
from tests.ranks.test_library_objects import differences_with_library
from tests.ranks.test_library_objects import each_way as each_way
from tests.ranks.test_process_settings import installed as installed

TABLES = """
import weakref
class TwoWay:
    def __init__(self, pairs=(), other=None):
        self.pairs = dict(pairs)
        self._back = other and weakref.ref(other)
        self._inverse = None if other else TwoWay(((value, key) for key, value in pairs), self)
    inverse = property(lambda self: self._inverse or self._back())
    def put(self, key, value): self.pairs[key], self.inverse.pairs[value] = value, key
    def __reduce__(self): return TwoWay, (list(self.pairs.items()),)
class Unit:
    def __init__(self): self.names = []
    def __reduce__(self): return unit, ()
def unit(only=Unit()): return only
"""


@pytest.mark.parametrize("made", ["pair()", "ebbtide.once(pair)"])
def test_a_variable_stays_a_part_of_a_librarys_object(tmp_path, each_way, made):
    top, init = "def pair(): return (bag := small.Bag()), bag.items", f"self.bag, self.items = {made}"
    assert differences_with_library(tmp_path, "self.bag.items.append(0) or len(self.items)", init, top) == []


def test_a_table_keeps_its_inverse_and_a_librarys_only_instance_stays_that(installed):
    (installed / "tables.py").write_text(TABLES)
    body = """
        def start(self, block):
            self.table, self.unit = tables.TwoWay(), tables.unit()
            self.put, self.names = [self.table.inverse.put], self.unit.names
        def see(self, block):
            self.put[0](block.iteration, -block.iteration)
            return self.table.pairs, self.unit is tables.unit()
    """
    moves.write_probe(folder := installed.with_name("job"), body, "import tables")
    assert moves.moved(folder) == moves.plainly(folder)


# What the module makes, what the constructor does to it, and what a step emits.
CHANGED = {
    "plain": ("bag = small.Bag()", "bag.items.append(0)", "bag.items"),
    "dict": ("import sortedcontainers\ntable = sortedcontainers.SortedDict()", "table[len(table)] = 0", "list(table)"),
    "compiled": (
        "import xml.etree.ElementTree as xml\nleaf = (tree := xml.fromstring('<a><b/></a>'))[0]",
        "xml.SubElement(leaf, 'c')",
        "leaf.set('at', str(block.iteration)) or xml.tostring(tree)",
    ),
    "frame": (
        "import pandas\nframe = pandas.DataFrame({'x': [1.0], 'seen': [seen := []]})",
        "frame['x'] += 1",
        "seen.append(0) or frame.values.tolist()",
    ),
}


@pytest.mark.parametrize("kind", CHANGED)
def test_a_run_undoes_what_the_constructor_did_to_a_librarys_object_before_it_repeats_it(tmp_path, monkeypatch, kind):
    monkeypatch.setenv("LOCAL", "1")
    made, change, emitted = CHANGED[kind]
    init = f"self.lock = threading.Lock(); {change}"
    assert differences_with_library(tmp_path, f"repr({emitted})", init, f"import threading\n{made}") == []
