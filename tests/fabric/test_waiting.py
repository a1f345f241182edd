"""When a rank on a shared core sleeps, and what wakes it."""

import os
import signal
import sys
from collections.abc import Iterator
from contextlib import contextmanager

import psutil
import pytest

from ebbtide.fabric import formats
from ebbtide.fabric.events import Counters
from ebbtide.fabric.port import Waiting
from tests.fabric.harness import Ranks
from tests.fabric.puppets import Puppets
from tests.fabric.test_calls import OPEN_MPI_4

SHARED = Waiting(spin_s=30e-6, shared=True)
ROUNDS = 20  # as in polling_loops.c
ASLEEP_AT = 128  # in a box
IN_PYTHON = """
import resource, time
from mpi4py import MPI
world, sleeps = MPI.COMM_WORLD, 0
for _ in range(20):
    world.Barrier()
    sleeps -= resource.getrusage(resource.RUSAGE_THREAD).ru_nvcsw
    request = world.Irecv(bytearray(1), 1) if world.rank == 0 else time.sleep(0.02) or world.Isend(bytes(1), 0)
    while not request.Test(): pass
    sleeps += resource.getrusage(resource.RUSAGE_THREAD).ru_nvcsw
print(sleeps)
"""


def run_loops(command: list[object], waiting: Waiting = SHARED, machines=(0, 0)) -> tuple[list[int], Counters]:
    with Ranks(command, 2) as ranks:
        ranks.ports[0].set_waiting(waiting)
        ranks.place(machines)
        return list(map(int, ranks.finish()[0].split())), ranks.ports[0].counters()


@pytest.mark.parametrize("how", ["test", "testany", "probe", "yield", "sync", "flush", "fetch"])
@pytest.mark.parametrize(("mpi", "machines"), [("mpicc.mpich", [0, 0]), (OPEN_MPI_4, [0, 1])])
def test_a_loop_of_polls_sleeps_on_a_shared_core(build, mpi, machines, how):
    [sleeps], _ = run_loops([build("polling_loops.c", compiler=mpi), how], machines=machines)
    assert sleeps >= ROUNDS / 2


def test_so_does_one_in_python():
    [sleeps], _ = run_loops([sys.executable, "-c", IN_PYTHON])
    assert sleeps >= ROUNDS / 2


@pytest.mark.parametrize("how", ["yield", "flush", "fetch"])
def test_on_its_own_core_the_loop_stays_awake_and_is_no_work(build, how):
    [sleeps], counters = run_loops([build("polling_loops.c"), how], Waiting())
    assert sleeps < ROUNDS / 2
    assert counters.wait_s > counters.work_s


def test_an_interruption_of_a_long_wait_does_not_keep_the_rank_awake_in_later_ones(build):
    [sleeps], _ = run_loops([build("polling_loops.c"), "interrupted"])
    assert sleeps >= ROUNDS / 2


def test_work_between_runs_of_polls_counts_as_work(build):
    _, counters = run_loops([build("polling_loops.c"), "sweep"])
    assert counters.work_s > 0.8 * ROUNDS * 20 * 0.0005


def test_a_rank_whose_loop_has_ended_by_itself_sleeps_in_no_more(build):
    (first, _, last), _ = run_loops([build("polling_loops.c"), "work"])
    assert first > 0 and last == 0


@contextmanager
def stopped_in_a_nap(ranks: Puppets) -> Iterator[None]:
    """Keeps the end of the nap's time from waking rank 0."""
    while True:
        ranks.wait_until(lambda: ranks.ports[0].counters().idle_s)
        os.kill(ranks.pids[0], signal.SIGSTOP)
        ranks.wait_until(lambda: psutil.Process(ranks.pids[0]).status() == psutil.STATUS_STOPPED)
        if ranks.ports[0].counters().idle_s:
            break
        os.kill(ranks.pids[0], signal.SIGCONT)
    yield
    os.kill(ranks.pids[0], signal.SIGCONT)


def wakes(ranks: Puppets, sender: int, line: str) -> bool:
    ranks.ask(sender, f"[{line}] and None")
    return not any(os.pread(ranks.segments[0].descriptor, 4, formats.BOXES_AT + ASLEEP_AT))


def send(tag: int = 0, size: int = 8, call: str = "Isend") -> str:
    return f"kept := world.{call}(bytes({size}), 0, {tag})"


BOTH = "[world.Irecv(bytearray(1 << 20), source) for source in (1, 2)]"
NOTHING = "ctypes.cast(library.getpid, ctypes.c_void_p).value"
SERVE = f"setattr(ctypes.c_void_p.in_dll(library, 'ebbtide_serve_mpi'), 'value', {NOTHING})"
EXPECT = "[library.ebbtide_expect(source, None, None, None, False) for source in (1, 2)]"
DIRECT = "library.ebbtide_send(0, None, None, None, True)"
WAKINGS = {
    "a block's receives": (f"{SERVE}, {EXPECT}, library.ebbtide_await()", [(3, DIRECT), (2, DIRECT), (1, DIRECT)]),
    "a receive": ("world.Recv(bytearray(8), 2)", [(3, send()), (1, send()), (2, send())]),
    "all of several": (f"MPI.Request.Waitall({BOTH})", [(3, send()), (2, send()), (1, send())]),
    "one of several": (f"{BOTH}[1].Wait()", [(1, send()), (2, send())]),
    "any of several": (f"MPI.Request.Waitany({BOTH})", [(3, send()), (1, send())]),
    "any sender": ("world.Recv(bytearray(8))", [(3, send())]),
    "a probe": ("world.Probe(3)", [(3, send())]),
    "a synchronous send": (f"{BOTH}[1].Wait()", [(1, send(call="Issend"))]),
    "a long message": (f"{BOTH}[1].Wait()", [(1, send(size=1 << 20))]),
    "a full ring": ("world.Recv(bytearray(8), 2)", [(1, "[world.Isend(bytes(20000), 0) for _ in range(40)]")]),
    "a background collective": (
        f"[world.Ibcast(bytearray(8), 3), {BOTH}][1][1].Wait()",
        [(3, "world.Ibcast(bytearray(8), 3).Wait()")],
    ),
}


@pytest.mark.parametrize("name", WAKINGS)
def test_a_sleeper_is_woken_by_the_first_message_that_it_can_use(name):
    wait, sends = WAKINGS[name]
    with Puppets(4) as ranks:
        ranks.place([0] * 4)
        ranks.tell_all("world.Barrier()")
        ranks.answers()
        ranks.tell(0, wait)
        with stopped_in_a_nap(ranks):
            assert [wakes(ranks, *each) for each in sends] == [False] * (len(sends) - 1) + [True]
