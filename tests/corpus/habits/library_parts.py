"""A library's object whose own way of being pickled would make its parts anew."""

from tests.corpus.habits.library_objects import write_with_library
from tests.corpus.writing import cases, habit, installed, write_probe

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


@habit
@cases("made", ["pair()", "ebbtide.once(pair)"])
def variable_that_is_a_part(folder, made):
    top, init = "def pair(): return (bag := small.Bag()), bag.items", f"self.bag, self.items = {made}"
    write_with_library(folder, "self.bag.items.append(0) or len(self.items)", init, top)


@habit
def table_with_an_inverse(folder):
    (installed(folder) / "tables.py").write_text(TABLES)
    body = """
        def start(self, block):
            self.table, self.unit = tables.TwoWay(), tables.unit()
            self.put, self.names = [self.table.inverse.put], self.unit.names
        def see(self, block):
            self.put[0](block.iteration, -block.iteration)
            return self.table.pairs, self.unit is tables.unit()
    """
    write_probe(folder, body, "import tables")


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


@habit
@cases("kind", CHANGED)
def changed_by_the_constructor(folder, kind):
    made, change, emitted = CHANGED[kind]
    init = f"self.lock = threading.Lock(); {change}"
    write_with_library(folder, f"repr({emitted})", init, f"import threading\n{made}")
