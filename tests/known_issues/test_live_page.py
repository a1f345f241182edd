"""Known issues of the live page."""

import pytest

from ebbtide.agent.logs import MACHINE_BYTES, Logs
from ebbtide.model.lateness import Times, lateness
from ebbtide.model.load import Load
from tests.control.test_logs import STDOUT, Printout
from tests.known_issues.shown import Shown, expect


@pytest.mark.xfail(strict=True, raises=Shown, reason="a stream that is trimmed whole leaves no record")
def test_a_line_that_another_ranks_output_has_pushed_out_leaves_a_mark():
    logs = Logs()
    logs.add_printout("job", 1, Printout(1, STDOUT, 0, b"warning\n", 0.0, 1, 1))
    logs.add_printout("job", 1, Printout(0, STDOUT, 0, b"x\n" * MACHINE_BYTES, 0.0, 1, 1))
    ranks = {printout.rank for chunk in logs.take(heartbeat=True) for printout in chunk.printouts}
    assert 0 in ranks
    expect(1 in ranks, "nothing shows that rank 1 has printed")


@pytest.mark.xfail(strict=True, raises=Shown, reason="both figures are rounded to two places")
def test_a_job_that_is_barely_late_is_not_told_that_a_figure_is_over_itself():
    load = Load(iterations=100, baseline_s=1000, wall_s=1102)
    said = lateness(load, Times(1102, 0, 0), 1.1, ended=True, can_speed_up=False)
    assert said.startswith("late")
    expect("1.10 times its fixed-size time, over the limit of 1.10" not in said, said)
