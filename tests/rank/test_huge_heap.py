import re
from pathlib import Path

import numpy as np
import pytest

import ebbtide
from tests.job.rig import job_of


@pytest.mark.parametrize(("megabytes", "is_advised"), [(1, False), (12, True)])
def test_only_a_large_heap_is_advised_to_have_huge_pages(megabytes, is_advised):
    def step(block, state):
        arrays = state["arrays"] = state.get("arrays") or [np.ones(1 << 17) for _ in range(megabytes)]
        address = arrays[megabytes // 2].ctypes.data
        mappings = re.findall(r"(?ms)^(\w+)-(\w+) .*?^VmFlags:(.*?)$", Path("/proc/self/smaps").read_text())
        [state["flags"]] = (flags for start, end, flags in mappings if int(start, 16) <= address < int(end, 16))

    flags = ebbtide.run(job_of(1, step), 2).states[0]["flags"].split()
    assert ("hg" in flags) == (is_advised and Path("/sys/kernel/mm/transparent_hugepage").exists())
