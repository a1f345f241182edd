"""Two scenarios of `benchmarks.controller_scale` at a small size, with real controllers, etcd and cloud."""

from pathlib import Path

import pytest

from benchmarks.controller_scale import peak
from benchmarks.controller_scale.stampede import Scenario, run


def test_a_stampede_outlasts_its_controller(tmp_path: Path) -> None:
    """More is asked for than the pool may hold, a launch's reply is lost, and the leader is killed meanwhile."""
    figures = run(Scenario(jobs=12, speed=10), tmp_path)
    assert figures["broken"] == []
    assert "queued" in figures["at_the_kill"]
    assert figures["before_any_job_ended"]["queued"] >= 2, "the cap has room for only ten"


@pytest.mark.heavy
def test_sharing_jobs_roll_back_once_when_the_leader_and_machines_die_together(tmp_path: Path) -> None:
    """A spread job takes a third of a machine at most, so on machines of this size it needs more than ten."""
    figures = peak.run(tmp_path, jobs=12, share=True, slots=32)
    assert figures["broken"] == []
    assert figures["share"]["workers"] == 12 * 120 and figures["share"]["machines_a_job"] > 10
    assert figures["recovery"]["rollbacks"] == figures["recovery"]["jobs_hit"] > 2
    assert max(figures["recovery"]["iterates_again_s"]) < 30
