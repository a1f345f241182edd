"""The campaign aims at the faults that it demands."""

import random
from functools import partial
from types import SimpleNamespace
from unittest import mock

import pytest

from tests.campaign.storm import Storm


@pytest.mark.parametrize("purpose", ["move", "save"])
def test_a_lane_that_watches_every_job_strikes_a_programs_drain(purpose, tmp_path):
    def drain(_):
        with history.open("a") as lines:
            lines.write(f'{{"e":"hold","purpose":"{purpose}"}}\n')
        return storm._over.wait.call_count > 1

    (history := tmp_path / "coordinator.jsonl").touch()
    injector = mock.Mock(files=lambda *_, **__: [history], recorded=lambda *_, **__: [{"job": "program"}])
    injector.cluster.config.replicated = False
    client = injector.cluster.client()
    client.jobs.return_value = [SimpleNamespace(id="program")]
    client.seats.return_value = [SimpleNamespace(role="worker", state="member", pid=mock.sentinel.pid)]
    with mock.patch.object(Storm, "_repeat") as repeat:
        (storm := Storm(injector, 0, 1, local=True, blackout_every=0, gap_s=0)).heal()
    for lane in (call.args[0] for call in repeat.call_args_list):
        if isinstance(lane, partial):  # the others draw one job, or none
            storm._over = SimpleNamespace(wait=mock.Mock(side_effect=drain))
            lane(random.Random(0))
    assert injector.task.called, f"no fault was aimed at the drain for a {purpose}"
