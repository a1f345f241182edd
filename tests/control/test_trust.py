"""What a job may reach follows all who have had a hand in it, and a right counts when it is used."""

import pytest
from msgspec import structs

from ebbtide.base.work import finish
from ebbtide.control.core import views
from ebbtide.control.core.callers import OPERATOR, Caller, Right
from ebbtide.control.core.commands import Commands
from ebbtide.control.core.requests.refusals import ConflictError, InvalidError, TooLargeError
from ebbtide.job.spec import Interpreter, JobSpec, Limits, Program, ShippedEnvironment
from ebbtide.protocol import api
from ebbtide.protocol.data import InputPiece

SPEC = JobSpec("job", "job.py:Job", {}, 64, Limits(2, 1, 16), "fixed")
OLGA, BOB = Caller("olga", "operator"), Caller("bob", "user")


@pytest.fixture(autouse=True)
def _users(world):
    for user in OLGA, BOB:
        world.commands.users.add_user(world.now, world.key(), api.NewUser(user.name, user.role, None))


def as_(world, caller):
    return Commands(world.core, caller, Right.STEER)


def start(world, caller, spec=SPEC, **more):
    job = as_(world, caller).submissions.submit(world.now, world.key(), spec, "sum", **more).id
    world.until(lambda: world.status(job).state == "running")
    return job


def saved(world, job):
    world.until(lambda: world.core.jobs[job].work.restorable, 120)
    return world.core.jobs[job]


def walls(world, job):
    """What the machines have been told."""
    orders = [
        order for machine in world.core.jobs[job].tasks.machines() for order in world.core.agents.ordered(machine)
    ]
    return {order.is_isolated for order in orders if order.job == world.core.jobs[job].full_id}


def suspend(world, job):
    world.commands.suspend(world.now, world.key(), job)
    world.until(lambda: world.status(job).state == "suspended")


def resume(world, job, caller=OPERATOR, **change):
    as_(world, caller).resume(world.now, world.key(), job, api.Resume(**change))
    world.until(lambda: world.status(job).state == "running")


def share(world, job):
    world.commands.share(world.now, world.key(), job, api.Share("bob", "steer"))


def put(world, caller, job):
    as_(world, caller).put(world.now, key := world.key(), job, key, "go.sh", world.core.jobs[job].full_id)
    world.flush()


def test_a_former_operators_job_is_isolated_from_its_next_attempt_on(world):
    job = start(world, OLGA)
    world.commands.users.change_user(world.now, world.key(), "olga", api.UserChange(role="user"))
    world.flush()
    world.take_over()
    world.scale(job, 4)
    world.until(lambda: world.status(job).workers == 4)
    assert walls(world, job) == {False}  # the tasks of one attempt agree
    with pytest.raises(ConflictError, match="runs with an operator's rights"):
        put(world, Caller("olga", "user"), job)
    suspend(world, job)
    resume(world, job)
    assert walls(world, job) == {True}


@pytest.mark.parametrize("gift", ["an edit", "unsaved paths"])
def test_an_operators_job_is_isolated_once_a_user_has_given_it_anything(world, gift):
    share(world, job := start(world, OLGA))
    with pytest.raises(ConflictError, match="Suspend it first"):
        put(world, BOB, job)
    suspend(world, job)
    resume(world, job, BOB)
    assert walls(world, job) == {False} and not world.core.jobs[job].provenance.has_others_work
    suspend(world, job)
    if gift == "an edit":
        put(world, BOB, job)
    world.take_over()
    resume(world, job, BOB, unsaved=("/srv/keys",) if gift == "unsaved paths" else ())
    assert walls(world, job) == {True} and world.core.jobs[job].provenance.has_others_work


def test_a_guests_standard_input_counts_like_an_edit(world):
    spec = structs.replace(SPEC, entry="", program=Program(["sh"], stdin_stream="stream"))
    share(world, operators := start(world, OLGA, spec))
    with pytest.raises(ConflictError, match="runs with an operator's rights"):
        as_(world, BOB).admit_input(world.now, world.key(), operators, InputPiece(0, b"id"))
    his = start(world, BOB, spec)
    as_(world, BOB).admit_input(world.now, world.key(), his, InputPiece(0, b"id"))
    assert not world.core.jobs[his].provenance.has_others_work
    as_(world, OLGA).admit_input(world.now, world.key(), his, InputPiece(2, b"id"))
    world.flush()
    world.take_over()
    assert world.core.jobs[his].provenance.has_others_work


def test_a_chain_keeps_the_mark_of_a_users_work(world):
    second = start(world, OLGA, source=saved(world, start(world, BOB)))
    third = start(world, OLGA, source=saved(world, second))
    own = start(world, OLGA, source=saved(world, start(world, OLGA)))
    world.take_over()
    marks = {job: (walls(world, job), world.core.jobs[job].provenance.has_others_work) for job in (second, third, own)}
    assert marks == {second: ({True}, True), third: ({True}, True), own: ({False}, False)}


def test_an_older_record_with_an_edit_may_hold_anybodys_work(world):
    put(world, BOB, edited := start(world, BOB))
    plain = start(world, BOB)
    for job in edited, plain:
        world.core.jobs[job].record.has_others_work = None
    assert [world.core.jobs[job].provenance.has_others_work for job in (edited, plain)] == [True, False]


def test_its_owners_first_edit_does_not_make_an_older_job_anybodys(world):
    (job := world.core.jobs[start(world, BOB)]).record.has_others_work = None
    put(world, BOB, job.id)
    assert job.record.edits and not job.provenance.has_others_work


def test_a_machine_names_only_the_jobs_that_its_viewer_may_see(world):
    hers, his = start(world, OLGA), start(world, BOB)
    for caller, jobs in (BOB, {his}), (Caller("wall", "viewer"), {hers, his}):
        machines = finish(views.machines(world.core, caller))
        assert {job for machine in machines for job in machine.jobs} == jobs
        assert sum(machine.used for machine in machines) == 4


@pytest.mark.parametrize(
    "fields",
    [
        {"program": Program(["cat"], stdin="/etc/hostname")},
        {"program": Program(["cat"], stdin="a/../../b")},
        {"program": Program(["cat"], stdin="a\0")},
        {"program": Program(["cat"], directory=["/a/../../b"])},
        {"program": Program(["cat"], python=Interpreter("/bin/\0", [], {}, False))},
        {"program": Program(["cat", "\0"])},
        {"program": Program([])},
        {"program": Program(["cat"]), "entry": "../../job.py:Job"},
        {"program": Program(["cat"]), "directory": ["/.."]},
        {"directory": ["relative"]},
        {"own": ["/a/.."]},
        {"environment": ShippedEnvironment(["/../a"], "0" * 64, 1)},
    ],
)
def test_each_path_of_a_spec_must_be_what_its_field_says(world, fields):
    with pytest.raises(InvalidError, match=r"`\.\.`|NUL|needs a command"):
        start(world, BOB, structs.replace(SPEC, **fields))


def test_a_spec_that_would_not_fit_one_write_is_refused(world):
    with pytest.raises(TooLargeError):
        start(world, BOB, environment=api.Environment(contents="x" * (1 << 20)))
    with pytest.raises(TooLargeError):
        start(world, BOB, structs.replace(SPEC, exact_params={"x" * (1 << 20): b""}))


def test_inherited_unsaved_paths_count_towards_their_limit(world):
    first, second = (structs.replace(SPEC, unsaved=[f"/{part}" * 1000]) for part in "ab")
    with pytest.raises(InvalidError, match="unsaved paths take over"):
        world.commands.submissions.vet_source(second, saved(world, start(world, BOB, first)))
