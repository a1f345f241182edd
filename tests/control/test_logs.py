"""An orderly stop loses no line of a job's log. A crash loses none that was shown."""

import asyncio
from unittest import mock

import pytest
from msgspec import structs

from ebbtide.agent.logs import RESENT_HEARTBEATS, TASK_BYTES, UNSENT_CHARS, Logs
from ebbtide.client.splicer import Splicer
from ebbtide.control.core.controller import Controller
from ebbtide.control.core.job_events import reports
from ebbtide.control.core.job_log import TAIL_CHARS
from ebbtide.control.shell import leader
from ebbtide.control.shell.long_logs import LongLogs
from ebbtide.job.printed import STDOUT, Printout
from ebbtide.job.spec import CheckpointRef
from ebbtide.protocol.control import LogChunk
from ebbtide.store.blobs import Space
from tests.control.served import serving
from tests.control.world import World

LINES = [f"{number:>999}\n" for number in range(1, 101)]


def send(world: World, agent, job: str, numbers: range) -> None:
    chunks = [LogChunk(job, 1, LINES[number], number + 1) for number in numbers]
    world.core.machine_report(world.now, agent.name, structs.replace(agent.report(), logs=chunks))


def printed(world: World, job: str) -> list[str]:
    return [line.text for _, line in world.core.jobs[job].log.lines if line.seat is not None]


def test_the_next_leader_has_every_line_once_though_the_job_has_ended(world: World) -> None:
    job = world.start()
    agent = world.agents[world.tasks(job)[0].machine]
    send(world, agent, job, range(80))
    assert sum(map(len, printed(world, job))) > TAIL_CHARS
    world.coordinator(job).ends_at = 3
    world.until(lambda: world.status(job).state == "completed")
    world.core.save_logs()
    send(world, agent, job, range(80, 90))
    world.flush()
    world.running = False
    world.run(10)
    world.take_over()
    world.run(1)
    send(world, agent, job, range(70, 100))
    assert printed(world, job) == LINES
    world.until(lambda: job not in world.core.jobs, 60)
    world.run(1)
    assert f"logs/{job}" not in world.store


def test_a_teardown_releases_a_machine_only_after_its_tasks_last_lines(world: World) -> None:
    job = world.start()
    machine = world.tasks(job)[0].machine
    agent = world.agents[machine]
    world.commands.pool.tear_down(world.now, world.key(), save=False)
    world.silent.add(machine)
    world.run(1)
    assert world.status(job).state == "suspended" and machine in world.cloud.live
    send(world, agent, job, range(3))
    world.silent.clear()
    world.until(lambda: machine not in world.cloud.live, 1.5)
    assert printed(world, job) == LINES[:3]


@pytest.mark.parametrize("tasks_end", [True, False])
def test_a_release_waits_for_the_last_lines_but_not_for_ever(world: World, tasks_end: bool) -> None:
    job = world.start()
    machine = world.tasks(job)[0].machine
    agent, ledger = world.agents[machine], world.core.ledger
    agent.obey = lambda orders: []  # so it goes on listing its tasks
    world.until(lambda: ledger.paid_s(world.now, ledger.machines[machine]) < 3, 61)
    world.commands.pool.drain(world.now, world.key(), machine)
    reports.record_checkpoint(
        world.core.jobs[job], world.now, CheckpointRef(100, 1, f"jobs/{job}/100", "sum", final=True)
    )
    world.core.follow_up(world.now, world.core.jobs[job])
    world.run(2.5)
    assert machine in world.cloud.live
    if tasks_end:
        agent.tasks.clear()
        send(world, agent, job, range(3))
        assert printed(world, job) == LINES[:3]
    world.until(lambda: machine not in world.cloud.live, 0.3 if tasks_end else 3)


def test_an_agent_keeps_lines_for_the_next_controller_and_repeats_the_latest() -> None:
    logs, line, sent = Logs(), b"x" * TASK_BYTES, RESENT_HEARTBEATS + 14
    for tick in range(sent + 5):
        logs.add("j", 1, line)
        assert len(logs.take(heartbeat=True, connected=tick < sent)) == (tick < sent)
    logs.resend()
    chunks = logs.take(heartbeat=False)
    assert [chunk.number for chunk in chunks] == list(range(sent + 1 - RESENT_HEARTBEATS, sent + 6))
    assert {chunk.text for chunk in chunks} == {line.decode()}

    for _ in range(1000):
        logs.add("j", 1, line)
        logs.take(heartbeat=True, connected=False)
    text = "".join(chunk.text for chunk in logs.take(heartbeat=True))
    assert len(text) < UNSENT_CHARS + 2 * TASK_BYTES and "bytes of output dropped" in text


