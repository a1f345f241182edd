"""See journal/bugs/sharing-campaign-misses-its-coverage.md."""

import pytest

from tests.autoscale.test_adaptive import Advised
from tests.known_issues.shown import Shown, expect

START_S, ROLLBACK_S, LIFE_S = 15.0, 25.0, 300.0  # of the campaign's short jobs, which start in a crowd


@pytest.mark.xfail(strict=True, raises=Shown, reason="a job without slack shares only after 30 times its start")
def test_a_short_job_that_has_been_rolled_back_shares_cores_before_it_ends():
    advised, has_shared = Advised(start_s=START_S), False
    advised.solver.now += ROLLBACK_S
    while advised.solver.now < LIFE_S and not has_shared:
        has_shared = advised.step().sharing
    expect(has_shared, "no fault could strike it on a shared core")
