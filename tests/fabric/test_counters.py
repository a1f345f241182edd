"""What a worker can learn of a running rank."""

import pytest

from ebbtide.fabric.placement import FixedSize
from ebbtide.fabric.port import Waiting
from tests.fabric.puppets import Puppets

SUM = "world.Allreduce(MPI.IN_PLACE, bytearray(1), MPI.BOR)"


def test_only_collectives_of_all_ranks_are_counted():
    with Puppets(3) as ranks:
        ranks.place([0, 0, 0])
        ranks.tell_all(
            "[each.Barrier() for each in (world, world.Dup(), world.Split(world.rank % 2), MPI.COMM_SELF, world)]"
        )
        ranks.answers()
        assert [port.counters().collectives for port in ranks.ports] == [3] * 3


def test_messages_and_partners_are_counted_across_placements():
    with Puppets(3) as ranks:
        sent, _, taken = (port.counters() for port in ranks.ports)
        for port in ranks.ports:
            port.take_partners()
        for machines in [0, 0, 0], [0, 1, 2]:
            ranks.place(machines)
            ranks.tell(0, "world.Send(bytes(1000), 2)")
            ranks.ask(2, "world.Recv(bytearray(1000), 0)")
            ranks.answer(0)
            ranks.drain()
        sender, _, receiver = (port.counters() for port in ranks.ports)
        assert sender.messages_sent - sent.messages_sent == receiver.messages_taken - taken.messages_taken == 2
        assert sender.bytes_sent - sent.bytes_sent == receiver.bytes_taken - taken.bytes_taken == 2000
        ranks.place([0, 0, 0])
        ranks.tell_all(SUM)
        ranks.answers()
        assert [port.take_partners() for port in ranks.ports] == [[2], [], []]
        assert ranks.ports[0].take_partners() == []


@pytest.mark.parametrize("wait", ["world.Recv(bytearray(99), 1)", "world.Probe(1)"])
@pytest.mark.parametrize("machines", [[0, 0], [0, 1]])
def test_a_waiting_rank_sleeps_and_says_so_and_one_outside_mpi_does_not(machines, wait):
    with Puppets(2) as ranks:
        ranks.place(machines)
        ranks.tell(0, f"[start := time.process_time(), {wait}] and time.process_time() - start")
        ranks.wait_until(lambda: ranks.ports[0].counters().idle_s > 0.5)
        assert ranks.ports[1].counters().idle_s == 0
        ranks.ask(1, "world.send(0, 0)")
        assert ranks.answer(0) < 0.1
        counters = ranks.ports[0].counters()
        assert counters.idle_s == 0 and counters.wait_s > 0.5 and counters.wait_cpu_s < 0.1


def test_the_spin_can_be_changed_within_a_wait():
    with Puppets(2) as ranks:
        ranks.ports[0].set_waiting(Waiting(spin_s=1000))
        ranks.place([0, 0])
        ranks.tell(0, "world.Recv(bytearray(99), 1)")
        ranks.wait_until(lambda: ranks.ports[0].counters().wait_s > 0.2)
        assert not any(ranks.ports[0].counters().idle_s for _ in range(1000))
        ranks.ports[0].set_waiting(Waiting(spin_s=0))
        ranks.wait_until(lambda: ranks.ports[0].counters().idle_s)
        assert ranks.ports[0].counters().awaited == 1


def test_ranks_of_one_worker_wait_through_a_drain_and_are_then_served():
    with Puppets(3) as ranks:
        for port in ranks.ports:
            port.set_waiting(Waiting(spin_s=1000, crowded=True))
        ranks.place([0, 0, 0], workers=[0, 0, 1])
        ranks.tell(0, "world.recv(source=1)")
        ranks.tell(1, "world.send(world.recv(source=2), 0)")
        ranks.wait_until(lambda: all(port.counters().wait_s > 0.2 for port in ranks.ports[:2]))
        ranks.drain()
        ranks.place([0, 0, 0], workers=[0, 0, 0])
        ranks.tell(2, "world.send('late', 1)")
        assert ranks.answer(0) == "late"


def clocks(ranks: Puppets) -> list[int]:
    return [round(port.counters().clock_s / 100) * 100 for port in ranks.ports]


@pytest.mark.parametrize(("cores", "expected"), [([0, 1, 2], [300, 500, 100]), ([0, 0, 1], [400, 600, 100])])
@pytest.mark.parametrize("workers", [[0, 1, 2], [0, 0, 1]])
def test_the_clock_follows_the_critical_path_at_fixed_size_on_any_workers(workers, cores, expected):
    with Puppets(3) as ranks:
        ranks.place([0, 0, 1], workers, fixed_size=FixedSize(cores))
        ranks.tell_all(SUM)
        ranks.answers()
        for rank, line in (2, "work(100)"), (1, "work(100)"), (0, "work(300), world.send(0, 1), world.send(0, 2)"):
            ranks.ask(rank, line)
        ranks.ask(1, "world.recv(), work(200)")
        assert clocks(ranks) == expected
        ranks.drain()
        ranks.place([0, 1, 1])
        ranks.ask(2, "world.recv()")  # sent in the last placement
        ranks.drain()
        assert clocks(ranks) == [*expected[:2], expected[0]]