@pytest.mark.parametrize("saved_by", ["a reader", "time"])
def test_a_crash_of_the_leader_keeps_a_long_log(world: World, saved_by: str) -> None:
    job = world.start()
    agent = world.agents[world.tasks(job)[0].machine]
    for numbers in range(60), range(60, 63), range(63, 90):
        send(world, agent, job, numbers)
        if saved_by == "a reader":
            world.core.jobs[job].log.save_lines()
        else:
            world.run(61)
        world.flush()
        world.take_over()
        world.run(1)
        assert printed(world, job) == LINES[: numbers.stop]
    send(world, agent, job, range(80, 100))
    assert printed(world, job) == LINES


async def test_a_line_is_recorded_before_it_is_shown(rig) -> None:
    with mock.patch.object(Controller, "add_job", autospec=True, side_effect=Controller.add_job) as added:
        job = (await rig.running())["id"]
    log = added.call_args.args[0].jobs[job].log
    with mock.patch.object(Controller, "save_logs"):  # so that it stops as if it had crashed
        for line in LINES:
            log.append(log.lines[-1][1].at, 1, line)
        shown = (await rig.ok("GET", f"/v1/jobs/{job}/logs"))["lines"]
        await rig.stop(rig.leader.name)
    await rig.start(rig.leader, leading=True)
    assert len(shown) > len(LINES)
    assert (await rig.ok("GET", f"/v1/jobs/{job}/logs"))["lines"][: len(shown)] == shown


@pytest.mark.parametrize("verb", ["cancel", "scale", "resume"])
def test_an_archived_log_outlives_a_request_and_a_crash(world: World, verb: str) -> None:
    job = world.start()
    send(world, world.agents[world.tasks(job)[0].machine], job, range(100))
    world.commands.cancel(world.now, world.key(), job)
    world.until(lambda: job not in world.core.jobs, 60)
    world.core.outbox.spare_bytes = 0
    with world.restoring(job):
        getattr(world.commands, verb)(world.now, world.key(), job, *[2] * (verb == "scale"))
    world.flush()
    world.take_over()
    assert (job in world.core.jobs) == (verb == "resume")
    world.run(20)
    with world.restoring(job):
        assert printed(world, job) == LINES


def test_whole_logs_are_not_recorded_while_the_disk_is_nearly_full(world: World) -> None:
    job = world.start()
    send(world, world.agents[world.tasks(job)[0].machine], job, range(100))
    world.core.outbox.spare_bytes = 50_000
    world.core.save_logs()
    world.flush()
    assert f"logs/{job}" not in world.store
    world.core.outbox.spare_bytes = 500_000
    world.core.jobs[job].log.save_lines()
    world.flush()
    assert f"logs/{job}" in world.store


@pytest.mark.parametrize("after_s", [0, 30, 59, RESENT_HEARTBEATS + 10, "its task's end"])
def test_a_crash_of_the_leader_loses_no_unread_line(world: World, after_s: int | str) -> None:
    job, logs = world.start(), Logs()
    agent = world.agents[world.tasks(job)[0].machine]

    def report() -> None:
        world.core.machine_report(world.now, agent.name, structs.replace(agent.report(), logs=logs.take(True)))

    for first in range(0, len(LINES), 10):
        logs.add(job, 1, "".join(LINES[first : first + 10]).encode())
        report()
    if isinstance(after_s, str):
        logs.end(job, 1)
        report()
        logs, after_s = Logs(), 0  # the machine is released, and can repeat nothing
    for _ in range(after_s):
        world.run(1)
        report()
    world.flush()
    world.take_over()
    world.run(1)
    logs.resend()
    report()
    assert "".join(printed(world, job)).splitlines(keepends=True) == LINES


def test_a_full_log_keeps_its_remarks_and_says_where_lines_are_missing(world: World) -> None:
    log = world.core.jobs[world.start()].log
    for line in LINES * 6:
        log.append(world.now, 1, line)
    texts = [line.text for _, line in log.lines]
    assert "attempt 1 begins" in texts[0] and "lines are missing here" in texts[1]
    assert texts[2:] == (LINES * 6)[2 - len(texts) :]


