"""The idle time that an agent reports."""

import os
from contextlib import closing

import pytest

from ebbtide.base.history import History
from ebbtide.launcher.cores.idle import IdleMeter, idle_s_by_cpu
from ebbtide.launcher.cores.table import WHOLE, Cores, CoreTable
from tests.cores.rig import SharedMachine

OWN = [0, 1, 2, 3]


def idle_cores(cpus, kernel_idle, taken=(0.0,), spun=0.0, whole=0, replays=False):
    """On four cores, over 100 s. `kernel_idle` is each CPU's idle share, and `taken` is what is posted each second."""
    table = CoreTable(Cores.create(4, cpus), History("agent"))
    table.host_cpus = set(kernel_idle)
    table.due_at[2], table.replays[1] = WHOLE, replays
    for core in range(whole):
        table.holder[core] = 2
    meter = IdleMeter(table, 0, dict.fromkeys(kernel_idle, 0.0))
    for second in range(1, 101):
        table.taken_s[1] += taken[second % len(taken)]
        table.spun_s[1] += spun
        meter.read(second, {cpu: share * second for cpu, share in kernel_idle.items()})
    assert meter.core_s == 400
    return pytest.approx(meter.idle_s / 100, abs=0.02)


def test_own_cpus_are_as_idle_as_the_kernel_found_them_whoever_took_the_rest():
    assert idle_cores(OWN, dict.fromkeys(range(8), 0.25), taken=[1.0]) == 1


def test_a_whole_core_is_never_idle():
    assert idle_cores(OWN, {0: 1.0, 1: 1.0, 2: 0.5, 3: 0.0}, whole=2) == 0.5
    assert idle_cores(None, dict.fromkeys(range(8), 1.0), whole=3) == 1


def test_on_a_shared_host_it_is_what_the_jobs_left_but_no_more_than_the_host_had():
    assert idle_cores(None, dict.fromkeys(range(8), 0.5), taken=[3.0]) == 1
    assert idle_cores(None, dict.fromkeys(range(8), 0.05), taken=[3.0]) == 0.4


def test_use_that_is_posted_late_makes_no_idle_time():
    assert idle_cores(None, dict.fromkeys(range(8), 0.5), taken=[5.0, 3.0]) == 0


def test_spinning_is_idle_time():
    assert idle_cores(OWN, dict.fromkeys(OWN, 0.0), taken=[3.0], spun=1.0) == 1


@pytest.mark.parametrize("host_idle", [0.0, 1.0])
def test_a_replays_sleeps_are_its_load_however_busy_the_host_is(host_idle):
    assert idle_cores(OWN, dict.fromkeys(OWN, host_idle), taken=[2.5], replays=True) == 1.5


def test_a_kernel_that_counts_nothing_sets_no_bound():
    assert idle_cores(None, {}, taken=[1.0]) == 3


def test_the_kernel_counts_each_of_our_cpus():
    assert os.sched_getaffinity(0) <= idle_s_by_cpu().keys()


async def test_an_agent_reports_the_core_that_a_sleeping_worker_leaves(tmp_path):
    with closing(SharedMachine(tmp_path)) as machine:
        await machine.boot(2)
        job = machine.submit("job", 1, 1.0, {"blocks": 1, "slow_from": 1, "slow_s": 1e3, "helper": "spend"})
        await machine.advance(job, 1)
        began_s = machine.report.core_s
        await machine.until(lambda: machine.report.core_s > began_s + 4)
        before = machine.report
        await machine.until(lambda: machine.report.core_s > before.core_s + 8)
        share = (machine.report.idle_s - before.idle_s) / (machine.report.core_s - before.core_s)
        assert share == pytest.approx(0.5, abs=0.15)
