"""Reading a job's source is safe, whatever other threads do."""

import ast
import gc
import inspect
from contextlib import contextmanager

from ebbtide.examples import heat
from ebbtide.job.loading.project import find_project


@contextmanager
def collections_that_parse():
    """The callback stands for another thread in `numpy.load`, which gets its turn when a finalizer runs."""

    def parse_a_header(phase, info):
        ast.literal_eval("{'shape': (1,)}")

    thresholds = gc.get_threshold()
    gc.set_threshold(50)
    gc.callbacks.append(parse_a_header)
    try:
        yield
    finally:
        gc.callbacks.remove(parse_a_header)
        gc.set_threshold(*thresholds)
    assert gc.isenabled()


def test_planning_survives_other_code_that_parses_during_a_collection():
    with collections_that_parse():
        assert find_project(f"{inspect.getfile(heat)}:Heat").entry == "heat.py:Heat"
