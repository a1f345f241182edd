"""The pointers that a build has put in small arrays of integers, as f90wrap and PARDISO do.

Such an array travels as any other does, and then gets the new build's pointers back.
"""

from collections.abc import Mapping

import numpy as np

from ebbtide.job.ranks import heap
from ebbtide.job.ranks.allocations import Root
from ebbtide.job.ranks.objects import Array

_MOST_BYTES = 512


class ArrayHandles:
    def __init__(self, arrays: Mapping[str, Array]) -> None:
        """Takes the build's arrays, by path."""
        self._arrays, memory = arrays, heap.Heap()
        self.roots: dict[Root, int] = {}
        for path, array in arrays.items():
            if array.dtype.kind in "iu" and 0 < array.nbytes <= _MOST_BYTES and _is_whole_words(array):
                words = heap.candidates_in(array.tobytes())
                if not any(memory.is_object(value) for _, value in words):  # or nothing has been written there yet
                    self.roots |= {("", path, 8 * at): value for at, value in words if heap.size_at(value)}

    def save(self) -> dict[Root, int]:
        return {root: address for root, address in self.roots.items() if self._holds(root, address)}

    def restore(self, saved: Mapping[Root, int]) -> None:
        for root in saved.keys() & self.roots.keys():
            if self._holds(root, saved[root]):
                heap.set_word(self._arrays[root[1]].ctypes.data + root[2], self.roots[root])

    def _holds(self, root: Root, address: int) -> bool:
        return self._arrays[root[1]].tobytes()[root[2] : root[2] + 8] == np.uint64(address).tobytes()


def _is_whole_words(array: Array) -> bool:
    return array.flags.c_contiguous and array.nbytes % 8 == 0 == array.ctypes.data % 8
