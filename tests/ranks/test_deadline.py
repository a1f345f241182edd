"""The coordinator's deadline for a handoff allows for warming up."""

import pytest

from ebbtide.protocol import peer
from tests.runtime.stage import Stage
from tests.sim.tangle import Tangle


@pytest.mark.parametrize(("asked_s", "declined"), [(60.0, False), (1.0, True)])
def test_a_newcomer_gets_as_long_as_was_asked_for(asked_s, declined):
    stage = Stage(Tangle(iterations=2000), 3)
    stage.run_to(2)
    (newcomer,) = stage.resize(4)
    newcomer.pause()
    assert stage.run(until=lambda: stage.notes("prepare"))
    coordinator = stage.tasks[stage.report.task].core
    coordinator.on_message(stage.kernel.now, 0, peer.Delayed(coordinator.reconfig.handoff_id, asked_s))
    stage.run(50)
    newcomer.resume()
    stage.settle()
    assert bool(stage.report.declined) == declined
