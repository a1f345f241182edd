"""A fingerprint sees every change, acts on nothing, and copies nothing large."""

import array
import collections
import importlib.util
import mmap
import random
import re
import sys
import tracemalloc
import warnings
import weakref
from pathlib import Path

import numpy as np
import pytest
from numpy.lib.stride_tricks import sliding_window_view

from ebbtide.job.fingerprints import Look, fingerprint

HOOKS = "__iter__ __len__ __getitem__ items keys __reduce__ __reduce_ex__ __getstate__ __getnewargs__ __getattr__"
HOOKS += " __getnewargs_ex__ __getattribute__ __array_finalize__ cache_info getstate"
# A base, its constructor's arguments, and a change to what it holds.
BASES = [
    (object, (), None),
    (list, ([1, 2],), lambda one: list.append(one, 3)),
    (dict, ({"a": 1},), lambda one: dict.__setitem__(one, "b", dict.pop(one, "a"))),
    (set, ({1},), lambda one: set.add(one, 2)),
    (tuple, ([1],), None),
    (collections.deque, ([1, 2],), lambda one: collections.deque.rotate(one)),
    (collections.OrderedDict, (), lambda one: collections.OrderedDict.__setitem__(one, 1, 2)),
    (float, (1.5,), None),
    (str, ("text",), None),
    (bytearray, (b"bytes",), lambda one: bytearray.append(one, 1)),
    (np.ndarray, ((3,), "u1", bytearray(3)), lambda one: np.ndarray.fill(one, np.ndarray.item(one, 0) + 1)),
]
SPIES = {}


def spied_on(base, arguments, hook, module=__name__):
    """An instance of a subclass with one hook, and the list of the calls of that hook since."""
    calls = []
    SPIES[number := len(SPIES)] = calls  # by number, or the list would be a part of the fingerprint

    def spy(*arguments):
        SPIES[number].append(hook)
        return getattr(base, hook)(*arguments)

    one = type("Spied", (base,), {hook: spy, "__module__": module})(*arguments)
    calls.clear()
    return one, calls


@pytest.mark.parametrize("look", Look)
@pytest.mark.parametrize(("base", "arguments", "change"), BASES, ids=[base.__name__ for base, *_ in BASES])
def test_no_method_of_the_users_class_is_called_and_changes_are_still_seen(base, arguments, change, look):
    for hook in HOOKS.split():
        one, calls = spied_on(base, arguments, hook)
        first = fingerprint(one, look=look)
        assert first.is_whole and fingerprint(one, look=look) == first and not calls, hook
        for act in filter(None, [change, lambda one: base.__setattr__(one, "mark", 1)]):
            before = fingerprint(one, look=look)
            act(one)
            assert fingerprint(one, look=look) != before, hook


@pytest.mark.parametrize("base", [object, list, dict])
def test_a_checkpoint_calls_no_method_of_a_packages_class(base):
    for hook in HOOKS.split():
        one, calls = spied_on(base, (), hook, module="pytest")
        assert fingerprint(one, look=Look.FOR_A_CHECKPOINT).is_whole and not calls, hook


def test_what_only_the_users_code_could_read_is_unreadable():
    one, calls = spied_on(random.Random, (), "getstate")
    assert not fingerprint(one).is_whole and not calls


@pytest.mark.parametrize("look", Look)
@pytest.mark.parametrize(("base", "hook"), [(random.Random, "random"), (np.random.RandomState, "normal")])
def test_an_override_that_pickling_does_not_call_leaves_a_compiled_class_readable(base, hook, look):
    one, calls = spied_on(base, (), hook)
    before = fingerprint(one, look=look)
    assert before.is_whole and fingerprint(one, look=look) == before and not calls and not sys.getprofile()
    getattr(base, hook)(one)
    assert fingerprint(one, look=look) != before


def test_a_regular_expression_is_read():
    first, second = (fingerprint(re.compile(text)) for text in "ab")
    assert first.is_whole and first != second


def test_a_proxy_is_read_as_its_object():
    one, calls = spied_on(list, (), "__iter__")
    before = fingerprint(proxy := weakref.proxy(one))
    one.append(1)
    assert before.is_whole and fingerprint(proxy) != before and not calls


def test_a_lazy_module_stays_unloaded(tmp_path):
    (source := tmp_path / "lazy.py").write_text("open(__file__ + '.loaded', 'w').close()")
    spec = importlib.util.spec_from_file_location("lazy", source)
    spec.loader = importlib.util.LazyLoader(spec.loader)
    spec.loader.exec_module(module := importlib.util.module_from_spec(spec))
    fingerprint(module, with_globals=True)
    assert not Path(f"{source}.loaded").exists()


def test_a_warning_that_was_shown_is_not_shown_again():
    with warnings.catch_warnings(record=True, action="default") as shown:
        for _ in range(2):
            warnings.warn("slow", stacklevel=1)
            fingerprint(np.random.default_rng())
    assert len(shown) == 1


def test_the_caches_of_a_path_are_no_change():
    before = fingerprint(path := Path("a/b"), look=Look.FOR_A_CHECKPOINT)
    str(path), hash(path)
    assert fingerprint(path, look=Look.FOR_A_CHECKPOINT) == before


class Field(np.ndarray):
    pass


CELLS = 1 << 22
VIEWS = {
    "windows": lambda cells: sliding_window_view(cells, 100_000),
    "reversed windows": lambda cells: sliding_window_view(cells[::-1], 100_000),
    "broadcast": lambda cells: np.broadcast_to(cells[::2], (10**6, CELLS // 2)),
    "columns": lambda cells: cells.reshape(-1, 4)[:, :3],
    "subclass": lambda cells: cells.view(Field),
    "masked": lambda cells: np.ma.masked_array(cells),
}


def peak_bytes_of_fingerprint(one):
    tracemalloc.start()
    try:
        return fingerprint(one), tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()


@pytest.mark.parametrize("name", VIEWS)
def test_a_view_is_read_in_place(name):
    view = VIEWS[name](cells := np.zeros(CELLS))
    before, peak = peak_bytes_of_fingerprint(view)
    assert before.is_whole and peak < cells.nbytes / 8
    for place in 0, CELLS - 2:
        cells[place] = 1
        assert before != (before := fingerprint(view))


@pytest.mark.parametrize(
    "make",
    [bytes, bytearray, lambda size: "x" * size, lambda size: ["x" * (size // 64)] * 64, array.array("b", [0]).__mul__],
)
def test_a_long_value_is_read_in_pieces(make):
    whole, peak = peak_bytes_of_fingerprint(make(size := 32 << 20))
    assert whole.is_whole and peak < size / 8


def test_a_map_is_not_read_for_a_checkpoint(tmp_path):
    """The file is cut short, so to read it would end the process."""
    (path := tmp_path / "cells").write_bytes(bytes(1 << 20))
    with open(path, "rb") as file:
        maps = np.memmap(path, mode="r"), np.frombuffer(mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ))
    path.write_bytes(b"")
    assert [fingerprint(one, look=Look.FOR_A_CHECKPOINT).is_whole for one in maps] == [False, True]
