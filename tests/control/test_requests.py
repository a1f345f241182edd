"""A keyed request has one outcome, and what was refused or never granted does not hold a job up later."""

import pytest

from ebbtide.control.core.requests.refusals import ConflictError, InvalidError, UnknownError
from ebbtide.protocol.api import LimitsChange, PoolChange
from tests.control.served import SUBMISSION
from tests.control.test_sharing import Told
from tests.control.verbs import handler
from tests.control.world import World


def ask(world: World, verb: str, *args: object, key: str = ""):
    with world.restoring(str(args[0])):
        return handler(world.commands, verb)(world.now, key or world.key(), *args)


def reach(world: World, job: str, state: str) -> None:
    world.until(lambda: world.status(job).state == state, 60)


def change_leader(world: World) -> None:
    world.flush()
    world.take_over()


def test_a_request_for_an_unknown_job_does_not_hit_a_later_job_of_that_name(world):
    for verb in "delete", "cancel", "suspend", "resume", "unpin":
        with pytest.raises(UnknownError):
            ask(world, verb, "night", key=verb)
    with pytest.raises(UnknownError):
        world.scale("night", 2, "scale")
    job = world.start(name="night")
    change_leader(world)
    for verb in "cancel", "suspend", "resume", "unpin":
        with pytest.raises(UnknownError):
            ask(world, verb, "night", key=verb)
    with pytest.raises(UnknownError):
        world.scale("night", 2, "scale")
    ask(world, "cancel", job)
    reach(world, job, "cancelled")
    with pytest.raises(UnknownError):
        ask(world, "delete", "night", key="delete")
    assert world.status(job).pinned is None


def test_refused_limits_and_pool_changes_stay_refused(world):
    job = world.start()
    world.scale(job, 8)
    requests = [
        (ConflictError, lambda: ask(world, "change_limits", job, LimitsChange(max_workers=6), key="limits")),
        (InvalidError, lambda: ask(world, "change_pool", PoolChange(spare_machines=30), key="pool")),
    ]
    for _ in range(2):
        for refusal, request in requests:
            with pytest.raises(refusal):
                request()
        ask(world, "unpin", job)
        ask(world, "change_pool", PoolChange(max_machines=40))
        change_leader(world)
    assert (world.status(job).limits.max_workers, world.core.machines.limits.spare_machines) == (16, 0)


def test_a_resumption_that_found_no_room_stays_refused():
    world = World(max_jobs=1)
    first = world.submit()
    ask(world, "cancel", first)
    second = world.submit()
    for _ in range(2):
        with pytest.raises(ConflictError, match="unfinished jobs already"):
            ask(world, "resume", first, key="resume")
        ask(world, "cancel", second)


def test_a_drain_keeps_its_key_when_its_machine_is_forgotten(world):
    job = world.start(8)
    first, second = world.status(job).machines
    assert ask(world, "drain", first, key="drain").draining
    world.until(lambda: first not in world.core.ledger.machines, 600)
    change_leader(world)
    assert ask(world, "drain", first, key="drain").state == "gone"
    with pytest.raises(ConflictError, match="different request"):
        ask(world, "drain", second, key="drain")


def test_submissions_and_other_requests_cannot_share_a_key(world):
    running, archived = world.start(key="a"), world.submit(key="b")
    ask(world, "cancel", archived, key="c")
    world.until(lambda: archived not in world.core.jobs)
    for key in "ab":
        with pytest.raises(ConflictError, match="different request"):
            ask(world, "suspend", running, key=key)
    with pytest.raises(ConflictError, match="different request"):
        world.submit(key="c")


def test_a_repeated_teardown_names_the_same_jobs(world):
    job = world.start()
    assert ask(world, "tear_down", True, key="down") == [job]
    reach(world, job, "suspended")
    change_leader(world)
    assert ask(world, "tear_down", True, key="down") == [job]
    with pytest.raises(ConflictError, match="different request"):
        ask(world, "tear_down", False, key="down")


def test_a_teardown_hurries_only_the_jobs_that_it_names(world):
    stuck, late = world.start(), world.start()
    world.run(7)
    world.coordinator(stuck).saves, reached = False, world.status(late).iteration
    ask(world, "tear_down", True, [stuck])
    assert (world.status(stuck).state, world.status(late).state) == ("suspended", "suspending")
    reach(world, late, "suspended")
    assert world.status(late).saved >= reached


def test_a_repeat_is_not_taken_for_a_request_about_a_later_job_with_the_id(world):
    job = world.submit_uploaded("nightly")
    ask(world, "cancel", job, key="cancel")
    ask(world, "delete", job)
    world.until(lambda: not world.core.retention.erasing, 60)
    assert world.submit_uploaded("nightly") == job
    with pytest.raises(ConflictError, match="Nothing was done to the present one"):
        ask(world, "cancel", job, key="cancel")
    assert world.status(job).state == "queued"


