"""Hosts that lack something which jobs need, and take work all the same."""

from unittest import mock

import pytest
from msgspec import structs

from tests.control.test_bad_hosts import Faulty
from tests.control.test_own_hosts import Rack

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a host's lack is found only by a job")


def test_no_job_spans_hosts_between_which_ranks_cannot_move():
    class Unlike(Rack):
        def _entries(self):
            entries = super()._entries()
            report = entries[0].report
            entries[0].report = structs.replace(report, traits=structs.replace(report.traits, processor="other"))
            return entries

    rack = Unlike(odd=1, a=1, b=1)
    job = rack.submit(3)
    rack.run(30)
    assert not {"odd", "a"} <= set(rack.hosts_of(job))


def test_a_job_gets_off_a_bad_node_that_slurm_hands_out_again_and_again():
    class FirstFit(Faulty):
        """Like Slurm, it is told nothing of failures, and takes the first node that is free."""

        def launch(self, now, token, wanted):
            with mock.patch.object(type(self.core.machines.hosts), "last", []):
                return super().launch(now, token, wanted)

    rack = FirstFit("refuses", "a", a=1, b=1)
    rack.core.machines.set_limits(1, None)
    job = rack.submit(1)
    rack.until(lambda: rack.saves_on_sound_hosts(job), 600)
