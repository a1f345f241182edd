"""Encoded states, messages and results come back exactly."""

import collections
import copy
import struct
import subprocess
import sys
from types import SimpleNamespace

import numpy as np
import pytest
import scipy.sparse
from hypothesis import given, settings
from hypothesis import strategies as st
from hypothesis.extra import numpy as arrays

from ebbtide import JobError
from ebbtide.job.frozen import freeze
from ebbtide.job.values import checksum, digest, dump_parts, dump_state, dumps, loads, loads_apart

PADDED = np.dtype([("flag", "u1"), ("at", "f8", (2,)), ("inner", [("a", "i2"), ("b", "g")])], align=True)


def assert_identical(left, right):
    assert type(left) is type(right)
    if isinstance(left, np.ndarray | np.generic):
        assert (left.dtype, left.shape, left.flags.fnc) == (right.dtype, right.shape, right.flags.fnc)
        assert left.dtype.isalignedstruct == right.dtype.isalignedstruct
        assert left.tobytes() == right.tobytes() or (left == right).all()
    elif isinstance(left, dict):
        assert_identical(list(left.items()), list(right.items()))
    elif isinstance(left, list | tuple):
        for pair in zip(left, right, strict=True):
            assert_identical(*pair)
    elif isinstance(left, float):
        assert struct.pack("d", left) == struct.pack("d", right)
    else:
        assert repr(left) == repr(right)


def assert_travels(value):
    encoded = dumps(value)
    assert encoded == b"".join(dump_parts(value))
    for buffer in (encoded, bytearray(encoded), memoryview(encoded), memoryview(bytearray(b"x" + encoded))[1:]):
        back = loads(buffer)
        assert_identical(value, back)
        assert b"".join(dump_state(back)) == encoded
    nearby = loads_apart(dumps(value))
    assert_identical(value, nearby)
    assert b"".join(dump_state(nearby)) == encoded
    if isinstance(value, np.ndarray):
        assert nearby.flags.writeable and not np.shares_memory(nearby, value)


@pytest.mark.parametrize(
    "value",
    [
        [None, True, -0.0, float("nan"), "é", b"\0", bytearray(b"a"), 1 - 2j, (), [], {}],
        [2**63 - 1, 2**63, -(2**63), -(2**63) - 1, 7**900],
        {(1, 2): [(3,), [4]], 5: None, None: 1, 2.5: 2, np.int32(9): 3, "z": 0, "a": 1},
        [np.float32(0.1), np.float64(0.1), np.uint8(3), np.bool_(True), np.complex64(1j), np.longdouble(1) / 3],
        [np.datetime64("2020-01-02"), np.str_("a"), np.str_(""), np.bytes_(b"b"), np.ones(1, PADDED)[0]],
        [slice(1, None, -1), range(3, 9, 2), SimpleNamespace(b=1, a=(2,))],
        np.array(2.5),
        np.zeros((0, 3)),
        np.arange(6, dtype=">i4"),
        np.arange(6).astype("m8[ms]"),
        np.asfortranarray(np.arange(24.0).reshape(2, 3, 4)),
        np.ones((2, 3), PADDED, order="F"),
        [np.arange(3, dtype="u1"), np.arange(9000.0), np.zeros(0), np.arange(5000, dtype="i2"), np.array(["ab", "c"])],
        [np.arange(9000.0), np.zeros(0)],
    ],
)
def test_a_value_comes_back_exactly(value):
    assert_travels(value)


KEYS = st.none() | st.integers() | st.text(max_size=3) | st.tuples(st.integers(), st.binary(max_size=2))
LEAVES = KEYS | st.floats() | st.complex_numbers() | arrays.arrays(arrays.scalar_dtypes(), arrays.array_shapes())


@settings(max_examples=150, deadline=None, derandomize=True, database=None)
@given(st.recursive(LEAVES, lambda x: st.lists(x) | st.tuples(x, x) | st.dictionaries(KEYS, x), max_leaves=8))
def test_any_nesting_comes_back_exactly(value):
    assert_travels(value)


def test_a_strided_message_is_its_contiguous_copy():
    grid = np.arange(20.0).reshape(4, 5)
    for view in (grid[:, 1], grid[1:3, ::-2], grid.T[1:3]):
        assert dumps(view) == b"".join(dump_parts(view)) == dumps(view.copy())


@pytest.mark.parametrize("kind", ["array", "matrix"])
@pytest.mark.parametrize("layout", ["csr", "csc", "coo", "bsr", "dia"])
def test_sparse_matrices_keep_their_class_and_arrays(layout, kind):
    dense = np.triu(np.arange(24, dtype=np.float32).reshape(4, 6))
    matrix = getattr(scipy.sparse, f"{layout}_{kind}")(dense)
    back = loads(b"".join(dump_state(matrix)))
    assert type(back) is type(matrix) and back.dtype == np.float32
    assert (freeze(back) @ np.ones(6)).tolist() == dense.sum(axis=1).tolist()
    assert dumps(back) == dumps(matrix)


def test_a_sparse_matrix_keeps_wide_and_unsorted_indices():
    matrix = scipy.sparse.csr_array(([1.0, 2.0, 3.0], np.array([2, 0, 0]), np.array([0, 3])), shape=(1, 3))
    back = loads(dumps(matrix))
    assert_identical(matrix.indices, back.indices)
    assert not back.has_sorted_indices


