"""Known issues of the live page's log."""

import pytest

from ebbtide.agent.logs import MACHINE_BYTES, Logs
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
