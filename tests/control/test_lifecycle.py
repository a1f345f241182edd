"""A job's table of transitions, what an error in the controller leaves behind, and the interface to a runtime."""

import ast
import contextlib
import random
from collections.abc import Iterator
from itertools import count
from pathlib import Path
from typing import get_args

import pytest

from ebbtide import control
from ebbtide.control.core import lifecycle, records
from ebbtide.control.core.job import Job
from ebbtide.control.core.job_events import recovery, reports
from ebbtide.control.core.lifecycle import TRANSITIONS, TransitionError
from ebbtide.control.core.outbox import AbandonedError, Adopt, Outbox
from ebbtide.control.core.requests.refusals import ConflictError
from ebbtide.job.loading.parsing import parse
from ebbtide.job.spec import CheckpointRef, Ending
from ebbtide.protocol.api import JobState
from ebbtide.protocol.control import Broken, CopyRef
from tests.control.world import World

WITH_A_COPY = {("suspending", lifecycle.Event[name]) for name in ("GRANT", "ROLL_BACK", "CONTINUE_RECOVERING")}


def test_the_table_has_every_state_that_the_api_shows() -> None:
    assert tuple(TRANSITIONS) == get_args(JobState)


def test_only_one_method_changes_a_jobs_state() -> None:
    writers = [
        (path.name, function.name)
        for path in Path(control.__file__).parent.rglob("*.py")
        for function in ast.walk(parse(path.read_text()))
        if isinstance(function, ast.FunctionDef | ast.AsyncFunctionDef)
        for node in ast.walk(function)
        if isinstance(node, ast.Attribute) and isinstance(node.ctx, ast.Store)
        if ast.unparse(node).endswith("record.state")
    ]
    assert writers == [("job.py", "move")]


def test_a_transition_that_the_table_lacks_is_refused_and_changes_nothing(world: World) -> None:
    job = world.core.jobs[world.submit()]
    before = records.encode(job.record)
    with pytest.raises(TransitionError, match="FAIL cannot happen to a job that is queued"), job.transaction(world.now):
        recovery.fail(job, world.now, "it has never run")
    assert records.encode(job.record) == before


def disturb(world: World, job: Job, draw: random.Random) -> None:
    """Does one thing at random that an operator, a runtime or a fault could do to the job."""
    coordinator = world.coordinators.get((job.id, job.tasks.record.in_charge))
    [action] = draw.choices(
        ["suspend", "cancel", "resume", "take over", "break", "freeze", "fail", "finish"], [3, 1, 8, 3, 4, 3, 1, 0.5]
    )
    ending = Ending(3, "rank 0 exited with status 3") if int(world.now) % 2 else None
    if action in ("suspend", "cancel", "resume"):
        with contextlib.suppress(ConflictError):
            getattr(world.commands, action)(world.now, world.key(), job.id)
    elif action == "take over":
        world.take_over()
    elif action == "finish" and job.has_tasks:
        final = CheckpointRef(
            job.record.iteration + 100, job.record.term, f"jobs/{job.id}/end", "sum", final=True, ending=ending
        )
        world.core.store_request_done(world.now, Adopt(job.id, job.record.term, None), final)
    elif action == "finish" and job.record.state == "queued":
        job.record.unsearched = term = job.record.term - 1
        final = CheckpointRef(job.record.iteration + 100, term, f"jobs/{job.id}/end", "sum", final=True, ending=ending)
        world.core.store_request_done(world.now, Adopt(job.id, term, None), final)
    elif coordinator and action == "break":
        coordinator.broken = Broken("a link was reset")
    elif coordinator and action == "freeze":
        coordinator.frozen = not coordinator.frozen
    elif coordinator and action == "fail":
        coordinator.failed = "a typo"


@pytest.mark.long
def test_random_events_take_every_transition_in_the_table_and_need_no_other(monkeypatch: pytest.MonkeyPatch) -> None:
    untaken, draw = {(state, event) for state, row in TRANSITIONS.items() for event in row}, random.Random(0)

    def next_state(state: JobState, event: lifecycle.Event, real=lifecycle.next_state) -> JobState:
        untaken.discard((state, event))
        return real(state, event)

    monkeypatch.setattr(lifecycle, "next_state", next_state)
    for _ in range(400):
        world = World()
        id, has_copies = world.start(2), untaken <= WITH_A_COPY
        for _ in range(100):
            job = world.core.jobs.get(id)
            if job is None or job.record.state == "completed":
                break
            if job.record.state != "recovering" and not (job.record.state == "suspending" and job.has_unsaved_copy):
                assert job.has_tasks == (job.record.state in ("starting", "running", "suspending"))
            if has_copies and job.record.state == "running":
                ref = CheckpointRef(job.record.iteration + 1, job.record.term, f"jobs/{job.id}/copy", "sum")
                reports.record_copy(job, CopyRef(ref, tuple(job.tasks.machines())))
            disturb(world, job, draw)
            world.flush()
            world.run(draw.choice((0, 0, 0.05, 0.1, 0.5, 1)))
        if not untaken:
            return
    pytest.fail(f"never taken: {untaken}")


