"""What keeps the controller's work bounded, and what it must not lose by that."""

import asyncio
import socket
import time
from collections import Counter
from collections.abc import Callable
from pathlib import Path

import msgspec
import pytest

from ebbtide.base.work import finish
from ebbtide.cluster import Cluster
from ebbtide.control.core import failure_detector, planning, records, rollcall, uploads, views
from ebbtide.control.core.job_events import allocation
from ebbtide.control.core.machine_packages import MachinePackages
from ebbtide.control.core.outbox import Adopt
from ebbtide.control.core.requests.refusals import BusyError
from ebbtide.control.core.sizing import Sizing
from ebbtide.control.core.store_requests import Discard, Measure
from ebbtide.control.shell.connections import _Connection
from ebbtide.job.spec import JobSpec, Limits
from ebbtide.protocol.api import LimitsChange, job_id
from ebbtide.protocol.control import Orders, TaskOrder
from ebbtide.scheduler import effort
from ebbtide.transport.acceptor import Acceptor
from ebbtide.transport.sockets import listen
from tests.conftest import eventually
from tests.control.standins import StandInAgent
from tests.control.world import World

TALLY = f"{Path(__file__).parent.parent}/cli/tally.py:Tally"
SPEC = JobSpec("job", "job.py:Job", {}, 64, Limits(4, 1, 16), "fixed")


