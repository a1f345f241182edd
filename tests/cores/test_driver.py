"""A worker's inner loop runs blocks only while the core scheduler lets it."""

from contextlib import closing
from unittest import mock

import pytest
from ebbtide.job.engine.core import Engine, Stage
from ebbtide.runtime.worker.driver import Driver

from tests.job.rig import job_of


@pytest.mark.parametrize(
    ("saw_it_ready", "keeps_core", "runs_on"),
    [(True, True, True), (True, False, False), (False, True, False)],
    ids=["it keeps its core", "a better worker waits", "the wait was given up as the message came"],
)
async def test_after_a_wait_no_block_runs_without_the_leave_of_the_core_scheduler(saw_it_ready, keeps_core, runs_on):
    """The wait is so short that the engine's slice has not run out. The clock stands still to that end."""
    heard = []

    def step(block, _):
        if block.index == 1:
            block.send("late", 0)
        else:
            heard.append(block.recv(source=1))

    with closing(Engine(job_of(2, step), lambda: 0.0)) as engine, closing(Engine(job_of(2, step), lambda: 0.0)) as peer:
        for index, each in enumerate((engine, peer)):
            each.adopt(each.build(index, None), {}, None)
            each.begin(Stage.STEP, 0, [index])
        peer.run()

        def progress(_):
            for message in peer.take_outbox():
                engine.deliver(*message)
            return saw_it_ready

        worker, turns = mock.Mock(engine=engine, progress=progress), mock.Mock(goes_on=lambda _: keeps_core)
        driver = Driver(
            worker, mock.Mock(needs_loop=False), turns, mock.Mock(), mock.Mock(), mock.Mock(), lambda: False
        )
        with mock.patch.object(driver, "_turn_until", float("inf")):
            engine.run()
        assert heard == ["late"] * runs_on
        engine.run()
        assert heard == ["late"] and engine.finished
