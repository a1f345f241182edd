"""Hosts that lack something which jobs need, and take work all the same."""

import contextlib
import os
import socket
from pathlib import Path
from types import SimpleNamespace

import pytest
from msgspec import structs

from ebbtide.base.service import ServiceError
from ebbtide.cloud.hosts import host, survey
from ebbtide.cloud.slurm import guest
from ebbtide.runtime.worker import rank_setup
from tests.control.test_own_hosts import Rack

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a host's lack is found only by a job")


def test_an_untraced_host_needs_no_shared_folder():
    launch = SimpleNamespace(spec=SimpleNamespace(program=None, entry="job.py:Job"), shared=None)
    context = SimpleNamespace(launch=launch, order=SimpleNamespace(job="j", term=1), code=Path(), scratch=Path())
    site = rank_setup._site(context, is_traced=False)
    assert site.mode != "shared" or site.shared


def test_an_empty_mount_point_is_not_taken_for_the_checkpoint_folder(tmp_path):
    assert survey.missing_folder({"stores.checkpoints": str(tmp_path)})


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


def test_a_scratch_folder_in_which_no_program_can_run_is_refused(tmp_path, monkeypatch):
    monkeypatch.setattr(os, "statvfs", lambda _: SimpleNamespace(f_flag=os.ST_NOEXEC))
    with contextlib.suppress(ServiceError), host.open_site(tmp_path, "a"):
        raise AssertionError("the folder was accepted")


async def test_a_slurm_node_that_is_the_controllers_host_offers_an_address_that_others_reach(monkeypatch):
    with socket.create_server(("127.0.0.1", 0)) as controller:
        link = socket.create_connection(controller.getsockname())
        monkeypatch.setattr(socket, "create_connection", lambda *_: link)
        assert await guest._own_address(["head:7000"]) != "127.0.0.1"
