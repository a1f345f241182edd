"""Performance models as earlier releases stored them in checkpoints: 20 iterations on 2 workers, and then 20 on 4."""

from pathlib import Path

import pytest

from ebbtide.job.spec import Limits
from ebbtide.model.performance import PerformanceModel
from tests.autoscale.rig import Solver


@pytest.mark.parametrize("release", ["0.2.0", "0.3.0"])
def test_a_stored_model_keeps_its_totals_and_goes_on(release):
    solver = Solver(blocks=8, limits=Limits(2, 1, 8), work_s=lambda _: 2.0, computes=True)
    solver.model = PerformanceModel(8, solver.limits, Path(__file__).with_name(f"gauge-{release}.msgpack").read_bytes())
    stored = solver.model.load()
    assert (stored.iterations, stored.baseline_s, stored.wall_s) == pytest.approx((40, 48.1753, 40.2914), rel=1e-5)
    solver.resize(4)
    assert solver.run(20).baseline_s == pytest.approx(stored.baseline_s + solver.fixed_s, rel=0.005)


def test_the_correction_for_size_that_the_last_release_stored_beside_its_baseline_is_kept():
    """It ran 60 iterations on 2 workers, and then 60 on 4 and on 8, where its blocks took longer."""
    model = PerformanceModel(8, Limits(2, 1, 8), Path(__file__).with_name("gauge-size-effect.msgpack").read_bytes())
    assert model.load().baseline_s == pytest.approx(215.5986, rel=1e-5)
    assert PerformanceModel(8, Limits(2, 1, 8), model.snapshot()).load().baseline_s == model.load().baseline_s
