"""A library's objects for which `pickle` would make a new one, or would save only a name."""

import pytest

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
class Job(ebbtide.Job):
    blocks = 2
    def __init__(self): {init}
    def setup(self, block): return {{}}
    def step(self, block, state):
        block.emit({emitted})
        return block.iteration == 5
"""


def differences_with_library(tmp_path, emitted, init="pass"):
    (folder := tmp_path / "site-packages").mkdir()
    (folder / "small.py").write_text(LIBRARY)
    (job := tmp_path / "job").mkdir()
    (job / "job.py").write_text(JOB.format(folder=str(folder), init=init, emitted=emitted))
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
