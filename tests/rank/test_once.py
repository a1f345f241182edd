"""`ebbtide.once` in a hook is remembered only while a new call would do the same."""

import numpy as np
import pytest

import ebbtide
from tests.job.rig import each_block

GAIN = 1


def drawn(size):
    return np.random.default_rng().random(size) * GAIN


def test_a_call_is_repeated_once_its_arguments_globals_or_value_have_changed(tmp_path):
    def calls(block):
        global GAIN
        first, second, longer = ebbtide.once(drawn, 2), ebbtide.once(drawn, 2), ebbtide.once(drawn, 3)
        GAIN = 2
        scaled = ebbtide.once(drawn, 2)
        scaled[0] = -1
        logs = [ebbtide.once(open, str(tmp_path / "log"), "w") for _ in range(2)]
        return first is second, len(longer), scaled is first, ebbtide.once(drawn, 2) is scaled, logs[0] is logs[1]

    assert each_block(1, calls) == [(True, 3, False, False, True)]


def test_a_value_that_a_hook_could_use_up_unseen_is_made_anew_and_a_factorisation_is_not():
    def calls(block):
        from scipy import sparse

        texts = {ebbtide.once(open, __file__).read() for _ in range(2)}
        sums = [sum(ebbtide.once(lambda: (n for n in range(4)))) for _ in range(2)]
        solvers = [ebbtide.once(sparse.linalg.factorized, sparse.eye_array(2).tocsc()) for _ in range(2)]
        return len(texts), sums, solvers[0] is solvers[1]

    assert each_block(1, calls) == [(1, [6, 6], True)]


def uses_a_file(block):
    with open(__file__) as file:
        return [ebbtide.once(lambda: file.readline()) for _ in range(2)]


@pytest.mark.parametrize(
    ("use", "message"),
    [
        (lambda block: ebbtide.once(len, {1}), "takes only arrays and plain values"),
        (uses_a_file, "cannot tell whether its function would do the same again"),
        (lambda block: ebbtide.shared(drawn, 2), "at import or in the constructor"),
    ],
)
def test_a_call_in_a_hook_that_cannot_be_judged_is_refused(use, message):
    with pytest.raises(ebbtide.JobError, match=message):
        each_block(1, use)
