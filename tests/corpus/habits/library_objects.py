"""A library's objects for which `pickle` would make a new one, or would save only a name."""

from tests.corpus.writing import cases, enter, habit, installed, write_probe

LIBRARY = """
import functools
MISSING = object()
class cached:
    def __init__(self, function):
        functools.update_wrapper(self, function)
        self.seen = {}
    def __call__(self, key):
        return self.seen[key] if key in self.seen else self.seen.setdefault(key, self.__wrapped__(key))
    def __reduce__(self): return self.__qualname__
class typed(cached):
    def __call__(self, *args, **named):
        key = *args, *[MISSING][: len(named)], *named.items(), *map(type, (*named.values(), *args))
        return self.seen[key] if key in self.seen else self.seen.setdefault(key, self.__wrapped__(*args, **named))
class method:
    def __init__(self, function): functools.update_wrapper(self, function)
    def __set_name__(self, owner, name): self.owner = owner
    def __get__(self, obj, _): return vars(obj).setdefault(self.__name__, bound(self, obj)) if obj else self
    def __reduce__(self): return getattr, (self.owner, self.__name__)
class bound(cached):
    def __init__(self, method, obj):
        super().__init__(method.__wrapped__.__get__(obj))
        self.method, self.obj = method, obj
    def __reduce__(self): return self.method.__get__, (self.obj, None)
class overloaded(dict):
    def __new__(cls, function): return functools.update_wrapper(dict.__new__(cls), function)
    def __init__(self, function): self[int] = function
def checked(function): return lambda: function()
class Bag:
    def __init__(self, *items): self.items = list(items)
    def __reduce__(self): return Bag, tuple(self.items)
class Link:
    __slots__ = ('keys', 'next')
    def __init__(self, keys): self.keys = keys
    def __reduce__(self): return Link, (self.keys,)
class Ring:
    def __init__(self): self.__setstate__({"root": Link([])})
    def __setstate__(self, state):
        self.root = state["root"].next = state["root"]
"""
JOB = """
import sys
import ebbtide, numpy as np, small
rng = np.random.default_rng(1)
@small.cached
def field(key): return rng.normal()
{top}
class Job(ebbtide.Job):
    blocks = 2
    def __init__(self): {init}
    def setup(self, block): return {{}}
    def step(self, block, state):
        block.emit({emitted})
        return block.iteration == 5
"""


def write_with_library(folder, emitted, init="pass", top=""):
    (installed(folder) / "small.py").write_text(LIBRARY)
    (folder / "job.py").write_text(JOB.format(init=init, emitted=emitted, top=top))
    enter(folder, "job.py:Job")


@habit
@cases("init", ["pass", "self.mark = small.MISSING"])
def marker(folder, init):
    emitted = "vars(self).setdefault('mark', small.MISSING) is small.MISSING"
    write_with_library(folder, emitted, init)


@habit
def wrapper(folder):
    write_with_library(folder, "field(block.iteration % 3)")


@habit
def link(folder):
    emitted = "self.ring.root.next.keys.append(1)"
    write_with_library(folder, emitted, "self.ring = small.Ring()")


@habit
def print_as_a_partial(folder):
    init = "import builtins, functools; builtins.print = functools.partial(print, flush=True)"
    write_with_library(folder, "print(end='') or print.keywords", init)


@habit
def wrapper_with_keys_by_block(folder):
    write_with_library(folder, "field(block.iteration % 3 + block.index)")


@habit
@cases("made", ["small.Ring()", "ebbtide.once(small.Ring)"])
def ring(folder, made):
    write_with_library(folder, "self.ring.root.next.keys", f"self.ring = {made}")


@habit
def wrapper_of_a_method(folder):
    top = "class Model:\n    @small.method\n    def at(self, key): return rng.normal()"
    init = "self.model = Model(); self.model.at(0)"
    write_with_library(folder, "self.model.at(block.iteration % 3)", init, top)


@habit
def wrapper_under_once(folder):
    top = "INDEX = []\n@small.cached\ndef mine(key): return INDEX[0]"
    write_with_library(folder, "INDEX.append(block.index) or ebbtide.once(mine, 0)", top=top)


@habit
def mesh_from_a_wrapper(folder):
    top, init = "@small.cached\ndef mesh(n): return np.ones(n)", "self.mesh = ebbtide.once(mesh, 9)"
    write_with_library(folder, "self.mesh.sum()", init, top)


FACTORS = """
import scipy.sparse.linalg
SHIFT = [1]
@small.cached
def solver(step): return scipy.sparse.linalg.factorized(scipy.sparse.csc_array(np.eye(3) * (step + len(SHIFT))))
"""