@pytest.mark.parametrize("second_key", ["nightly", "another"], ids=["by id", "by name"])
def test_a_script_that_is_run_again_has_no_request_confirmed_for_its_new_job(world, second_key):
    def requests(name):
        return [
            lambda: world.commands.scale(world.now, "scale", name, 2),
            lambda: world.commands.put(world.now, "put", name, "edit", "deck", world.commands.find(name).full_id),
            lambda: world.commands.cancel(world.now, "cancel", name),
            lambda: world.commands.delete(world.now, "delete", name),
        ]

    first = world.submit_uploaded("nightly")
    for request in requests(name := first if second_key == "nightly" else "job"):
        request()
    world.until(lambda: not world.core.retention.erasing, 60)
    requests(name)[-1]()  # a plain repeat is still answered
    second = world.submit_uploaded(second_key)
    for request in requests(name):
        with pytest.raises(ConflictError, match="an earlier job"):
            request()
    assert (status := world.status(second)).state == "queued" and not (status.pinned or status.edit)


async def test_a_request_that_was_carried_out_is_not_refused_once_its_job_is_deleted(rig):
    await rig.ok("POST", "/v1/jobs", SUBMISSION)
    requests = {"scale": {"workers": 2}, "suspend": None, "cancel": None, "delete": None}
    for _ in range(2):
        for verb, body in requests.items():
            await rig.ok("POST", f"/v1/jobs/plume/{verb}", body, key=f"_{verb}")


async def test_a_malformed_wait_pins_nothing(rig):
    await rig.ok("POST", "/v1/jobs", SUBMISSION)
    assert (await rig.ask("POST", "/v1/jobs/plume/scale?wait=5s", {"workers": 2}))[0] == 400
    assert (await rig.ok("GET", "/v1/jobs/plume"))["pinned"] is None


@pytest.mark.parametrize("saved_first", [False, True])
def test_a_suspension_on_request_outranks_a_shutdown(world, saved_first):
    job = world.start()
    ask(world, "tear_down", True)
    if saved_first:
        reach(world, job, "suspended")
    ask(world, "suspend", job)
    reach(world, job, "suspended")
    change_leader(world)
    assert world.status(job).stop_cause == "request"


def test_a_suspension_is_not_called_off_during_a_shutdown():
    world = World(suspend_s=5)
    job = world.start()
    world.coordinator(job).saves = False
    ask(world, "suspend", job)
    ask(world, "tear_down", True)
    assert world.until(lambda: world.status(job).state != "suspending") > 4
    assert (world.status(job).state, world.status(job).stop_cause) == ("suspended", "request")


def crowded() -> tuple[World, str]:
    """A job of 2 workers beside one of 4, under a quota of 8 cores."""
    world = World(max_machines=2)
    world.start(4)
    return world, world.start(2)


@pytest.mark.parametrize("earlier", [None, 3])
def test_a_refused_pin_gives_way_to_the_one_before_it(earlier):
    world, job = crowded()
    if earlier:
        world.scale(job, earlier)
        world.until(lambda: world.status(job).request.state == "granted")
    world.scale(job, 6)
    world.scale(job, 7)
    ask(world, "cancel", job)
    reach(world, job, "cancelled")
    change_leader(world)
    ask(world, "resume", job)
    reach(world, job, "running")
    status = world.status(job)
    assert (status.request.state, status.pinned, status.workers) == ("refused", earlier, earlier or 2)


@pytest.mark.parametrize("stop", ["suspension", "crash"])
def test_a_job_starts_again_though_its_scaling_request_still_waits(stop):
    world, job = crowded()
    world.scale(job, 7)
    world.run(3)
    if stop == "crash":
        world.kill_task(job, world.tasks(job)[0])
    else:
        ask(world, "suspend", job)
        reach(world, job, "suspended")
        ask(world, "resume", job)
    world.until(lambda: world.status(job).term == 2 and world.status(job).state == "running")
    assert (world.status(job).workers, world.status(job).request.state) == (2, "queued")
    ask(world, "change_pool", PoolChange(max_machines=3))
    world.until(lambda: world.status(job).request.state == "granted")


@pytest.mark.parametrize("stop", ["suspend", "cancel"])
def test_a_resumed_job_is_admitted_at_its_fixed_size(stop):
    world = World(max_machines=2)
    job = world.start(2, policy="static")
    world.coordinator(job).busy = 0.99
    world.until(lambda: world.status(job).workers > 4, 600)
    ask(world, stop, job)
    world.until(lambda: not world.status(job).workers)
    world.start(4)
    ask(world, "resume", job)
    world.start(1)
    reach(world, job, "running")


def test_a_size_is_granted_only_on_whole_cores():
    world = World(max_machines=2)
    other, job = world.start(4), world.start(4, most=8, policy="adaptive")
    world.core.jobs[job].sizing.policy = Told(6, 3.0)
    world.until(lambda: world.status(job).workers > 4 and world.status(job).claim, 300)
    world.run(10)
    world.scale(job, size := world.status(job).workers)
    world.run(20)
    assert world.status(job).request.state == "queued"
    ask(world, "cancel", other)
    world.until(lambda: world.status(job).request.state == "granted")
    assert (world.status(job).workers, world.status(job).claim) == (size, None)
