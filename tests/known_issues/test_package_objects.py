"""Objects of packages that a fingerprint cannot read, or reads only through a copy."""

import tracemalloc

import numpy as np
import pandas as pd
import pytest
from scipy.spatial import cKDTree

import ebbtide
from ebbtide.job.fingerprints import Look, fingerprint
from tests.job.rig import job_of, run_plainly
from tests.known_issues.shown import Shown, expect


@pytest.mark.xfail(strict=True, raises=Shown, reason="a table's attributes hold weak references and caches")
def test_the_function_of_once_may_use_a_pandas_table():
    table = pd.DataFrame({"mass": [1.0, 2.0]})

    def step(block, state):
        state["rows"] = ebbtide.once(lambda: len(table))
        return block.iteration == 2

    try:
        run_plainly(job_of(1, step))
    except ebbtide.JobError as error:
        expect("cannot tell whether" not in str(error), str(error))
        raise


@pytest.mark.xfail(strict=True, raises=Shown, reason="only its own pickling can read a compiled object")
def test_a_checkpoint_copies_no_compiled_object():
    tree = cKDTree(points := np.random.default_rng(0).random((100_000, 3)))
    tracemalloc.start()
    try:
        fingerprint(tree, look=Look.FOR_A_CHECKPOINT)
        peak = tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()
    expect(peak < points.nbytes / 2, f"it took {peak} bytes")
