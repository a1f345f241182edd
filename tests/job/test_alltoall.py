"""`Alltoall` sends its segments before it knows that every block has made the same call."""

import re
import time
from contextlib import closing

import numpy as np
import pytest

from ebbtide.job.api import JobError
from ebbtide.job.engine.core import Engine
from ebbtide.job.engine.core import Stage as Hook
from ebbtide.job.engine.mailbox import ALLTOALL, KIND_MASK
from ebbtide.job.local import perform
from tests.job.calls import EveryCall
from tests.job.rig import job_of
from tests.runtime.stage import Stage

LARGE = 1 << 16  # numbers in a segment that is sent by rendezvous


@pytest.mark.parametrize("packed", [False, True])
def test_tiles_leave_before_any_other_worker_has_made_the_call(packed, monkeypatch):
    monkeypatch.setattr("ebbtide.job.engine.alltoall.SMALL_SEGMENT_BYTES", 8 * packed)
    job = job_of(4, None, lambda block: block.Alltoall(*np.zeros((2, 4))))
    with closing(Engine(job, time.perf_counter)) as engine:
        engine.shared.owners = [0, 1, 0, 2]
        engine.begin(Hook.SETUP, -1, [0, 2])
        while engine.shared.ready:
            engine.run()
        messages = [
            (key & KIND_MASK, block, len(segments) if packed else segments.nbytes)
            for key, block, segments in engine.take_outbox()
        ]
        assert messages == [(ALLTOALL, 1, 16), (ALLTOALL, 3, 16)] and engine.take_contribution()


def _call(block, segment):
    block.Alltoall(*np.zeros((2, block.count * segment)))


@pytest.mark.parametrize("segment", [1, LARGE])
@pytest.mark.parametrize(("hook", "odd"), [("step", 0), ("step", 3), ("result", 3)])
@pytest.mark.parametrize(
    "instead",
    [lambda b, segment: None, lambda b, segment: b.allreduce(1.0), lambda b, segment: _call(b, 2 * segment)],
    ids=["returns", "reduces", "has larger arrays"],
)
def test_a_block_that_does_something_else_is_named_as_a_mismatch(instead, odd, segment, hook):
    def mistake(block, state):
        (instead if block.index == odd else _call)(block, segment)
        return True

    job = job_of(4, **{"step": lambda block, state: True, hook: mistake})
    cause = "(?s)mismatched collectives" + ("|deadlock.*waits in Alltoall" if hook == "result" else "")
    for shares in ([[0, 1], [2, 3]], [[0], [1, 2], [3]]):
        crew = {Engine(job, time.perf_counter): share for share in shares}
        perform(Hook.SETUP, -1, crew)
        with pytest.raises(JobError, match=cause):
            perform(Hook(hook), 0, crew)
        for engine in crew:
            engine.close()
    stage = Stage(job, 4)
    assert stage.run(30) and re.search(cause, stage.report.failed)


@pytest.mark.parametrize("most_packed", [0, 2 * 7 * 24, 1 << 20])  # so no worker packs, those with two blocks, and all
def test_workers_that_pack_the_tiles_of_an_alltoall_agree_with_those_that_do_not(most_packed, monkeypatch):
    monkeypatch.setattr("ebbtide.job.engine.alltoall.MOST_PACKED_BYTES", most_packed)
    Stage(EveryCall(7, 2, sizes=(3,)), 3).finish_right()
