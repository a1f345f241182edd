"""A placement that has failed is not repeated while an untried host is free."""

import asyncio
import os
import random
from types import SimpleNamespace
from unittest.mock import AsyncMock, MagicMock, patch

import pytest
from msgspec import structs

from ebbtide.cloud.hosts.messages import host_of
from ebbtide.launcher import interface, resident
from ebbtide.protocol.control import Broken
from tests.control.standins import StandInAgent
from tests.control.test_own_hosts import Rack
from tests.control.test_queue import ask, runs


class Faulty(Rack):
    """The `bad` hosts refuse every task, or break every attempt without a name, or have every move to them declined."""

    def __init__(self, fault, bad, **sizes):
        super().__init__(**sizes)
        self.fault, self.bad = fault, set(bad)

    def _advance(self):
        for job in self.core.active.values():
            on_bad = {n: task.machine for n, task in job.tasks.by_number.items() if host_of(task.machine) in self.bad}
            for number, machine in on_bad.items() if self.fault == "refuses" else ():
                if (agent := self.agents.get(machine)) and (job.full_id, number) in agent.tasks:
                    agent.store_use, agent.changed = {"pid": 0}, True
                    agent.ended[job.full_id, number] = "no space left", "machine"
            if coordinator := self.coordinators.get((job.full_id, job.tasks.record.in_charge)):
                coordinator.decline = "connection refused" if on_bad and self.fault == "declines" else None
                coordinator.frozen = bool(on_bad) and self.fault == "refuses"
                if self.fault == "stalls" and on_bad.keys() & set(coordinator.members):
                    coordinator.broken = Broken("no progress")
        super()._advance()

    def saves_on_sound_hosts(self, job):
        return self.status(job).saved and self.hosts_of(job) and self.bad.isdisjoint(self.hosts_of(job))


def test_a_job_that_two_hosts_cannot_start_goes_to_a_third():
    rack = Faulty("refuses", "ab", a=2, b=2, c=2, d=2)
    job = rack.submit(2)
    rack.until(lambda: rack.saves_on_sound_hosts(job), 120)


def test_a_job_that_stalls_on_a_pair_of_hosts_tries_another():
    rack = Faulty("stalls", "b", a=1, b=1, c=1)
    job = rack.submit(2, least=2)
    rack.until(lambda: rack.saves_on_sound_hosts(job), 120)


def test_a_move_that_one_host_keeps_declining_goes_to_another():
    rack = Faulty("declines", "b", a=1, b=1, c=1)
    job = rack.start(1)
    rack.cordon("a")
    rack.until(lambda: rack.hosts_of(job) == ["c"], 120)


def test_a_saved_job_finds_the_one_free_host_that_computes_as_it_does(monkeypatch):
    def report(agent, plain=StandInAgent.report):
        return structs.replace(plain(agent), arithmetic="old" if host_of(agent.machine) == "old" else "new")

    monkeypatch.setattr(StandInAgent, "report", report)
    rack = Rack(old=1, **dict.fromkeys("abcdefgh", 2))
    for host in "abcdefgh":
        rack.cordon(host)
    job = rack.start(1)
    rack.until(lambda: rack.status(job).saved)
    ask(rack, "suspend", job)
    rack.until(lambda: not rack.taken, 200)
    for host in "abcdefgh":
        rack.cordon(host, None)
    ask(rack, "resume", job)
    runs(rack, job, 60)


@pytest.mark.parametrize("fault", ["refuses", "stalls"])
@pytest.mark.parametrize("seed", range(20))
def test_a_job_gets_to_sound_hosts_whichever_others_are_bad(fault, seed):
    draw = random.Random(seed)
    workers = draw.randint(1, 3)
    rack = Faulty(fault, draw.sample("abcdefg", draw.randint(1, 5 - workers)), **dict.fromkeys("abcdefg", 1))
    job = rack.submit(workers, least=workers)
    rack.until(lambda: rack.saves_on_sound_hosts(job), 600)


def test_a_job_that_no_host_can_start_fails_and_holds_none():
    rack = Faulty("refuses", "abc", a=1, b=1, c=1)
    job = rack.submit(1)
    rack.until(lambda: rack.status(job).state == "failed" and not rack.taken, 1000)


