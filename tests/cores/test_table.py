"""The table of cores, used by real processes that die or stop at the worst moment."""

import multiprocessing
import os
import signal
import time

import pytest

from ebbtide.history import History
from ebbtide.runtime.core_table import Cores, CoreTable


def enqueue(table, job, due_s, eligible_s=0.0):
    place, now = table.join(job), time.perf_counter()
    table.due_at[place], table.eligible_at[place], table.share[place] = now + due_s, now + eligible_s, 1.0
    with table.changing():
        table.waiting[place] = 1.0
    return place


def fail_in_the_lock(cores, blow):
    table = CoreTable(cores, History("worker"))
    enqueue(table, 1, due_s=100)
    with table.changing():
        os.kill(os.getpid(), blow)


@pytest.mark.parametrize("blow", [signal.SIGKILL, signal.SIGSTOP], ids=lambda blow: blow.name)
def test_a_holder_that_fails_inside_the_lock_loses_the_lock_and_its_core(blow):
    cores = Cores.create(1, None)
    holder = multiprocessing.get_context("spawn").Process(target=fail_in_the_lock, args=(cores, blow))
    holder.start()
    try:
        os.waitid(os.P_PID, holder.pid, os.WEXITED | os.WSTOPPED | os.WNOWAIT)
        time.sleep(0.1)
        table = CoreTable(cores, History("worker"))
        assert table.core_of(enqueue(table, 2, due_s=1)) == 0
        assert not table.suspended()
    finally:
        holder.kill()
        holder.join()


def test_a_free_core_goes_to_the_eligible_waiter_with_the_nearest_deadline():
    cores = Cores.create(1, None)
    tables = [CoreTable(cores, History("worker")) for _ in range(5)]
    priorities = [(-1e3, 0), (1, 100), (30, 0), (20, 0), (2, 100)]
    places = [
        enqueue(table, job, *priority) for job, (table, priority) in enumerate(zip(tables, priorities, strict=True))
    ]
    table, order = tables[0], []
    while holder := int(table.holder[0]):
        order.append(places.index(holder))
        with table.changing():
            table.release(holder)
    assert order == [0, 3, 2, 1, 4]