def live_through_everything(world: World) -> str:
    """One job starts, grows, shrinks, rolls back, is suspended and resumed, and completes."""
    id = world.submit(2)

    def reach(state: JobState, workers: int) -> None:
        world.until(lambda: (world.status(id).state, world.status(id).workers) == (state, workers), 60)

    reach("running", 2)
    for workers in (4, 3):
        world.scale(id, workers)
        reach("running", workers)
    world.until(lambda: world.status(id).saved)
    world.kill_task(id, world.tasks(id)[0])
    world.until(lambda: world.status(id).term == 2, 60)
    reach("running", 3)
    world.commands.suspend(world.now, world.key(), id)
    reach("suspended", 0)
    world.commands.resume(world.now, world.key(), id)
    reach("running", 3)
    world.coordinator(id).ends_at = world.coordinator(id).iteration + 2
    reach("completed", 0)
    return id


def test_an_error_at_any_point_of_a_jobs_change_is_undone_and_the_job_goes_on(monkeypatch: pytest.MonkeyPatch) -> None:
    calls_left, is_armed = 0, False

    def state_of(job: Job) -> tuple[object, ...]:
        orders = {order for machine in world.agents for order in world.core.agents.ordered(machine)}
        stored = records.encode(job.record), records.encode(job.tasks.record)
        return (
            *stored,
            orders,
            job.attempt.broken,
            job.attempt.phase,
            list(job.tasks.members),
            dict(job.tasks.addresses),
        )

    @contextlib.contextmanager
    def transaction(job: Job, now: float, real=Job.transaction) -> Iterator[None]:
        nonlocal is_armed
        before = state_of(job)
        try:
            with real(job, now):
                is_armed = True
                yield
        except ZeroDivisionError:
            assert state_of(job) == before
            raise
        finally:
            is_armed = False

    def failing(real):
        def call(*args: object, **facts: object) -> None:
            nonlocal calls_left
            real(*args, **facts)
            calls_left -= is_armed
            if is_armed and calls_left == 0:
                raise ZeroDivisionError

        return call

    monkeypatch.setattr(Job, "transaction", transaction)
    monkeypatch.setattr(Outbox, "write", failing(Outbox.write))
    monkeypatch.setattr(Outbox, "note", failing(Outbox.note))
    for fail_at in count(1):
        world, calls_left = World(), fail_at
        world.errors = []
        id = live_through_everything(world)
        if calls_left > 0:
            break
        [error] = world.errors
        assert id in error and error.endswith("ZeroDivisionError\n")
        assert [facts["term"] for facts in world.noted("term")] == [2, 3] and len(world.noted("ended")) == 1
        log = world.core.jobs[id].log.snapshot()
        assert [resize.to_workers for resize in log.resizes] == [4, 3]
        assert any("was undone" in line.text for _, line in log.lines)
    assert fail_at > 40


@pytest.mark.parametrize("during", ["a command", "a machine's report", "a reply of the cloud"])
def test_after_an_error_that_cannot_be_undone_nothing_is_recorded_or_shown(
    world: World, monkeypatch: pytest.MonkeyPatch, during: str
) -> None:
    job, core = world.start(), world.core
    agent = world.agents[world.tasks(job)[0].machine]
    world.kill_task(job, world.tasks(job)[0])
    core.committed()
    assert core.is_recorded(world.now, job)
    with monkeypatch.context() as patch, pytest.raises(ZeroDivisionError):
        patch.setattr(Outbox, "note", lambda *_, **__: 1 / 0)
        if during == "a command":
            world.scale(job, 6)
        elif during == "a machine's report":
            core.machine_report(world.now, agent.name, agent.report())
        else:
            core.machines.terminated(world.now, [], None)
    assert core.pending and not core.is_recorded(world.now, job) and not core.is_being_recorded(world.now, job)
    with pytest.raises(AbandonedError):
        core.step(world.now)
    world.take_over()
    world.until(lambda: (world.status(job).term, world.status(job).state) == (2, "running"))
    assert world.status(job).pinned is None
