"""Data and functions that a block reaches through an object which `pickle` refuses."""

from tests.corpus.habits.library_objects import write_with_library
from tests.corpus.writing import build, cases, habit, installed, write_probe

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


@habit
@cases("kind", HOLDERS)
def holder(folder, kind):
    made, emitted = HOLDERS[kind]
    write_with_library(folder, emitted, top=TOP + made)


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


@habit
@cases("kind", CLASSES)
def classes_and_memos(folder, kind):
    made, emitted = CLASSES[kind]
    write_with_library(folder, emitted, top=TOP + made)


@habit
@cases("held", ["frame", "functools.partial(print, frame)"])
def pointer_to_a_column(folder, held):
    build(folder, "static double *kept; void keep(double *at) { kept = at; } int go(void) { return kept[3] += 1; }")
    body = f"""
        def build(self):
            frame = pandas.DataFrame({{"x": np.arange(200.0), "n": 0}})
            library.keep(ctypes.c_void_p(frame["x"].to_numpy().ctypes.data))
            self.held = {held}
        def see(self, block): return library.go()
    """
    write_probe(folder, body, "import functools, pandas\nlibrary = ctypes.CDLL('./libk.so')")


@habit
def library_object_as_a_key(folder):
    (installed(folder) / "errors.py").write_text("class Source:\n    def __reduce__(self): return Source, ()")
    body = """
        def build(self): self.source, self.weights = errors.Source(), {}
        def see(self, block):
            self.weights[self.source] = self.weights.get(self.source, 0) + 1
            return list(self.weights.values()), vars(self).setdefault("pair", [(self.source,)])[0][0] is self.source
    """
    write_probe(folder, body, "import errors")


@habit
def library_object_in_an_array(folder):
    source = "class Source:\n    def __reduce__(self): return Source, ()\n    def __hash__(self): return id(self)"
    (installed(folder) / "errors.py").write_text(source)
    body = """
        def build(self): self.array = np.array([errors.Source()])
        def start(self, block): self.kept = self.array.copy()
        def see(self, block): return self.kept[0] is self.array[0]
    """
    write_probe(folder, body, "import errors")


NOISE = """
class Noise:
    def __init__(self): self.rng, self.bound = np.random.default_rng(1), functools.cache(self.draw)
    def draw(self, key): return self.rng.random()
    method = functools.cache(draw)
"""


@habit
@cases("memo", ["method", "bound"])
def memoised_draws(folder, memo):
    init = f"self.noise = Noise(); self.noise.{memo}(0)"
    write_with_library(folder, f"self.noise.{memo}(block.iteration % 3)", init, TOP + NOISE)


MODELS = """
import itertools, pydantic
class Place(pydantic.BaseModel):
    x: float = pydantic.Field(default_factory=lambda: rng.normal())
class Agent(pydantic.BaseModel, defer_build=True):
    place: Place
    number: int = pydantic.Field(default_factory=itertools.count().__next__)
    _luck: float = pydantic.PrivateAttr(default_factory=np.random.default_rng(2).random)
"""


@habit
def pydantic_factories(folder):
    write_with_library(folder, "repr([one := Agent(place={}), one._luck])", top=MODELS)
