"""Hosts that lack something which jobs need, and take work all the same."""

from pathlib import Path
from types import SimpleNamespace

import pytest
from msgspec import structs

from ebbtide.launcher import interface
from ebbtide.runtime.worker import rank_setup
from tests.control.test_bad_hosts import Faulty, events_of_a_start
from tests.control.test_own_hosts import Rack
from tests.scheduler.rig import SLOTS
from tests.scheduler.test_bad_machines import crash, with_spares

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a host's lack is found only by a job")


def test_an_untraced_host_needs_no_shared_folder():
    launch = SimpleNamespace(spec=SimpleNamespace(program=None, entry="job.py:Job"), shared=None)
    context = SimpleNamespace(launch=launch, order=SimpleNamespace(job="j", term=1), code=Path(), scratch=Path())
    site = rank_setup._site(context, is_traced=False)
    assert site.mode != "shared" or site.shared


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


async def test_a_host_that_lacks_a_programs_python_ends_only_the_attempt(monkeypatch, tmp_path):
    assert interface.Failed not in await events_of_a_start(monkeypatch, tmp_path, why_no_python="it is not there")


def test_a_job_gets_off_a_bad_node_that_slurm_hands_out_again_and_again():
    class FirstFit(Faulty):
        """Like Slurm, it is told nothing of failures, and takes the first node that is free."""

        def launch(self, now, token, wanted):
            self.core.machines.hosts._passed_over.clear()
            return super().launch(now, token, wanted)

    rack = FirstFit("refuses", "a", a=1, b=1)
    rack.core.machines.set_limits(1, None)
    job = rack.submit(1)
    rack.until(lambda: rack.saves_on_sound_hosts(job), 600)


def test_at_a_clouds_cap_a_barred_machine_is_exchanged_before_the_job_restarts():
    pool, job = with_spares(0, SLOTS, quota=1)
    bad = job.coordinator
    for _ in range(5):
        crash(pool, job, suspects=[bad], barred=[bad])
        pool.until(lambda: job.size)
    assert bad not in job.members
