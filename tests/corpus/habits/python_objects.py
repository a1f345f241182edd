"""Python's and NumPy's objects and settings."""

from tests.corpus.classes import objects
from tests.corpus.writing import borrow, build, cases, enter, habit


@habit
@cases("seed", range(24))
def drawn_graph(folder, seed):
    borrow(folder, "graphs.py:Graph", seed=seed)


@habit
@cases("name", [kind.__name__ for kind in objects.Base.__subclasses__()])
def kept(folder, name):
    borrow(folder, f"objects.py:{name}", folder=str(folder.parent))


SETTINGS = """
import decimal, numpy as np, ebbtide
np.seterr(over="raise")
decimal.getcontext().prec = 5
class Job(ebbtide.Job):
    blocks = 2
    def __init__(self, kind):
        self.homeless = type("Homeless", (), {"__module__": None})()  # as SymPy's undefined functions are
        np.set_printoptions(precision=3)
        np.random.set_bit_generator(getattr(np.random, kind)(1))
    def setup(self, block): decimal.getcontext().prec += block.index
    def step(self, block, state): block.emit([np.geterr(), str(np.random.rand(2)), str(decimal.Decimal(1) / 3)])
"""


@habit
@cases("kind", ["PCG64", "MT19937"])
def settings_of_the_import(folder, kind):
    (folder / "job.py").write_text(SETTINGS)
    enter(folder, "job.py:Job", kind=kind)


MEMO = """
import functools, ebbtide
@functools.lru_cache({options})
def table(*args, **named): return []
def tables(): return [table(), table(1), table((1, 2)), table(1, 2.0, a=3), table(a=None, b=4)]
class Job(ebbtide.Job):
    blocks = 2
    def __init__(self): self.tables = tables()
    def setup(self, block): return {{}}
    def step(self, block, state): block.emit([[one.append(at) for at, one in enumerate(tables())], repr(self.tables)])
"""


@habit
@cases("options", ["None", "8", "8, typed=True"])
def memos_filled_by_the_constructor(folder, options):
    (folder / "job.py").write_text(MEMO.format(options=options))
    enter(folder, "job.py:Job")


RECASTS = """
import numpy as np, ebbtide
LOCKED, NAMED = np.ones(9000), np.ones(9000, "f8, f8")
class Job(ebbtide.Job):
    blocks = 2
    def setup(self, block): return {}
    def step(self, block, state):
        if block.iteration == 1:
            LOCKED.flags.writeable, NAMED.dtype.names = False, ("x", "y")
        block.emit([LOCKED.flags.writeable, NAMED.dtype.names])
"""


@habit
def flags_and_names_of_an_array(folder):
    (folder / "job.py").write_text(RECASTS)
    enter(folder, "job.py:Job")


DRAWS = """
import os, ebbtide
class Draws(ebbtide.Job):
    blocks = 2
    def __init__(self):
        self.file = open(__file__)
        links = {int(name): os.path.realpath(f"/dev/fd/{name}") for name in os.listdir("/dev/fd")}
        self.number = max(number for number, link in links.items() if link == os.path.realpath(__file__))
    def setup(self, block): return {"number": self.number}
    def step(self, block, state): block.emit(self.number == state["number"])
"""


@habit
def number_of_a_descriptor(folder):
    (folder / "draws.py").write_text(DRAWS)
    enter(folder, "draws.py:Draws")


ASKS_AND_DRAWS = """
import os, random, ebbtide
class Reader:
    def __init__(self, source, rng): self.source, self.rng = source, rng
class Draws(ebbtide.Job):
    blocks = 2
    def __init__(self):
        self.file = open(__file__)
        self.reader = Reader(self.file.fileno(), random.Random())
        links = {int(name): os.path.realpath(f"/dev/fd/{name}") for name in os.listdir("/dev/fd")}
        last = max(one for one, link in links.items() if link == os.path.realpath(__file__))
        self.number = random.choice([%s])
    def setup(self, block): return {"first": self.number}
    def step(self, block, state): block.emit([self.number == state["first"], self.reader.source == self.file.fileno()])
"""


@habit
def drawn_number_and_descriptor(folder):
    (folder / "draws.py").write_text(ASKS_AND_DRAWS % "last")
    enter(folder, "draws.py:Draws")


@habit
def drawn_descriptor(folder):
    (folder / "draws.py").write_text(ASKS_AND_DRAWS % "self.file.fileno()")
    enter(folder, "draws.py:Draws")


VIEWS_STATICS = """
import ctypes, numpy as np, ebbtide
library = ctypes.CDLL(__file__.replace("views.py", "field.so"))
def view(): return np.ctypeslib.as_array((ctypes.c_double * 4).in_dll(library, "u"))
class Views(ebbtide.Job):
    blocks = 2
    def __init__(self): self.built = view()
    def setup(self, block):
        self.later = view()[1:]
        return {"u": view()}
    def step(self, block, state):
        self.later += block.index + 1
        library.add()
        block.emit([self.built.tolist(), state["u"].tolist()])
"""


@habit
def views_of_a_static_array(folder):
    (folder / "views.py").write_text(VIEWS_STATICS)
    source = "double u[4]; void add(void) { u[0] += u[1]; }"
    build(folder, source, "field.so")
    enter(folder, "views.py:Views")


@habit
def descriptor_in_the_state(folder):
    (folder / "draws.py").write_text(f"{DRAWS}\ndef descriptor_of(file): return file.fileno()")
    enter(folder, "draws.py:Draws")


@habit
def descriptor_only_in_the_state(folder):
    (folder / "draws.py").write_text(DRAWS.replace('"number": self.number', '"number": self.file.fileno()'))
    enter(folder, "draws.py:Draws")


@habit
def number_named_like_a_descriptor(folder):
    source = DRAWS.replace('"number": self.number', '"number": 7, "fd": 7').replace("self.number ==", "7 ==")
    (folder / "draws.py").write_text(f"{source}\ndef sync(file): os.fsync(fd := file.fileno())")
    enter(folder, "draws.py:Draws")