@habit
def memoised_factors(folder):
    write_with_library(folder, "solver(block.iteration % 3)(np.ones(3)).sum()", top=FACTORS)


@habit
def key_with_keywords_and_types(folder):
    top = FACTORS.replace("cached", "typed")
    write_with_library(folder, "solver(0)(solver(step=1.5)(np.ones(3))).sum()", top=top)


@habit
def key_that_ends_in_a_type(folder):
    top = FACTORS.replace("solver(step)", "solver(step, kind)")
    init = "self.fill = lambda *key: solver.seen.setdefault(key, solver.__wrapped__(*key))"
    write_with_library(folder, "self.fill(0.5, float)(np.ones(3)).sum()", init, top)


@habit
def factors_of_what_has_changed(folder):
    write_with_library(folder, "[solver(0)(np.ones(3)).sum(), SHIFT.append(1)]", top=FACTORS)


@habit
@cases(
    ("top", "made"),
    [
        ("import pandas", "list(pandas.DataFrame({'a': [1, 2], 'b c': [3, 4]}).itertuples())"),
        ("import collections", "list(map(collections.namedtuple('Row', 'a b', defaults=[7], module='os'), (1, 2)))"),
    ],
    ids=["itertuples", "namedtuple"],
)
def rows_with_no_class(folder, top, made):
    emitted = f"repr([rows := vars(self).setdefault('rows', {made}), type(rows[0]) is type(rows[1]), "
    write_with_library(folder, emitted + "rows[0]._field_defaults])", top=top)


@habit
def attrs_fields(folder):
    top, init = "import attrs\n@attrs.define\nclass Cell:\n    size: int", "self.fields = attrs.fields(Cell)"
    emitted = "[self.fields.size.name, self.fields == attrs.fields(Cell)]"
    write_with_library(folder, emitted, init, top)


LEVELS = """
import scipy.sparse.linalg
class Level:
    __slots__ = ("coarser", "factors")
    def __init__(self, coarser): self.coarser, self.factors = coarser, None
    def __reduce__(self): return Level, (self.coarser,)
    def solve(self):
        self.factors = self.factors or scipy.sparse.linalg.splu(scipy.sparse.csc_array(np.eye(2)))
        return self.factors.solve(np.ones(2)).sum()
"""


@habit
def slot_with_factors(folder):
    emitted = "vars(self).setdefault('finest', Level(Level(None))).solve()"
    write_with_library(folder, emitted, top=LEVELS)


CHAIN = """
def chain():
    links = [small.Link([(x for x in ()) if number == 7 else None]) for number in range(600)]
    for number, link in enumerate(links):
        link.next = links[number - 1]
    return links
"""


@habit
def long_chain(folder):
    emitted = "all(link.next for link in vars(self).setdefault('links', chain()))"
    write_with_library(folder, emitted, top=CHAIN)


@habit
@cases(("top", "function"), [("from mpmath import sin", "sin"), ("import mpmath", "mpmath.sin")])
def closure_of_a_library(folder, top, function):
    emitted = f"[str(vars(self).setdefault('f', {function})(1)), self.f is sys.modules['mpmath'].sin]"
    write_with_library(folder, emitted, top=top)


@habit
def wrapper_that_is_a_dict(folder):
    write_with_library(folder, "draw[int]()", top="@small.overloaded\ndef draw(): return rng.normal()")


@habit
def wrapper_put_on_its_library(folder):
    top = "small.hook = draw = small.checked(lambda: rng.normal())"
    write_with_library(folder, "draw()", top=top)


@habit
def mpmath_contexts(folder):
    body = """
        def build(self): mp.dps, self.lock, self.own = mp.dps + 9, threading.Lock(), mp.clone()
        def start(self, block): self.root, self.pi = mpmath.findroot, mpmath.pi
        def see(self, block):
            mp.dps += block.index
            self.own.dps += 2 * block.index
            return str(self.root(mpmath.sin, 3) * self.pi), str(self.own.sqrt(2) * self.own.pi), mp is mpmath.mp
    """
    write_probe(folder, body, "import mpmath, threading\nfrom mpmath import mp")


@habit
def mpmath_context_from_a_hook(folder):
    emitted = "vars(self).setdefault('mp', mpmath.mp) is mpmath.mp"
    write_with_library(folder, emitted, top="import mpmath")


@habit
def system_generator(folder):
    init = "self.dice = random.SystemRandom()"
    write_with_library(folder, "self.dice.random() < 1", init, "import random")
