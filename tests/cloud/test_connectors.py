"""Slurm's listings, a cloud's late refusals and a roster's restart, each with no real service behind it."""

import json
import math
import socket
import sys
import time
from types import SimpleNamespace
from unittest.mock import MagicMock

import msgspec
import pytest
from click.testing import CliRunner
from msgspec import structs

from ebbtide.cli.cluster import up
from ebbtide.cloud.hosts import choice, messages, roster, survey
from ebbtide.cloud.provider import choice_of
from ebbtide.cloud.slurm import guest
from ebbtide.cloud.slurm.commands import Commands
from ebbtide.cloud.slurm.folder import SharedFolder
from ebbtide.cloud.slurm.guest import EndWatch
from ebbtide.cloud.slurm.provider import SlurmProvider
from ebbtide.cloud.slurm.spec import SlurmSpec
from ebbtide.cloud.spec import Offer
from ebbtide.store.blobs import MARKS
from tests.scheduler.rig import SLOTS, Pool
from tests.scheduler.test_queue import Queue

SQUEUE = """
import json, pathlib, sys
fields = json.loads(pathlib.Path(__file__).with_name("job.json").read_text())
asked = next(word for word in sys.argv if word.lower().startswith("--format="))[9:]
print("|".join(str(fields[name]) for name in asked.split("|")))
"""


def slurm_with(folder, ends_in_s=None, preempted=False):
    """A Slurm whose one job was submitted from `folder`/first, and has run for an hour."""
    now = int(time.time())
    fields = {"%j": "ours:t", "%i": 7, "%T": "RUNNING", "%V": now - 3600, "%S": now - 3600, "%N": "n0", "%h": "OK"}
    fields |= {"%e": now + ends_in_s if ends_in_s else "NONE", "%r": "None", "%Z": f"{folder}/first/ours"}
    (folder / "job.json").write_text(json.dumps(fields | {"PreemptTime": now if preempted else "N/A"}))
    (folder / "squeue").write_text(f"#!{sys.executable}{SQUEUE}")
    (folder / "squeue").chmod(0o755)
    return SlurmSpec(programs=str(folder), folder=str(folder / "first"))


@pytest.mark.parametrize("preempted", [False, True])
async def test_a_machine_with_no_time_limit_sees_its_preemption(tmp_path, preempted):
    spec = slurm_with(tmp_path, preempted=preempted)
    watch = EndWatch(SimpleNamespace(programs=spec.programs, deployment="ours", notice_s=None), "7", {})
    await watch.ask()
    assert (watch._notice_at <= time.time() < watch._ends_at < math.inf) == preempted


async def test_the_listing_tells_of_a_time_limit_that_was_lowered(tmp_path):
    far = await SlurmProvider(slurm_with(tmp_path, ends_in_s=7200), "ours").instances()
    near = await SlurmProvider(slurm_with(tmp_path, ends_in_s=100), "ours").instances()
    assert (far[0].ends_at, near[0].ends_at) == (None, pytest.approx(time.time() + 100, abs=30))


def test_jobs_leave_a_machine_whose_end_only_the_listing_shows():
    pool = Pool()
    queue, job = Queue(pool), pool.submit("job", SLOTS)
    pool.run(3)
    queue.start("q0")
    pool.until(lambda: job.size)
    queue.machines["q0"] = structs.replace(queue.machines["q0"], ends_at=pool.now + 60)
    pool.until(lambda: "q1" in queue.machines, 10)
    queue.start("q1")
    pool.until(lambda: job.members == {"q1": SLOTS}, 10)


