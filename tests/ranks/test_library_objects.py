"""A library's objects for which `pickle` would make a new one, or would save only a name."""

import pytest

from tests.ranks import moves
from tests.ranks.test_generated import differences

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
sys.path.insert(0, {folder!r})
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


def differences_with_library(tmp_path, emitted, init="pass", top=""):
    (folder := tmp_path / "site-packages").mkdir()
    (folder / "small.py").write_text(LIBRARY)
    (job := tmp_path / "job").mkdir()
    (job / "job.py").write_text(JOB.format(folder=str(folder), init=init, emitted=emitted, top=top))
    return differences(tmp_path, f"{job}/job.py:Job", {})


@pytest.mark.parametrize("local", [False, True], ids=["moved", "run"])
@pytest.mark.parametrize("init", ["pass", "self.mark = small.MISSING"])
def test_a_librarys_marker_is_still_itself(tmp_path, monkeypatch, init, local):
    if local:
        monkeypatch.setenv("LOCAL", "1")
    emitted = "vars(self).setdefault('mark', small.MISSING) is small.MISSING"
    assert differences_with_library(tmp_path, emitted, init) == []


def test_a_wrapper_that_pickles_as_its_name_keeps_its_contents(tmp_path):
    assert differences_with_library(tmp_path, "field(block.iteration % 3)") == []


def test_a_librarys_link_keeps_the_neighbours_that_only_its_owner_would_restore(tmp_path):
    emitted = "self.ring.root.next.keys.append(1)"
    assert differences_with_library(tmp_path, emitted, "self.ring = small.Ring()") == []


def test_print_may_be_replaced_by_a_partial_of_itself(tmp_path):
    init = "import builtins, functools; builtins.print = functools.partial(print, flush=True)"
    assert differences_with_library(tmp_path, "print(end='') or print.keywords", init) == []


@pytest.fixture(params=["moved", "run"])
def each_way(request, monkeypatch):
    if request.param == "run":
        monkeypatch.setenv("LOCAL", "1")


def test_a_run_gives_each_block_its_own_contents_of_a_wrapper(tmp_path, monkeypatch):
    monkeypatch.setenv("LOCAL", "1")
    assert differences_with_library(tmp_path, "field(block.iteration % 3 + block.index)") == []


@pytest.mark.parametrize("made", ["small.Ring()", "ebbtide.once(small.Ring)"])
def test_a_copy_keeps_the_neighbours_of_a_librarys_link(tmp_path, each_way, made):
    assert differences_with_library(tmp_path, "self.ring.root.next.keys", f"self.ring = {made}") == []


def test_a_wrapper_of_a_method_keeps_its_contents(tmp_path, each_way):
    top = "class Model:\n    @small.method\n    def at(self, key): return rng.normal()"
    init = "self.model = Model(); self.model.at(0)"
    assert differences_with_library(tmp_path, "self.model.at(block.iteration % 3)", init, top) == []


def test_once_sees_what_a_wrapped_function_reads(tmp_path, each_way):
    top = "INDEX = []\n@small.cached\ndef mine(key): return INDEX[0]"
    assert differences_with_library(tmp_path, "INDEX.append(block.index) or ebbtide.once(mine, 0)", top=top) == []


def test_a_value_that_once_has_from_a_wrapper_moves(tmp_path):
    top, init = "@small.cached\ndef mesh(n): return np.ones(n)", "self.mesh = ebbtide.once(mesh, 9)"
    assert differences_with_library(tmp_path, "self.mesh.sum()", init, top) == []


FACTORS = """
import scipy.sparse.linalg
SHIFT = [1]
@small.cached
def solver(step): return scipy.sparse.linalg.factorized(scipy.sparse.csc_array(np.eye(3) * (step + len(SHIFT))))
"""


def test_a_factorisation_in_a_librarys_memo_is_computed_again(tmp_path):
    assert differences_with_library(tmp_path, "solver(block.iteration % 3)(np.ones(3)).sum()", top=FACTORS) == []


def test_its_key_may_have_keywords_and_types(tmp_path):
    top = FACTORS.replace("cached", "typed")
    assert differences_with_library(tmp_path, "solver(0)(solver(step=1.5)(np.ones(3))).sum()", top=top) == []


def test_a_type_at_the_end_of_its_key_may_be_an_argument(tmp_path):
    top = FACTORS.replace("solver(step)", "solver(step, kind)")
    init = "self.fill = lambda *key: solver.seen.setdefault(key, solver.__wrapped__(*key))"
    assert differences_with_library(tmp_path, "self.fill(0.5, float)(np.ones(3)).sum()", init, top) == []