def test_grants_that_do_not_fit_one_pass_follow_in_the_next(world: World, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(effort, "MOST_EFFORT", 1)
    jobs = [world.submit() for _ in range(5)]
    world.until(lambda: world.noted("assignment"))
    assert len(world.noted("assignment")) == 1
    world.until(lambda: all(world.status(job).state == "running" for job in jobs), within_s=3)
    assert [facts["job"] for facts in world.noted("assignment")] == jobs


def test_no_recovery_waits_for_a_later_pass(world: World, monkeypatch: pytest.MonkeyPatch) -> None:
    jobs = [world.start(1) for _ in range(3)]
    monkeypatch.setattr(effort, "MOST_EFFORT", 1)
    for job in jobs:
        world.kill_task(job, *world.tasks(job, "coordinator"))
    world.until(lambda: world.noted("term"))
    assert [facts["term"] for facts in world.noted("assignment")] == [1, 1, 1, 2, 2, 2]


def test_many_rollbacks_come_in_batches_and_each_job_gets_its_own_cores_back(world: World, monkeypatch) -> None:
    jobs = [world.start(3) for _ in range(4)]
    before = [world.status(job).machines for job in jobs]
    monkeypatch.setattr(rollcall, "MOST_TASKS", 1)
    world.notes.clear()
    for job in jobs:
        world.kill_task(job, *world.tasks(job, "coordinator"))
    world.until(lambda: len(world.noted("assignment")) == 4, within_s=3)
    assert [event for event, _ in world.notes if event in ("term", "assignment")] == ["term", "assignment"] * 4
    world.run(3)
    assert [world.status(job).machines for job in jobs] == before


def test_a_machine_gets_one_set_of_orders_for_all_batches_of_rollbacks(world: World, monkeypatch) -> None:
    jobs = [world.start(1) for _ in range(3)]
    monkeypatch.setattr(rollcall, "MOST_TASKS", 1)
    for job in jobs:
        world.kill_task(job, *world.tasks(job, "coordinator"))
    sent = []
    world.crash_when = lambda batch: sent.extend(one for one in batch.messages.values() if isinstance(one, Orders))
    world.run(3)
    assert {frozenset(task.term for task in orders.tasks) for orders in sent} == {frozenset([1]), frozenset([2])}


def test_a_pass_sees_only_the_front_of_a_long_queue_which_still_moves_up_in_order(monkeypatch) -> None:
    monkeypatch.setattr(planning, "_LOOKAHEAD", 2)
    world, asked, demand = World(max_machines=5), set(), allocation.demand
    jobs = [world.submit() for _ in range(20)]
    world.until(lambda: world.status(jobs[4]).state == "running")
    monkeypatch.setattr(allocation, "demand", lambda job, now: asked.add(job.id) or demand(job, now))
    world.run(3)
    assert asked == set(jobs[:7])
    assert all("waiting job" in world.status(job).reason for job in jobs[6:])
    assert "reserved 20" in world.status(jobs[5]).reason
    assert [world.status(job).place.number for job in jobs[5:]] == list(range(1, 16))
    for job in jobs:
        world.until(lambda job=job: world.status(job).state == "running")
        world.commands.cancel(world.now, world.key(), job)
    assert [facts["job"] for facts in world.noted("assignment") if facts["number"] == 1] == jobs


def test_the_fleet_can_be_limited_and_filtered_and_still_counts_every_job() -> None:
    world = World(max_machines=2)
    jobs = [world.submit(name=f"Job {number}") for number in range(12)]
    world.until(lambda: world.status(jobs[1]).state == "running")
    fleet = finish(views.fleet(world.core, world.now, 3))
    assert (fleet.unfinished, fleet.running, fleet.waiting, fleet.omitted) == (12, 2, 10, 9 + 7)
    assert {job.id for job in fleet.jobs} == set(jobs[:3]) and [job.id for job in fleet.queue] == jobs[2:5]
    assert [job.id for job in finish(views.fleet(world.core, world.now, 3, "job 11")).jobs] == jobs[11:]


def test_jobs_do_not_all_save_their_series_at_once_after_a_takeover(world: World) -> None:
    jobs = [world.submit(1) for _ in range(20)]
    world.until(lambda: all(world.status(job).state == "running" for job in jobs))
    world.take_over()
    saved_in: Counter[int] = Counter()
    for second in range(63):
        before = dict(world.store)
        world.run(1)
        saved_in[second] = sum(world.store.get(f"series/{job}") != before.get(f"series/{job}") for job in jobs)
    assert saved_in.total() >= len(jobs) and max(saved_in.values()) <= 4


def test_a_report_reads_the_same_whether_or_not_its_tasks_have_changed() -> None:
    agent, line = StandInAgent("m", "t", 4), _Connection(None, 0.0)  # type: ignore[arg-type]
    for tasks in ([], [1], [1], [1, 2], [1], [1]):
        agent.tasks = {("j", n): TaskOrder("j", 1, n, "worker") for n in tasks}
        report = agent.report()
        assert msgspec.structs.astuple(line.read(msgspec.msgpack.encode(report))) == msgspec.structs.astuple(report)


async def test_waiting_callers_are_accepted_many_a_turn() -> None:
    listener, accepted = listen("127.0.0.1"), list[asyncio.BaseTransport]()

    class Greeter(asyncio.Protocol):
        def connection_made(self, transport: asyncio.BaseTransport) -> None:
            accepted.append(transport)
            transport.close()

    callers = [socket.create_connection(listener.getsockname()) for _ in range(200)]
    acceptor = Acceptor(listener, Greeter)
    for _ in range(20):
        await asyncio.sleep(0)
    acceptor.close()
    for caller in callers:
        caller.close()
    assert len(accepted) == 200


def test_only_an_abandoned_bundle_is_deleted_even_after_a_takeover(
    world: World, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(uploads, "ABANDONED_S", 10.0)
    job = job_id("key")
    abandoned = world.core.uploads.begin(world.now, job)
    world.flush()
    world.take_over()
    retry = world.core.uploads.begin(world.now, job)
    world.flush()
    world.commands.submissions.submit(world.now, "key", SPEC, "sum", retry)
    world.flush()
    world.take_over()
    world.blobs.down = True
    world.run(15)
    world.blobs.down = False
    world.run(30)
    assert [request for request in world.store_requests if not isinstance(request, Measure | Adopt)] == [
        Discard(f"{job}.{abandoned}", abandoned, records.code_key(f"{job}.{abandoned}", abandoned))
    ] * 2
    assert not [key for key in world.store if key.startswith("uploads/")]


def test_a_bundle_that_was_given_up_makes_no_job(world: World, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(uploads, "ABANDONED_S", 1.0)
    upload = world.core.uploads.begin(world.now, job_id("key"))
    world.run(2)
    with pytest.raises(BusyError, match="given up"):
        world.commands.submissions.submit(world.now, "key", SPEC, "sum", upload)
    assert not world.core.jobs


def test_nobody_is_blamed_while_the_fleet_is_still_dialling_a_new_leader(world: World) -> None:
    job = world.start(16)
    coordinators = world.tasks(job, "coordinator")[0].machine
    world.silent = set(world.agents)
    world.take_over()
    world.silent.remove(coordinators)
    world.run(10)
    for machine in sorted(world.silent):
        world.run(4)
        world.silent.remove(machine)
    world.run(10)
    assert (world.status(job).term, world.status(job).workers) == (1, 16)


def test_a_slower_heartbeat_reaches_real_agents_and_coordinators(
    start_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    cluster = start_cluster(tuning={"report_every_s": 2, "quiet_s": 2.75})
    with cluster.client() as client:

        def reports() -> float:
            return float(client.metrics().partition("\nebbtide_reports_total ")[2].split()[0])

        job = client.submit(TALLY, {"until": str(tmp_path / "never")}, workers=2, policy="fixed").id
        eventually(lambda: client.job(job).iteration)
        began, before = time.monotonic(), reports()
        time.sleep(10)
        assert reports() - before < 1.7 * (time.monotonic() - began), "one agent and one coordinator would send 2"
        assert client.job(job).term == 1


def test_a_wide_jobs_tasks_are_recorded_small_and_plain_records_still_open() -> None:
    tasks = records.TasksRecord({n: records.TaskRecord(f"machine-{n // 12}", "worker", 1) for n in range(240)})
    plain, stored = msgspec.msgpack.encode(tasks), records.encode(tasks)
    assert len(stored) < len(plain) / 5
    assert [records.decode("seats/j", data, records.TasksRecord) for data in (plain, stored)] == [tasks, tasks]
    with pytest.raises(ValueError, match="seats/j is damaged"):
        records.decode("seats/j", stored[:-9], records.TasksRecord)


def test_a_deep_queue_is_put_in_order_apart_from_passes_and_no_newcomer_jumps_it(monkeypatch) -> None:
    monkeypatch.setattr(planning, "_LOOKAHEAD", 2)
    monkeypatch.setattr(planning, "_DEEP", 3)
    world, ordered, in_order = World(max_machines=2), [], planning.in_order
    jobs = [world.submit() for _ in range(12)]
    world.until(lambda: world.status(jobs[1]).state == "running")
    monkeypatch.setattr(
        planning, "in_order", lambda some, use: in_order(ordered.append(list(some)) or ordered[-1], use)
    )
    passes = world.core.planner.passes
    for _ in range(8):
        jobs.append(world.submit())
        world.run(0.5)
    assert world.core.planner.passes - passes >= 7 and sum(len(some) > 4 for some in ordered) <= 1
    urgent = world.submit()
    world.commands.change_limits(world.now, world.key(), urgent, LimitsChange(priority=1))
    world.run(6.5)
    jobs.insert(2, urgent)
    assert [world.status(job).place.number for job in jobs[2:]] == list(range(1, 20))
    assert all("waiting job" in world.status(job).reason for job in jobs[3:])
    for job in jobs:
        world.until(lambda job=job: world.status(job).state == "running", within_s=3)
        world.commands.cancel(world.now, world.key(), job)
    assert [facts["job"] for facts in world.noted("assignment") if facts["number"] == 1] == jobs


@pytest.mark.parametrize("large", [False, True])
def test_a_swamped_leader_of_a_large_fleet_recovers_jobs_at_once_and_plans_the_rest_seldom(
    world: World, monkeypatch, large: bool
) -> None:
    job, decided, decide = world.start(8), [], Sizing.decide
    world.run(20)
    monkeypatch.setattr(failure_detector, "_LARGE", 2 if large else 200)
    monkeypatch.setattr(Sizing, "decide", lambda *given: decided.append(world.now) or decide(*given))
    passes = world.core.planner.passes
    for _ in range(6):
        world.core.tick(world.now, unread_since=world.now - 1.5)
        world.run(4)
    for count in world.core.planner.passes - passes, len(decided):
        assert 2 <= count <= 3 if large else count > 15
    world.core.tick(world.now, unread_since=world.now - 1.5)
    world.kill_task(job, *world.tasks(job, "coordinator"))
    world.until(lambda: (world.status(job).term, world.status(job).state) == (2, "running"), within_s=3)


def test_the_last_machines_packages_stand_for_the_next_until_another_reports() -> None:
    known = MachinePackages()
    for machine, version in ("a", "1"), ("b", "2"), ("c", "1"):
        known.reported(machine, {"scipy": version})
    known.forget("b")
    assert known.kinds() == [{"scipy": "1"}, {"scipy": "2"}]
    known.reported("a", {"scipy": "3"})
    assert known.kinds() == [{"scipy": "1"}, {"scipy": "3"}]