@pytest.mark.parametrize(
    ("controller", "nodes", "address"),
    [("head", "head n1", "192.0.2.1"), ("head", "head", "127.0.0.1"), ("localhost", "head n1", "127.0.0.1")],
)
async def test_a_node_that_is_the_controllers_host_offers_an_address_that_others_reach(
    tmp_path, monkeypatch, controller, nodes, address
):
    (tmp_path / "sinfo").write_text(f"#!/bin/sh\nprintf '%s\\n' {nodes}")
    (tmp_path / "sinfo").chmod(0o755)
    monkeypatch.setattr(guest, "_address_towards", {"head": "127.0.0.1", "n1": "192.0.2.1"}.get)
    with socket.create_server(("127.0.0.1", 0)) as listener:
        link = socket.create_connection(listener.getsockname())
        monkeypatch.setattr(socket, "create_connection", lambda *_: link)
        assert await guest._own_address([f"{controller}:7000"], Commands(str(tmp_path))) == address


async def test_a_machine_counts_as_booted_after_the_folder_has_changed(tmp_path):
    spec = structs.replace(slurm_with(tmp_path), folder=str(tmp_path / "second"))
    for name in "first", "second":
        SharedFolder(tmp_path / name / "ours").write_launch("t", b"")
    SharedFolder(tmp_path / "first" / "ours").mark("7")
    assert [one.enlisted for one in await SlurmProvider(spec, "ours").instances()] == [True]


@pytest.mark.parametrize("every_s", [30, 60])
def test_a_frozen_slurm_machine_ends_within_two_minutes_however_old_the_listing(every_s):
    assert SlurmSpec(list_every_s=every_s).seen_frozen_s + every_s <= 110


def test_the_next_choice_is_tried_when_the_cloud_grants_machines_and_then_ends_them():
    pool = Pool(choices=(Offer(type="a"), Offer(type="b")))
    queue = Queue(pool)
    pool.submit("job", SLOTS)
    pool.run(3)
    queue.failed |= dict.fromkeys(queue.machines, "no capacity")
    queue.machines.clear()
    pool.until(lambda: queue.machines)
    assert [choice_of(one.token) for one in queue.machines.values()] == [1]


def test_a_host_that_runs_a_machine_gets_its_name_back_from_one_that_reached_a_new_roster_first():
    listing, traits = roster.Roster(roster.Settings("", 0, "", "")), survey.measure(1, None)
    working = messages.Report("a", "first", 9, traits, machines=[messages.Machine("a-1", "ours", "t", 60.0)])
    twin = messages.Report("a", "second", 1, traits)
    assert [bool(listing._hear(report, object())) for report in (twin, working, twin)] == [True, True, False]


@pytest.mark.parametrize("port", [7001, 7002])
def test_up_says_when_the_rosters_address_has_changed(tmp_path, monkeypatch, port):
    def invite(port):
        invitation = messages.Invitation([f"http://127.0.0.1:{port}"], "token", None, {})
        (tmp_path / "join.json").write_bytes(msgspec.json.encode(invitation))
        cluster = MagicMock(directory=tmp_path, outdated=[])
        cluster.client().__enter__().fleet().limits.max_machines = 1
        return cluster

    invite(7001)
    monkeypatch.chdir(tmp_path)
    monkeypatch.setattr("ebbtide.cluster.cluster.up", lambda *_: invite(port))
    said = CliRunner().invoke(up, ["-C", str(tmp_path)], catch_exceptions=False).output
    assert "The cluster is up" in said
    assert ("join.json" in said) == (port != 7001)


def test_a_host_is_unfit_with_an_empty_mount_point_or_with_no_tracing(tmp_path):
    folders = {"stores.checkpoints": str(tmp_path)}
    assert "mount it" in survey.missing_folder(folders)
    (tmp_path / MARKS).mkdir()
    assert not survey.missing_folder(folders)

    def entry(mode):
        traits = structs.replace(survey.measure(1, None), mode=mode)
        report = messages.Report(mode, "", 0, traits, offer=mode)
        return messages.Entry(report, 0.0, True)

    _, untraced = both = [entry(mode) for mode in ("plain", "untraced")]
    assert "cannot trace" in choice.obstacle(untraced.report) and list(choice.offers(both)) == ["plain"]
    assert not choice.offers([untraced])