def test_it_is_lost_if_it_comes_out_differently(tmp_path):
    (found,) = differences_with_library(tmp_path, "[solver(0)(np.ones(3)).sum(), SHIFT.append(1)]", top=FACTORS)
    assert found.startswith("lost: ") and "SuperLU" in found


@pytest.mark.parametrize(
    ("top", "made"),
    [
        ("import pandas", "list(pandas.DataFrame({'a': [1, 2], 'b c': [3, 4]}).itertuples())"),
        ("import collections", "list(map(collections.namedtuple('Row', 'a b', defaults=[7], module='os'), (1, 2)))"),
    ],
    ids=["itertuples", "namedtuple"],
)
def test_rows_move_though_no_module_has_their_class(tmp_path, top, made):
    emitted = f"repr([rows := vars(self).setdefault('rows', {made}), type(rows[0]) is type(rows[1]), "
    assert differences_with_library(tmp_path, emitted + "rows[0]._field_defaults])", top=top) == []


def test_the_fields_of_an_attrs_class_move(tmp_path, each_way):
    top, init = "import attrs\n@attrs.define\nclass Cell:\n    size: int", "self.fields = attrs.fields(Cell)"
    emitted = "[self.fields.size.name, self.fields == attrs.fields(Cell)]"
    assert differences_with_library(tmp_path, emitted, init, top) == []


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


def test_a_link_is_saved_in_its_own_way_if_a_slot_cannot_be_saved(tmp_path):
    emitted = "vars(self).setdefault('finest', Level(Level(None))).solve()"
    assert differences_with_library(tmp_path, emitted, top=LEVELS) == []


CHAIN = """
def chain():
    links = [small.Link([(x for x in ()) if number == 7 else None]) for number in range(600)]
    for number, link in enumerate(links):
        link.next = links[number - 1]
    return links
"""


def test_no_link_of_a_long_chain_loses_its_neighbour(tmp_path):
    emitted = "all(link.next for link in vars(self).setdefault('links', chain()))"
    assert differences_with_library(tmp_path, emitted, top=CHAIN) == []


@pytest.mark.parametrize(("top", "function"), [("from mpmath import sin", "sin"), ("import mpmath", "mpmath.sin")])
def test_a_closure_that_a_library_offers_is_still_itself(tmp_path, each_way, top, function):
    emitted = f"[str(vars(self).setdefault('f', {function})(1)), self.f is sys.modules['mpmath'].sin]"
    assert differences_with_library(tmp_path, emitted, top=top) == []


def test_a_wrapper_may_be_a_dict(tmp_path, each_way):
    assert (
        differences_with_library(tmp_path, "draw[int]()", top="@small.overloaded\ndef draw(): return rng.normal()")
        == []
    )


def test_a_run_copies_a_wrapper_that_the_job_has_also_put_on_its_library(tmp_path, monkeypatch):
    monkeypatch.setenv("LOCAL", "1")
    top = "small.hook = draw = small.checked(lambda: rng.normal())"
    assert differences_with_library(tmp_path, "draw()", top=top) == []


def test_an_object_that_a_package_offers_and_cannot_unpickle_is_still_itself(tmp_path):
    body = """
        def build(self): mp.dps, self.lock, self.own = mp.dps + 9, threading.Lock(), mp.clone()
        def start(self, block): self.root, self.pi = mpmath.findroot, mpmath.pi
        def see(self, block):
            mp.dps += block.index
            self.own.dps += 2 * block.index
            return str(self.root(mpmath.sin, 3) * self.pi), str(self.own.sqrt(2) * self.own.pi), mp is mpmath.mp
    """
    moves.write_probe(tmp_path, body, "import mpmath, threading\nfrom mpmath import mp")
    assert [*moves.by_run(tmp_path), moves.moved(tmp_path, inherits="changed")] == [moves.plainly(tmp_path)] * 3


def test_such_an_object_moves_if_a_hook_has_taken_it(tmp_path):
    emitted = "vars(self).setdefault('mp', mpmath.mp) is mpmath.mp"
    assert differences_with_library(tmp_path, emitted, top="import mpmath") == []


def test_the_systems_generator_has_no_state_to_lose(tmp_path):
    init = "self.dice = random.SystemRandom()"
    assert differences_with_library(tmp_path, "self.dice.random() < 1", init, "import random") == []
