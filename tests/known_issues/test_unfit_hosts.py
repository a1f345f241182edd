"""Hosts that lack something which jobs need, and take work all the same."""

import os
from types import SimpleNamespace

import pytest
from msgspec import structs

from ebbtide.cloud.hosts import survey
from tests.control.test_own_hosts import Rack

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a host's lack is found only by a job")


def test_no_job_spans_hosts_between_which_ranks_cannot_move():
    class Unlike(Rack):
        def _entries(self):
            entries = super()._entries()
            report = entries[0].report
            entries[0].report = structs.replace(report, traits=structs.replace(report.traits, mode="namespaces"))
            return entries

    rack = Unlike(odd=1, a=1, b=1)
    job = rack.submit(3)
    rack.run(30)
    assert not {"odd", "a"} <= set(rack.hosts_of(job))


def test_a_host_tells_the_cluster_that_no_shipped_program_can_run_on_it(monkeypatch):
    usual = survey.measure(1, 1 << 30)
    monkeypatch.setattr(os, "statvfs", lambda _: SimpleNamespace(f_flag=os.ST_NOEXEC))
    assert survey.measure(1, 1 << 30) != usual
