"""Where ranks run on a machine with no CPUs of its own, and where they may bind themselves on any."""

import asyncio
import os
import random
import sys
from contextlib import closing
from unittest import mock

import pytest

from ebbtide.base import linux
from ebbtide.base.history import History
from ebbtide.client.submission import JobConfig, prepare
from ebbtide.launcher.cores import host_cpus
from ebbtide.launcher.cores.floating import Reading
from ebbtide.launcher.cores.table import WHOLE, Cores, CoreTable
from ebbtide.launcher.cores.worker_core import WorkerCore
from tests.cores.rig import SharedMachine
from tests.cores.test_dedicated import cpus_of, ranks_of


@pytest.fixture
def table():
    """Three cores, on CPUs 0 to 2 of a host that has six."""
    table = CoreTable(Cores.create(3, [0, 1, 2]), History("worker"))
    table.cpus, table.host_cpus = None, set(range(6))
    return table


def keep(table, place, *cores):
    table.due_at[place] = WHOLE
    for core in cores:
        table.holder[core] = place
    return list(cores)


def watch(table, monkeypatch, whole, idle_cpus, queued=0.5, taken=0.0):
    """For three seconds, in which the rank is queued for that share. `taken` is what floating ranks use."""
    monkeypatch.setattr(host_cpus, "MOVE_CHANCE", 1)
    worker = host_cpus.HostCpus(table)
    for now in 1, 2, 3:
        monkeypatch.setattr(
            host_cpus, "idle_s_by_cpu", lambda at=now: {cpu: at * (cpu in idle_cpus) for cpu in range(6)}
        )
        table.taken_s[1] += taken
        worker.look(now, {0: Reading(now * (1 - queued), now * queued)}, whole)
    return worker


def test_a_worker_with_threads_leaves_crowded_cpus_for_idle_ones(table, monkeypatch):
    assert watch(table, monkeypatch, keep(table, 1, 0, 1), idle_cpus={4, 5}).is_crowded
    assert set(table.floating_cpus[:2]) == {4, 5}


def test_a_worker_that_has_its_cpu_to_itself_stays(table, monkeypatch):
    assert not watch(table, monkeypatch, keep(table, 1, 0), idle_cpus={4, 5}, queued=0.05).is_crowded
    assert table.floating_cpus == [0, 1, 2]


def test_it_changes_places_with_a_free_core_but_never_joins_a_worker_whose_rank_naps(table, monkeypatch):
    keep(table, 2, 1)
    watch(table, monkeypatch, keep(table, 1, 0), idle_cpus={1, 2})
    assert table.floating_cpus == [2, 1, 0]


@pytest.mark.parametrize(("taken", "moves"), [(2.5, 1), (2.95, 0)])
def test_floating_ranks_move_a_core_only_if_strangers_and_not_they_themselves_fill_it(table, monkeypatch, taken, moves):
    watch(table, monkeypatch, [], idle_cpus={4, 5}, taken=taken)
    assert len(set(table.floating_cpus) - {0, 1, 2}) == moves and len(set(table.floating_cpus)) == 3


async def test_no_two_workers_of_a_machine_are_pinned_to_one_cpu(tmp_path):
    count = min(len(os.sched_getaffinity(0)), 4)
    with closing(SharedMachine(tmp_path)) as machine:
        await machine.boot(count)
        job = machine.submit("job", count, None, {"blocks": count, "helper": "sleep", "block_s": 0.05})
        await machine.advance(job, 3)
        await machine.until(lambda: sorted(map(len, cpus_of(machine, job))) == [1] * count)


def test_a_worker_that_takes_a_core_on_the_cpu_of_another_keeps_its_own(table):
    keep(table, 2, 1)
    table.move_cores(keep(table, 1, 0), [1])
    assert table.floating_cpus == [0, 1, 2]


async def test_workers_keep_apart_on_a_machine_with_more_cores_than_its_host(monkeypatch):
    monkeypatch.setattr(os, "sched_getaffinity", lambda pid: {0, 1})
    monkeypatch.setattr(linux, "current_cpu", lambda: 0)
    cores, tenants = Cores.create(8, None), mock.Mock(cpu_s=lambda: 0.0, readings=dict)
    workers = [WorkerCore(CoreTable(cores, History("worker")), "job", tenants) for _ in range(3)]
    for worker in workers[::2]:
        worker.follow(is_running=True, is_member=True, is_held=False)
    assert [worker.cpus for worker in workers[::2]] == [{0}, {1}]


BINDS = """
import os, sys
from mpi4py import MPI
while True:
    os.sched_setaffinity(0, [int(sys.argv[1])])
    sum(range(100_000))
"""


@pytest.mark.parametrize("claim", [None, 1.0], ids=["whole", "shared"])
async def test_ranks_that_keep_binding_themselves_to_one_cpu_still_have_their_workers_cores(tmp_path, claim):
    cpus = random.sample(list(os.sched_getaffinity(0)), 2)
    (folder := tmp_path / "program").mkdir()
    (folder / "binds.py").write_text(BINDS)
    command = [sys.executable, "binds.py", str(cpus[0])]
    made = prepare(JobConfig(command=command, workers=2, directory=str(folder), name="binds"))
    with closing(SharedMachine(tmp_path)) as machine:
        await machine.boot(2, cpus=cpus)
        job = machine.launch(made.spec, made.code, 2, claim, environment=made.environment.variables)
        await machine.advance(job, 1)
        await machine.until(lambda: len(ranks_of(machine, job)) == 2)
        await machine.advance(job, 2)
        for _ in range(10):
            await asyncio.sleep(0.05)
            assert cpus_of(machine, job) == ({frozenset(cpus)} if claim else {frozenset([cpu]) for cpu in cpus})
