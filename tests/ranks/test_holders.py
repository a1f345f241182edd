"""A block reaches its own data and functions through an object that `pickle` refuses."""

import sys

import pytest

from ebbtide.job.ranks.inventory import Inventory
from tests.ranks import moves
from tests.ranks.test_compiled import build
from tests.ranks.test_library_objects import differences_with_library
from tests.ranks.test_library_objects import each_way as each_way
from tests.ranks.test_process_settings import installed as installed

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


CLASSES = {
    "array": ("class Field(np.ndarray): draw = draw\nones = np.ones(2).view(Field)", "ones.draw()"),
    "float": ("class Time(float):\n __slots__ = ()\n draw = draw\nnow = Time(1)", "[now.draw(), type(now) is Time]"),
    "set": ("class Group(set): seen = []", "Cell.count(Group)"),
    "metaclass": ("class Drawn(type): __call__ = draw\nclass Die(metaclass=Drawn): pass", "Die()"),
    "registered": ("import numbers\nnumbers.Number.register(Cell)", "isinstance(Cell(), numbers.Number)"),
    "subclasses": ("class A(Cell): pass\nclass B(Cell): pass", "[c.__name__ for c in (B, *Cell.__subclasses__())]"),
    "memoryview": ("data = bytearray(1)\nview = memoryview(data)", "view.__setitem__(0, view[0] + 1) or data[0]"),
    "memo of draws": ("(noise := functools.cache(draw))(0)", "noise(block.iteration % 3)"),
    "memo of a partial": ("noise = functools.cache(functools.partial(draw))", "noise(block.iteration % 3)"),
}


@pytest.mark.parametrize("kind", CLASSES)
def test_a_run_gives_each_block_its_own_classes_and_memos(tmp_path, monkeypatch, kind):
    monkeypatch.setenv("LOCAL", "1")
    made, emitted = CLASSES[kind]
    assert differences_with_library(tmp_path, emitted, top=TOP + made) == []


@pytest.mark.parametrize("held", ["frame", "functools.partial(print, frame)"])
def test_compiled_code_may_keep_a_pointer_to_a_column_of_a_frame(tmp_path, held):
    build(tmp_path, "static double *kept; void keep(double *at) { kept = at; } int go(void) { return kept[3] += 1; }")
    body = f"""
        def build(self):
            frame = pandas.DataFrame({{"x": np.arange(200.0), "n": 0}})
            library.keep(ctypes.c_void_p(frame["x"].to_numpy().ctypes.data))
            self.held = {held}
        def see(self, block): return library.go()
    """
    moves.write_probe(tmp_path, body, "import functools, pandas\nlibrary = ctypes.CDLL('./libk.so')")
    assert moves.moved(tmp_path) == moves.plainly(tmp_path)


def test_a_job_that_starts_from_another_does_not_part_a_librarys_object_from_itself(installed):
    (installed / "errors.py").write_text("class Source:\n    def __reduce__(self): return Source, ()")
    body = """
        def build(self): self.source, self.weights = errors.Source(), {}
        def see(self, block):
            self.weights[self.source] = self.weights.get(self.source, 0) + 1
            return list(self.weights.values()), vars(self).setdefault("pair", [(self.source,)])[0][0] is self.source
    """
    moves.write_probe(folder := installed.with_name("job"), body, "import errors")
    assert moves.moved(folder, inherits="changed") == moves.plainly(folder)


def test_nor_one_in_an_array_if_its_class_is_hashed_by_identity(installed):
    source = "class Source:\n    def __reduce__(self): return Source, ()\n    def __hash__(self): return id(self)"
    (installed / "errors.py").write_text(source)
    body = """
        def build(self): self.array = np.array([errors.Source()])
        def start(self, block): self.kept = self.array.copy()
        def see(self, block): return self.kept[0] is self.array[0]
    """
    moves.write_probe(folder := installed.with_name("job"), body, "import errors")
    assert moves.moved(folder, inherits="changed") == moves.plainly(folder)


NOISE = """
class Noise:
    def __init__(self): self.rng, self.bound = np.random.default_rng(1), functools.cache(self.draw)
    def draw(self, key): return self.rng.random()
    method = functools.cache(draw)
"""


@pytest.mark.parametrize("memo", ["method", "bound"])
def test_a_run_keeps_the_draws_that_the_constructor_has_memoised(tmp_path, monkeypatch, memo):
    monkeypatch.setenv("LOCAL", "1")
    init = f"self.noise = Noise(); self.noise.{memo}(0)"
    assert differences_with_library(tmp_path, f"self.noise.{memo}(block.iteration % 3)", init, TOP + NOISE) == []


MODELS = """
import itertools, pydantic
class Place(pydantic.BaseModel):
    x: float = pydantic.Field(default_factory=lambda: rng.normal())
class Agent(pydantic.BaseModel, defer_build=True):
    place: Place
    number: int = pydantic.Field(default_factory=itertools.count().__next__)
    _luck: float = pydantic.PrivateAttr(default_factory=np.random.default_rng(2).random)
"""


def test_the_factories_of_a_pydantic_model_are_the_blocks_own(tmp_path, each_way):
    assert differences_with_library(tmp_path, "repr([one := Agent(place={}), one._luck])", top=MODELS) == []


def test_a_factory_keeps_the_path_under_which_earlier_releases_saved_it():
    import pydantic

    class Model(pydantic.BaseModel):
        x: float = pydantic.Field(default_factory=lambda: 0.0)

    factory = Model.model_fields["x"].default_factory
    (built := Inventory({__name__: sys.modules[__name__]}, "", "")).add([("Model", Model), ("deep", [[[factory]]])])
    assert built.items[id(factory)].path == "deep[0][0][0]"