async def events_of_a_start(monkeypatch, tmp_path, flags=0, why_no_python=None):
    """What a rank reports if its program may not be run, with its scratch folder mounted with these flags."""
    monkeypatch.setattr(os, "statvfs", lambda _: SimpleNamespace(f_flag=flags))
    monkeypatch.setattr(resident, "why_no_python", lambda *_: why_no_python)
    monkeypatch.setattr(resident, "command_for", MagicMock())
    monkeypatch.setattr(resident.Rank, "start", AsyncMock(side_effect=PermissionError(13, "Permission denied")))
    rank = MagicMock(_set_up=AsyncMock(return_value=(None, "")), _files=None, _emit=(events := []).append)
    rank._household.settings.scratch, rank._household.settings.spec.python.path = tmp_path, tmp_path / "python"
    rank._household.settings.spec.configure_mock(environment=None, ships_python=False)
    with pytest.raises(asyncio.CancelledError):
        await resident.Resident.start(rank, None)
    return [type(event) for event in events]


async def test_a_noexec_scratch_folder_ends_only_the_attempt(monkeypatch, tmp_path):
    assert await events_of_a_start(monkeypatch, tmp_path) == [interface.Failed]
    assert await events_of_a_start(monkeypatch, tmp_path, os.ST_NOEXEC) == [interface.Crashed]


def test_at_the_cap_a_bad_host_is_exchanged_for_another():
    rack = Faulty("refuses", "a", a=1, b=1)
    rack.core.machines.set_limits(1, None)
    job = rack.submit(1)
    rack.until(lambda: rack.saves_on_sound_hosts(job), 600)


def test_at_the_cap_a_job_leaves_a_host_on_which_it_stalls():
    rack = Faulty("stalls", "b", a=1, b=1, c=1)
    rack.core.machines.set_limits(2, None)
    job = rack.submit(2, least=2)
    rack.until(lambda: rack.saves_on_sound_hosts(job) or rack.status(job).term > 5, 600)
    assert rack.saves_on_sound_hosts(job)


def test_a_job_that_stalls_on_every_host_fails_in_the_end_and_can_be_resumed():
    rack = Faulty("stalls", "abc", a=1, b=1, c=1)
    job = rack.submit(2, least=2)
    rack.until(lambda: rack.status(job).state == "failed" or rack.status(job).term > 60, 10_000)
    assert not rack.status(job).saved and "without progress" in rack.status(job).error
    rack.bad.clear()
    ask(rack, "resume", job)
    rack.until(lambda: rack.saves_on_sound_hosts(job), 600)


async def test_a_host_that_lacks_a_programs_python_ends_only_the_attempt(monkeypatch, tmp_path):
    assert interface.Failed not in await events_of_a_start(monkeypatch, tmp_path, why_no_python="it is not there")


def test_a_job_whose_untraced_ranks_may_have_changed_outside_files_runs_again_only_on_request(world):
    held = world.core.jobs[job := world.start()]
    held.record.ran_untraced = True  # as an earlier release has recorded
    held.save()
    world.run(2)
    world.kill_machine(world.tasks(job)[0].machine)
    world.take_over()
    world.until(lambda: world.status(job).error or world.status(job).term > 1, 60)
    assert "cannot be undone" in (world.status(job).error or "")
    ask(world, "resume", job)
    runs(world, job, 60)


def test_a_job_gets_off_a_bad_node_of_a_cloud_that_is_told_only_which_machines_have_failed():
    class FirstFit(Faulty):
        """Like Slurm, it takes the first node that is free and not excluded."""

        def launch(self, now, token, wanted):
            with patch.object(type(self.core.machines.hosts), "last", [*map(host_of, self.core.machines.passed_over)]):
                return super().launch(now, token, wanted)

    rack = FirstFit("refuses", "a", a=1, b=1)
    rack.core.machines.set_limits(1, None)
    job = rack.submit(1)
    rack.until(lambda: rack.saves_on_sound_hosts(job), 600)