@pytest.mark.parametrize("bits", ["PCG64", "MT19937", "Philox", "SFC64"])
def test_a_random_generator_carries_on_where_it_was(bits):
    generator = np.random.Generator(getattr(np.random, bits)([4, 2]))
    generator.integers(9, dtype=np.uint32)
    generator.spawn(1)
    back = loads(b"".join(dump_state(generator)))
    assert back.integers(1 << 30, size=5).tolist() == generator.integers(1 << 30, size=5).tolist()
    assert back.spawn(1)[0].random() == generator.spawn(1)[0].random()


def test_padding_does_not_reach_the_bytes():
    clean, dirty = np.zeros(3, PADDED), np.full(3 * PADDED.itemsize, 0xAB, np.uint8).view(PADDED)
    dirty["flag"] = dirty["at"] = dirty["inner"]["a"] = dirty["inner"]["b"] = 0
    assert clean.tobytes() != dirty.tobytes()
    assert dumps(clean) == dumps(dirty)


def test_large_arrays_are_not_copied_either_way():
    array = np.arange(10_000.0)
    parts = dump_state({"u": array})
    assert any(np.shares_memory(np.frombuffer(part, np.uint8), array) for part in parts)
    buffer = bytearray().join(parts)
    assert np.shares_memory(loads(buffer)["u"], np.frombuffer(buffer, np.uint8))
    for other in (bytes(buffer), memoryview(bytearray(8) + buffer)[8:]):
        back = loads(other)["u"]
        assert back.flags.writeable and back.ctypes.data % 16 == 0


def looped():
    items = []
    items.append(items)
    return items


@pytest.mark.parametrize(
    ("value", "message"),
    [
        ({"a": [1, {2}]}, r"value\['a'\]\[1\] is a set.*order"),
        ({"f": print}, r"value\['f'\] is a builtin_function"),
        (collections.defaultdict(list), "plain dict"),
        (collections.namedtuple("Point", "x")(1), "plain tuple"),
        (np.ma.array([1]), "plain ndarray"),
        (np.array([None]), "array of object"),
        (scipy.sparse.lil_array((2, 2)), "tocsr"),
        ("\ud800", "surrogates"),
        (looped(), "contains itself"),
    ],
)
def test_what_would_change_is_refused_by_name(value, message):
    with pytest.raises(JobError, match=message):
        dumps(value)


def test_state_that_a_move_would_change_is_refused():
    grid, items, records, chance = np.zeros((4, 4)), [], np.zeros(2, PADDED), np.random.default_rng(0)
    matrix = scipy.sparse.eye_array(3, format="csr")
    for state, message in [
        ({"u": grid, "old": grid}, r"state\['u'\] and state\['old'\] share memory"),
        ({"row": grid[2], "u": grid}, r"state\['u'\] and state\['row'\] share memory"),
        ({"all": records, "first": records[0]}, "share memory"),
        ({"m": matrix, "data": matrix.data}, "share memory"),
        ([items, items], r"state\[0\] and state\[1\] are the same object"),
        ([chance, chance], "same object"),
        ({"inner": grid[1:-1, 1:-1]}, r"state\['inner'\] is not contiguous"),
        (np.zeros(17, np.uint8)[1:].view(float), "aligned"),
    ]:
        dumps(state)  # a message is always copied, so there it does no harm
        with pytest.raises(JobError, match=message):
            dump_state(state)
    pair = (1, 2)
    dump_state({"top": grid[:2], "bottom": grid[2:], "a": pair, "b": pair})


def test_a_frozen_value_cannot_change_but_encodes_and_copies_as_before():
    value = {"a": np.zeros(2), "l": [1], "n": SimpleNamespace(x=1), "m": scipy.sparse.eye_array(2, format="csr")}
    frozen = freeze(loads(dumps(value)))
    assert dumps(frozen) == dumps(value)
    changes = [
        lambda c: c["a"].fill(1),
        lambda c: c["l"].append(1),
        lambda c: setattr(c["n"], "x", 2),
        lambda c: c["m"].data.fill(2),
        lambda c: c.update(b=1),
    ]
    for change in changes:
        with pytest.raises((TypeError, ValueError), match="read-only"):
            change(frozen)
        change(copy.deepcopy(frozen))


def test_the_format_is_pinned_and_versioned():
    """Checkpoints outlive releases: a change here needs a new version."""
    encoded = dumps({"u": np.arange(2, dtype="<i2"), "n": (1,)})
    assert encoded[:37].hex() == "010016000000930292a175a16e929504a33c69329102c20092019101000000000000000000"
    with pytest.raises(ValueError, match="format 3"):
        loads(b"\3" + encoded[1:])
    with pytest.raises(ValueError, match="cannot be decoded"):
        loads(dumps(np.zeros(1)).replace(b"<f8", b"|O8"))
    assert checksum([b"ab", b"c"]) == checksum([b"abc"])
    assert digest(["a", "b"]) != digest(["b", "a"])


def test_a_plain_job_imports_nothing_heavy():
    code = "import sys, ebbtide.examples.heat as h, ebbtide; ebbtide.run(h.Heat, 4, 2, 1); print(*sys.modules)"
    modules = subprocess.run([sys.executable, "-c", code], capture_output=True, text=True, check=True).stdout.split()
    assert not {"scipy", "aiohttp", "rich", "click", "cryptography"} & set(modules)
