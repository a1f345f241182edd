"""A job with a mistake in its code fails promptly, with the cause."""

import pytest

import ebbtide
from tests.job.rig import job_of
from tests.runtime.stage import Stage


class Scripted(ebbtide.Job):
    blocks = 6

    def __init__(self, misdeed):
        self.misdeed = misdeed

    def setup(self, block):
        return {}

    def step(self, block, state):
        if block.iteration == 3:
            self.misdeed(block, state)
        block.allreduce(1.0)
        return block.iteration == 40


def raises(block, state):
    return 1 / (block.index - 4)


def keeps_a_function(block, state):
    state["f"] = print


def mixes_reductions(block, state):
    block.allreduce(1.0, "max" if block.index < 2 else "sum")


def waits_for_nobody(block, state):
    if block.index == 0:
        block.exchange({}, sources=[5])


def talks_to_nobody(block, state):
    if block.index == 0:
        block.exchange({5: "hello"}, sources=[])


@pytest.mark.parametrize(
    ("misdeed", "cause"),
    [
        (raises, "ZeroDivisionError"),
        (keeps_a_function, "['f']"),
        (mixes_reductions, "mismatched collectives"),
        (waits_for_nobody, "block 0 waits in exchange for block 5"),
        (talks_to_nobody, "never received"),
    ],
)
def test_a_faulty_job_fails_promptly_with_the_cause(misdeed, cause):
    stage = Stage(Scripted(misdeed), 3)
    assert stage.run(12)
    assert cause in stage.report.failed


@pytest.mark.parametrize("absent", range(4))
def test_a_block_that_skips_a_collective_of_the_result_fails_the_job_promptly(absent):
    job = job_of(
        4, lambda block, state: True, result=lambda block, state: block.index == absent or block.allreduce(1.0)
    )
    stage = Stage(job, 4)
    assert stage.run(12)
    assert f"block {absent} returned without calling it" in stage.report.failed or "deadlock" in stage.report.failed


def test_a_slow_worker_is_no_deadlock():
    stage = Stage(Scripted(lambda block, state: None), 3)
    stage.run_to(3)
    slow = stage.tasks[stage.report.members[1]]
    slow.pause()
    assert not stage.run(120)
    slow.resume()
    stage.finish_right()
    assert stage.term == 1
