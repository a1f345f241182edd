"""Jobs that start after others, in virtual time."""

import pytest

from ebbtide.control.core.requests.refusals import ConflictError
from ebbtide.job.spec import JobSpec, Limits
from ebbtide.store.trees import SHARED, SavedTree
from tests.control.test_backlog import shown_at_once
from tests.control.test_queue import ask, runs, states
from tests.control.world import World


def after(world: World, *jobs: str) -> str:
    spec = JobSpec("job", "job.py:Job", {}, 64, Limits(1, 1, 16), "fixed")
    return world.commands.submissions.submit(
        world.now, world.key(), spec, "sum", after=[world.core.jobs[id] for id in jobs]
    ).id


@pytest.mark.parametrize("landed", [0, 1, 2, 99])
def test_jobs_start_once_all_have_completed_wherever_a_commit_is_cut_short(landed: int) -> None:
    world = World(max_machines=2)
    first, second = world.start(), world.start()
    *_, both = [after(world, first, second) for _ in range(250)]  # too many for one atomic step
    world.run(1)
    world.coordinator(first).ends_at = 8
    world.crash_when = lambda _: landed if world.core.jobs[first].ended else None
    world.until(lambda: not world.running)
    world.take_over()
    world.until(lambda: first not in world.core.jobs, 300)
    world.take_over()
    world.run(10)
    assert (world.status(both).state, world.status(both).reason) == ("queued", f"it waits for {second} to complete")
    world.coordinator(second).ends_at = world.coordinator(second).iteration + 1
    world.until(lambda: world.status(both).place)
    assert world.status(second).state == "completed"


def test_an_end_that_comes_during_a_commit_is_not_shown_before_the_next_commit(world: World) -> None:
    first = world.start()
    after(world, first)
    world.run(1)
    (core := world.core).committed()
    core.step(world.now)  # whose commit is under way
    world.coordinator(first).ends_at = world.coordinator(first).iteration + 1
    world.flush = lambda: None
    world.until(lambda: core.jobs[first].ended)
    assert not core.is_being_recorded(world.now, first)
    core.committed(world.now)
    assert not core.is_recorded(world.now, first) and shown_at_once(world, first).state == "running"
    core.step(world.now)
    assert shown_at_once(world, first).state == "running"
    core.committed()
    assert shown_at_once(world, first).state == "completed"


def test_a_long_chain_is_cancelled_whole_and_resumed_in_order(world: World) -> None:
    chain = [world.submit()]
    for _ in range(1100):
        chain.append(after(world, chain[-1]))
    ask(world, "cancel", chain[0])
    assert not world.core.active
    assert world.status(chain[-1]).reason == f"it was to start after {chain[-2]}, which was cancelled"
    with pytest.raises(ConflictError, match="resume that first"):
        ask(world, "resume", chain[1])
    for job in chain[:3]:
        ask(world, "resume", job)
    world.coordinator(runs(world, chain[0])).ends_at = 9
    runs(world, chain[1])
    assert states(world, *chain[:4]) == ["completed", "running", "queued", "cancelled"]


def test_a_shutdown_may_end_a_job_that_others_await(world: World) -> None:
    first = world.start()
    second = after(world, first)
    world.run(2)
    ask(world, "cancel", first)
    assert world.status(first).state == "suspending"
    world.commands.pool.tear_down(world.now, world.key(), save=False)
    world.until(lambda: states(world, first, second) == ["cancelled"] * 2)


@pytest.mark.parametrize("copy", [SavedTree(SHARED, 0, 0, "_/case"), "it is damaged"])
def test_a_job_waits_for_its_copy_of_anothers_files_which_a_new_leader_still_owes(world: World, copy) -> None:
    source = world.core.jobs[first := world.start()]
    spec = JobSpec("job", "job.py:Job", {}, 64, Limits(1, 1, 16), "fixed")
    second = world.commands.submissions.submit(world.now, "key", spec, "sum", after=[source], files_from=source).id
    assert not world.core.dependencies.due_for_files()
    world.coordinator(first).ends_at = 8
    world.until(lambda: world.status(first).state == "completed")
    with pytest.raises(ConflictError, match="has no copy of them yet"):
        ask(world, "delete", first)
    world.run(5)
    world.take_over()
    world.run(30)
    assert f"the files of {first} are copied" in world.status(second).reason
    (due,) = world.core.dependencies.due_for_files()
    world.core.files_copied(world.now, due, copy)
    world.run(1)
    world.take_over()
    assert not world.core.dependencies.needing_files_of(first)
    if isinstance(copy, str):
        assert world.status(second).reason.endswith("cannot be had: it is damaged")
        ask(world, "resume", second)
        assert world.core.dependencies.due_for_files()
    else:
        runs(world, second)


@pytest.mark.parametrize("is_older_record", [False, True])
@pytest.mark.parametrize("first_completes", [True, False])
def test_the_end_of_one_job_is_never_taken_for_that_of_another_with_its_id(world, first_completes, is_older_record):
    def submit_follower(prep: str) -> str:
        post = after(world, prep)
        if is_older_record:
            world.core.jobs[post].record.awaits = (prep,)
            world.core.jobs[post].save()
            world.flush()
            world.take_over()
        return post

    def complete(prep: str) -> None:
        world.coordinator(runs(world, prep)).ends_at = 8
        world.until(lambda: world.status(prep).state == "completed")

    post = submit_follower(prep := world.submit_uploaded("prep"))
    ask(world, "cancel", post)
    complete(prep) if first_completes else ask(world, "cancel", prep)
    ask(world, "delete", prep)
    world.until(lambda: not world.core.retention.erasing, 60)
    world._saved.pop(f"jobs/{prep}", None)  # the world knows a job by its id alone
    assert world.submit_uploaded("prep") == prep
    if first_completes:
        post = submit_follower(prep)
        ask(world, "cancel", prep)
    else:
        complete(prep)
    world.until(lambda: world.status(post).state == "cancelled")
    world.flush()
    world.take_over()
    with world.restoring(post), pytest.raises(ConflictError, match=r"resume that first|has been deleted"):
        ask(world, "resume", post)
