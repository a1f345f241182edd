"""The table of cores, used by real processes that die or stop at the worst moment."""

import multiprocessing
import os
import select
import signal
import time
from unittest import mock

import pytest

from ebbtide.base.history import History
from ebbtide.launcher.cores.table import Cores, CoreTable
from ebbtide.launcher.cores.turns import Turns
from tests.conftest import eventually


def enqueue(table, job, due_s):
    place, now = table.join(job), time.perf_counter()
    table.due_at[place] = now + due_s
    with table.changing():
        table.waiting[place] = 1.0
    return place


def fail_in_the_lock(cores, fault):
    table = CoreTable(cores, History("worker"))
    enqueue(table, 1, due_s=100)
    with table.changing():
        os.kill(os.getpid(), fault)


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP], ids=lambda fault: fault.name)
def test_a_holder_that_fails_inside_the_lock_loses_the_lock_and_its_core(fault):
    cores = Cores.create(1, None)
    holder = multiprocessing.get_context("spawn").Process(target=fail_in_the_lock, args=(cores, fault))
    holder.start()
    try:
        os.waitid(os.P_PID, holder.pid, os.WEXITED | os.WSTOPPED | os.WNOWAIT)
        time.sleep(0.1)
        table = CoreTable(cores, History("worker"))
        assert table.core_of(enqueue(table, 2, due_s=1)) == 0
    finally:
        holder.kill()
        holder.join()


def test_a_free_core_goes_to_the_waiter_with_the_nearest_deadline():
    cores = Cores.create(1, None)
    tables = [CoreTable(cores, History("worker")) for _ in range(5)]
    places = [enqueue(tables[job], job, due_s) for job, due_s in enumerate([-1e3, 1, 30, 20, 2])]
    table, order = tables[0], []
    while holder := int(table.holder[0]):
        order.append(places.index(holder))
        with table.changing():
            table.release(holder)
    assert order == [0, 1, 4, 3, 2]


@pytest.mark.parametrize(("due_s", "woken"), [(1, [1]), (15, [1]), (30, [])])
def test_a_waiter_wakes_the_worst_holder_if_it_outranks_it(due_s, woken):
    cores = Cores.create(2, None)
    *holders, waiter = (CoreTable(cores, History("worker")) for _ in range(3))
    for job, table in enumerate(holders, 1):
        table.turn_ends_at[enqueue(table, job, due_s=10 * job)] = float("inf")
    enqueue(waiter, 3, due_s)
    readable, *_ = select.select([table.socket for table in holders], [], [], 0)
    assert readable == [holders[number].socket for number in woken]


async def test_a_priority_that_arrives_as_a_core_is_granted_does_not_move_the_start_of_the_turn():
    cores = Cores.create(1, None)
    other, table = (CoreTable(cores, History("worker")) for _ in range(2))
    holder, turns = enqueue(other, 1, due_s=1), Turns(table, "job")
    queued_at = time.perf_counter()
    assert not turns.take(queued_at)
    with other.changing():
        other.release(holder)
        released_at = time.perf_counter()
    with mock.patch("ebbtide.launcher.cores.turns.perf_counter", return_value=queued_at):  # read just before the grant
        turns.prioritise(10)
    assert turns.take(time.perf_counter())
    *_, [(began, _)] = turns.account(0)
    assert began >= round(released_at, 6)


def test_a_core_is_not_handed_over_as_of_a_time_at_which_its_last_holder_still_had_it():
    """The process that hands out the cores loses its own CPU in the middle, as on a starved machine."""
    cores, history, held_until = Cores.create(1, None), mock.Mock(), []
    first, second = CoreTable(cores, history), CoreTable(cores, history)
    holder = enqueue(first, 1, due_s=100)
    time.sleep(0.1)

    def outranks(*_):
        time.sleep(0.05)
        held_until.append(time.perf_counter())
        return True

    with mock.patch.object(second, "outranks", outranks):
        waiter = enqueue(second, 2, due_s=1)
    assert second.core_of(waiter) == 0 and second.core_of(holder) is None
    (taken,) = (call.kwargs["at"] for call in history.note.call_args_list if call.args == ("core_taken",))
    assert held_until[0] <= taken + 1e-6 <= second.charged_at[waiter] + 2e-6


def toggle_waiting(cores):
    waiting = CoreTable(cores, History("worker")).waiting
    while True:
        for place in range(1, len(waiting)):
            waiting[place] = 1.0 - waiting[place]


def test_choosing_a_waiter_survives_a_process_that_changes_the_table_after_losing_the_lock():
    cores = Cores.create(64, None)
    table = CoreTable(cores, History("worker"))
    other = multiprocessing.get_context("spawn").Process(target=toggle_waiting, args=(cores,))
    other.start()
    try:
        eventually(lambda: any(table.waiting))
        chosen = {table._find_best_waiter() for _ in range(20_000)}
        assert len(chosen) > 1 and max(chosen) < len(table.waiting)
    finally:
        other.kill()
        other.join()


def test_a_worker_with_threads_takes_further_cores_only_as_they_come_free():
    cores = Cores.create(3, None)
    table, other = CoreTable(cores, History("worker")), CoreTable(cores, History("worker"))
    neighbour, wide = enqueue(other, 1, due_s=1), enqueue(table, 2, due_s=1)
    assert len(table.widen(wide, 3)) == 2
    with other.changing():
        other.release(neighbour)
    assert table.widen(wide, 3) == [0, 1, 2]
    with table.changing():
        table.release(wide)
    assert not any(table.holder)