def test_a_quiet_ranks_unsaved_line_does_not_leave_a_full_log_unremarked(world: World) -> None:
    job = world.core.jobs[world.start()]
    loud = [Printout(0, STDOUT, 1000 * n, line.encode(), world.now, 1, 1) for n, line in enumerate(LINES * 6)]
    chunk = LogChunk(job.id, 1, "", 1 << 30, [Printout(1, STDOUT, 0, b"diverged\n", world.now, 1, 1), *loud])
    job.log.printed(world.now, job.tasks.machines()[0], "", chunk)

    def read(saved: list[Printout]) -> list[str]:
        splicer = Splicer()
        splicer.is_over = False
        splicer.hold([line.printout for _, line in job.log.lines if line.rank is not None])
        lines = [line for one in saved for line in splicer.saved(one)]
        return [line.text for line in [*lines, *splicer.release(0, everything=True)]]

    assert "9 bytes of rank 1's output are missing here, until the next save\n" in read([])
    assert read(chunk.printouts) == ["diverged\n", *LINES * 6]


def test_lines_that_a_crash_of_the_leader_loses_on_a_full_disk_are_marked_as_missing():
    job = (world := World()).start()
    send(world, world.agents[world.tasks(job)[0].machine], job, range(100))
    world.core.outbox.spare_bytes = 0
    world.core.jobs[job].log.save_lines()
    world.flush()
    assert not any("missing" in line.text for _, line in world.core.jobs[job].log.lines)
    world.take_over()
    assert sum("had no room" in line.text for _, line in world.core.jobs[job].log.lines) == 1


def store_long_logs(world, free_bytes=1 << 30):
    async def apply(change):
        change(world.now)

    world.blobs.space = lambda: Space(free_bytes, 1 << 40)
    asyncio.run(LongLogs(world.core, world.blobs, apply).store())
    world.flush()


@pytest.mark.parametrize("has_room_later", [False, True])
@pytest.mark.parametrize("is_down_between", [False, True])
def test_the_checkpoint_store_keeps_the_lines_for_which_the_record_store_has_no_room(is_down_between, has_room_later):
    job = (world := World()).start()
    agent, world.core.outbox.spare_bytes = world.agents[world.tasks(job)[0].machine], 0
    for first in 0, 50:
        send(world, agent, job, range(first, first + 40))
        world.core.jobs[job].log.save_lines()
        send(world, agent, job, range(first + 40, first + 45))  # stored, but not recorded as received
        store_long_logs(world)
        for world.blobs.down in is_down_between, False:
            world.take_over()
            world.core.outbox.spare_bytes = 1 << 30 if has_room_later and first else 0
            send(world, agent, job, range(first + 30, first + (42 if world.blobs.down else 50)))
            world.core.jobs[job].log.save_lines()
            store_long_logs(world)
        assert printed(world, job) == LINES[: first + 50] and not world.core.jobs[job].log.has_gap
    assert len(world.blobs.keys(f"jobs/{job}/log/")) == 2
    world.take_over()
    assert not has_room_later or printed(world, job) == LINES


def test_a_log_does_not_take_the_last_room_in_the_checkpoint_store(world):
    job, world.core.outbox.spare_bytes = world.start(), 0
    send(world, world.agents[world.tasks(job)[0].machine], job, range(100))
    world.core.jobs[job].log.save_lines()
    store_long_logs(world, free_bytes=5 << 20)
    assert not world.blobs.keys(f"jobs/{job}/log/")


async def test_lines_that_were_shown_on_a_nearly_full_disk_outlast_a_crash_of_the_leader(tmp_path, monkeypatch):
    async def shown():
        return [line["text"] for line in (await rig.ok("GET", "/v1/jobs/plume/logs"))["lines"]]

    def keep(self, *arguments, build=Controller.__init__):
        build(self, *arguments)
        cores.append(self)

    cores = []
    monkeypatch.setattr(Controller, "__init__", keep)
    monkeypatch.setattr(leader, "_KEPT_FREE_BYTES", 1 << 60)
    monkeypatch.setattr(leader.LeaderTerm, "_save_logs", mock.AsyncMock())
    monkeypatch.setattr("ebbtide.control.shell.routes.jobs._STORE_LOG_S", 60, raising=False)
    async with serving(tmp_path) as rig:
        job = (await rig.running())["id"]
        for line in LINES:
            cores[-1].jobs[job].log.append(0.0, 1, line)
        assert set(LINES) <= set(before := await shown())
        await rig.stop(rig.leader.name)
        await rig.start(rig.leader, leading=True)
        assert (await shown())[: len(before)] == before