def test_work_that_is_booked_late_fills_the_time_in_which_its_core_seemed_to_wait():
    with Puppets(3) as ranks:
        ranks.place([0, 0, 0], [0, 0, 1], fixed_size=FixedSize([0, 0, 1]))
        ranks.tell_all(SUM)
        ranks.answers()
        ranks.ask(2, "work(400), world.send(0, 0)")
        ranks.ask(0, "work(200), world.recv()")
        ranks.ask(1, "work(200)")
        assert clocks(ranks) == [400] * 3


def test_ranks_that_run_out_of_turn_share_their_cores_gap_and_send_from_within_it():
    with Puppets(5) as ranks:
        ranks.place([0] * 5, [0] * 5, fixed_size=FixedSize([0, 0, 0, 1, 2]))
        ranks.tell_all(SUM)
        ranks.answers()
        ranks.ask(3, "work(400), world.send(0, 0)")
        ranks.ask(0, "world.recv(), work(100)")
        ranks.ask(1, "work(100), work(100), world.send(0, 4)")
        ranks.ask(2, "work(100), work(200)")
        ranks.ask(4, "world.recv()")
        assert clocks(ranks) == [500, 200, 600, 400, 200]


def test_computing_counts_as_work_and_waiting_does_not():
    with Puppets(2) as ranks:
        ranks.ports[1].set_waiting(Waiting(spin_s=1000))
        ranks.place([0, 0])
        ranks.deliver(0, 1, "start")
        before = [port.counters() for port in ranks.ports]
        ranks.tell(0, "compute(0.3), world.send(0, 1)")
        ranks.ask(1, "world.recv()")
        sender, receiver = (port.counters() for port in ranks.ports)
        assert sender.work_s - before[0].work_s == pytest.approx(0.3, abs=0.1)
        assert receiver.work_s - before[1].work_s < 0.1
        assert receiver.clock_s >= before[0].clock_s + 0.299


def test_a_sleep_reaches_other_ranks_clocks_as_far_as_the_worker_has_allowed_for_it():
    with Puppets(2) as ranks:
        ranks.place([0, 0])
        ranks.deliver(0, 1, "start")
        gains_s = []
        for allowed_s in 0.0, 0.2:
            before = [port.counters() for port in ranks.ports]
            ranks.ports[0].allow_work(before[0].work_s + allowed_s)
            ranks.ask(0, "time.sleep(0.5), world.send(0, 1)")
            ranks.ask(1, "world.recv()")
            gains_s.append(ranks.ports[0].counters().clock_s - before[0].clock_s)
            assert ranks.ports[1].counters().clock_s >= before[0].clock_s + allowed_s
        assert gains_s == pytest.approx([0.0, 0.2], abs=0.1)


@pytest.mark.parametrize("sleepers", [[0], [2], [0, 1, 2]])
def test_a_core_sleeps_once_whether_one_of_its_ranks_sleeps_between_their_turns_or_all_do(sleepers):
    with Puppets(3) as ranks:
        ranks.place([0, 0, 0], fixed_size=FixedSize([0, 0, 0]))
        for step in range(6):
            ranks.tell_all(SUM)
            ranks.answers()
            if step == 2:
                before_s = max(port.counters().clock_s for port in ranks.ports)
            for rank, port in enumerate(ranks.ports):
                ranks.ask(rank, "work(0.5)")
                port.allow_work(port.counters().work_s + 0.1 * (rank in sleepers))
                ranks.ask(rank, "time.sleep(0.1), world.Iprobe(), work(0)" if rank in sleepers else "work(0)")
        assert max(port.counters().clock_s for port in ranks.ports) - before_s == pytest.approx(4 * 1.6, abs=0.15)


@pytest.mark.parametrize(("senders", "expected_s"), [(1, 0.008), (4, 0.032)])
def test_the_ranks_of_a_fixed_size_machine_share_its_network(senders, expected_s):
    with Puppets(8) as ranks:
        ranks.place([0] * 8, fixed_size=FixedSize(machine_cores=4))
        for _ in range(12):
            ranks.tell_all("work(1), world.Barrier()")
            ranks.answers()
            for rank in range(senders):
                ranks.tell(rank, f"world.Send(bytes(10**7), {rank + 4})")
                ranks.ask(rank + 4, f"world.Recv(bytearray(10**7), {rank})")
                ranks.answer(rank)
            sent_s, received_s = (ranks.ports[rank].counters().clock_s for rank in (senders - 1, senders + 3))
        assert received_s - sent_s == pytest.approx(expected_s + 0.001, abs=0.003)


def test_only_the_start_of_the_work_after_each_wait_is_put_down_to_cold_caches():
    with Puppets(2) as ranks:
        ranks.place([0, 0], fixed_size=FixedSize(cold_percent=100))
        ranks.deliver(0, 1, "start")
        before = ranks.ports[1].counters()
        for _ in range(10):
            ranks.tell(1, "world.recv(), compute(0.02), world.send(0, 0)")
            ranks.wait_until(lambda: ranks.ports[1].counters().idle_s)
            ranks.ask(0, "world.send(0, 1), world.recv()")
            ranks.answer(1)
        after = ranks.ports[1].counters()
        assert after.library_s - before.library_s > 10 * 150e-6
        assert after.work_s - before.work_s > 0.19
