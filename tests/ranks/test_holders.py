"""A block reaches its own data and functions through an object that `pickle` refuses."""

import pytest

from tests.ranks.test_library_objects import differences_with_library
from tests.ranks.test_library_objects import each_way as each_way

TOP = """
import functools, types, weakref
def draw(_=None): return rng.normal()
class Cell:
    def __init__(self): self.seen = []
    def count(self): return self.seen.append(0) or len(self.seen)
cells, table = [Cell(), Cell(), Cell()], {}
"""
# What the module makes, and what a step emits.
HOLDERS = {
    "singledispatch": ("(pick := functools.singledispatch(id)).register(int, draw)", "pick(1)"),
    "singledispatchmethod": ("Cell.pick = functools.singledispatchmethod(lambda _, x: draw())", "Cell().pick(1)"),
    "subclass of property": ("class lazy(property): pass\nCell.drawn = lazy(draw)", "Cell().drawn"),
    "frompyfunc": ("each = np.frompyfunc(draw, 1, 1)", "each(1)"),
    "wrapt": ("import wrapt\nwrapped = wrapt.decorator(lambda call, *_: call())(draw)", "wrapped()"),
    "proxy": ("shown = types.MappingProxyType(table)", "table.setdefault(block.iteration) or len(shown)"),
    "view": ("keys = table.keys()", "table.setdefault(block.iteration) or len(keys)"),
    "weak reference": ("first = weakref.ref(cells[0])", "[first().count(), cells[0].count()]"),
    "one to what no code names": ("first = weakref.ref(cells[0])", "first().count()"),
    "weak dict": (
        "known = weakref.WeakValueDictionary(enumerate(cells))",
        "[known[0].count(), cells[0].count(), len(cells) > 1 and not cells.pop(), len(known)]",
    ),
}


@pytest.mark.parametrize("kind", HOLDERS)
def test_a_holder_leads_to_the_blocks_own(tmp_path, each_way, kind):
    made, emitted = HOLDERS[kind]
    assert differences_with_library(tmp_path, emitted, top=TOP + made) == []
