"""Pointers are told from pairs of indices wherever the kernel has put the heap."""

import numpy as np
import pytest

from ebbtide.job.ranks import heap

# The lower half of one address in 256 is as small as an index.
POINTER = heap.libc._handle // 2**32 * 2**32 + 0x12_3450
UPPER = POINTER >> 32


def words(*parts):
    return np.frombuffer(b"".join(np.asarray(part).tobytes() for part in parts), np.uint64)


def indices(count):
    return (UPPER - 500 + np.arange(2 * count) * 7 % 1001).astype(np.int32)


@pytest.mark.parametrize(
    "neighbour",
    [2.0, np.int32([64, 32]), np.int32([UPPER + 9, UPPER + 9]), POINTER + 3, POINTER - 2**40, POINTER + 2**32],
    ids=["double", "sizes", "large sizes", "odd pointer", "far pointer", "near pointer"],
)
def test_a_pointer_with_a_small_lower_half_is_found_whatever_field_lies_beside_it(neighbour):
    assert 3 in heap.candidates(words([0, 1], neighbour, POINTER, neighbour, [0, 0]))


def test_such_a_pointer_is_found_between_other_variables_that_hold_indices():
    assert heap.candidates(words(indices(2000), POINTER, indices(2000)), [0, 2000, 2001]).tolist() == [2000]


def test_such_a_pointer_is_found_in_a_structure_that_also_holds_indices():
    assert heap.candidates(words(indices(2000), [0, 0, 0], POINTER)).tolist() == [2003]


@pytest.mark.parametrize("array", [indices(2000), np.arange(4000, dtype=np.int32) % 3 + 1])
def test_pairs_of_indices_are_not_taken_for_pointers(array):
    assert not len(heap.candidates(words(array)))


def test_a_number_that_lies_before_the_address_of_a_class_is_no_object():
    words = np.array([np.float64(8).view("u8"), id(int)], "u8")
    assert heap.Heap().is_object(id(words)) and not heap.Heap().is_object(words.ctypes.data)
