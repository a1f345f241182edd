import ctypes
import re
from pathlib import Path

import numpy as np
import pytest

from tests.job.rig import job_of, run_plainly

HAS_HUGE_PAGES = Path("/sys/kernel/mm/transparent_hugepage").exists()


def flags_at(address):
    mappings = re.findall(r"(?ms)^(\w+)-(\w+) .*?^VmFlags:(.*?)$", Path("/proc/self/smaps").read_text())
    (flags,) = (flags for start, end, flags in mappings if int(start, 16) <= address < int(end, 16))
    return flags.split()


@pytest.mark.parametrize(("megabytes", "is_advised"), [(1, False), (12, True)])
def test_only_a_large_heap_is_advised_to_have_huge_pages(megabytes, is_advised):
    def step(block, state):
        arrays = state["arrays"] = state.get("arrays") or [np.ones(1 << 17) for _ in range(megabytes)]
        state["flags"] = flags_at(arrays[megabytes // 2].ctypes.data)

    assert ("hg" in run_plainly(job_of(1, step), 2).states[0]["flags"]) == (is_advised and HAS_HUGE_PAGES)


def test_arrays_that_have_filled_the_heaps_padding_are_advised_too():
    def step(block, state):
        arrays, sbrk = state.setdefault("arrays", []), ctypes.CDLL(None).sbrk
        sbrk.restype = ctypes.c_size_t
        while len(arrays) < 200 or (not block.iteration and arrays[-10].ctypes.data >> 21 != sbrk(0) >> 21):
            arrays.append(np.ones(1 << 13))
        state["flags"] = flags_at(arrays[-10].ctypes.data)

    assert ("hg" in run_plainly(job_of(1, step), 2).states[0]["flags"]) == HAS_HUGE_PAGES
