"""Gauges as earlier releases stored them in checkpoints: 20 iterations on 2 workers, and then 20 on 4."""

from pathlib import Path

import pytest

from ebbtide.policy.gauge import Gauge
from ebbtide.protocol.jobs import Limits
from tests.policy.rig import Solver


@pytest.mark.parametrize("release", ["0.2.0", "0.3.0"])
def test_a_stored_gauge_keeps_its_totals_and_goes_on(release):
    solver = Solver(blocks=8, limits=Limits(2, 1, 8), work_s=lambda _: 2.0, computes=True)
    solver.gauge = Gauge(8, solver.limits, Path(__file__).with_name(f"gauge-{release}.msgpack").read_bytes())
    stored = solver.gauge.load()
    assert (stored.iterations, stored.shadow_s, stored.wall_s) == pytest.approx((40, 48.1753, 40.2914), rel=1e-5)
    solver.resize(4)
    assert solver.run(20).shadow_s == pytest.approx(stored.shadow_s + solver.fixed_s, rel=0.005)
