"""A job's runtime under killed workers, lost messages and a store that is down."""

import pytest

from ebbtide.launcher import interface as ranks
from ebbtide.protocol.agent_settings import Timeouts
from ebbtide.runtime.actions import SendReport
from ebbtide.runtime.coordinator import checkpointer
from ebbtide.runtime.coordinator.failures import CAUSE_S
from ebbtide.runtime.coordinator.watchdog import Watchdog
from ebbtide.store.checkpoint import CheckpointStore, Draft
from ebbtide.store.manifest import Piece, name_of
from tests.runtime.stage import Stage
from tests.sim.ring import Ring
from tests.sim.tasks import MemoryBlobs


@pytest.mark.parametrize("seed", range(30))
def test_workers_killed_among_resizes_cost_only_time(seed):
    stage = Stage(Ring(iterations=100), 4, seed)
    draw = stage.kernel.random
    for _ in range(6):
        if stage.run(draw.uniform(0.5, 12)):
            break
        if stage.report:
            stage.resize(draw.randint(1, 8), move_coordinator=draw.random() < 0.3)
        stage.run(draw.uniform(0, 1))
        draw.choice([task for task in stage.tasks.values() if task.alive and task.order.role == "worker"]).kill()
    stage.finish_right()


def test_a_reset_link_between_members_starts_a_new_attempt():
    stage = Stage(Ring(), 3)
    stage.run_to(5)
    one, other, _ = stage.report.members
    stage.tasks[one].link(other)  # as after a move between them
    stage.tasks[one].reset_link(other)
    assert stage.run(2, until=lambda: stage.term == 2), "it must not be left to the watchdog"
    stage.finish_right()
    assert stage.term == 2


def test_a_reset_link_between_ranks_starts_a_new_attempt_once_no_crash_explains_it():
    stage = Stage(Ring(), 3)
    stage.run_to(5)
    stage.members[0].ranks.break_link()
    assert stage.run(CAUSE_S + 2, until=lambda: stage.term == 2), "it must not be left to the watchdog"
    stage.finish_right()
    assert stage.term == 2


def test_messages_that_never_arrive_start_a_new_attempt():
    stage = Stage(Ring(), 6)
    stage.run_to(5)
    stage.kernel.cuts.add(("host1", "host2"))
    assert stage.run(45, until=lambda: stage.term == 2)
    stage.finish_right()


def test_a_long_message_is_not_given_up_while_its_bytes_arrive():
    stage = Stage(Ring(), 6)
    stage.run_to(5)
    stage.kernel.cuts.add(("host1", "host2"))
    stage.habits.received_bytes = lambda shell: 1000 * stage.kernel.now * (shell.host == "host2")
    assert not stage.run(120, until=lambda: stage.term == 2)
    stage.kernel.cuts.clear()
    stage.finish_right()


def test_ranks_that_cannot_reach_each_other_name_both_their_machines():
    stage = Stage(Ring(), 6)
    stage.run_to(5)
    one, *_, other = stage.members
    reports = []
    stage.before(SendReport, None, lambda _, action: reports.append(action.report))
    one.after(0, one.core.on_event, ranks.Crashed("no route to host", "machine", unreached=min(other.ranks.here)))
    assert stage.run(1, until=lambda: stage.term == 2)
    assert next(report for report in reports if report.broken).unreachable == [one.order.task, other.order.task]
    stage.finish_right()


@pytest.mark.parametrize("victim", ["manifest", "state", "image"])
@pytest.mark.parametrize("inline_bytes", [0, checkpointer.INLINE_BYTES])
def test_a_damaged_checkpoint_is_never_restored(victim, inline_bytes, monkeypatch):
    """Whether the workers read it, or the coordinator does for them."""
    monkeypatch.setattr(checkpointer, "INLINE_BYTES", inline_bytes)
    stage = Stage(Ring(iterations=200, model="state only" if victim == "state" else "python"), 3)
    assert stage.run(until=lambda: len(stage.saves) == 2)
    good, bad = stage.saves
    extents = stage.checkpoints.manifest(bad).extents
    key = bad.key if victim == "manifest" else next(extent.key for extent in extents if extent.kind == victim)
    for copy in stage.ground.blobs.keys(key):  # a manifest has two
        data = bytearray(stage.ground.blobs.objects[copy])
        data[len(data) // 2] ^= 1
        stage.ground.blobs.objects[copy] = bytes(data)
    stage.tasks[stage.report.members[0]].kill()
    stage.finish_right()
    assert min(note["iteration"] for note in stage.notes("computed") if note["term"] == 3) == good.iteration
    assert not [note for note in stage.notes("computed") if note["term"] == 2]


def test_a_store_that_is_down_delays_saving_visibly_and_loses_nothing():
    stage = Stage(Ring(iterations=150), 3)
    stage.ground.blobs.down = True
    assert not stage.run(2000)
    assert (stage.report.iteration, stage.report.save_trouble.text, stage.saves) == (150, "the store is down", [])
    stage.ground.blobs.down = False
    stage.finish_right()
    assert stage.term == 1


def test_a_job_iterates_on_while_no_controller_records_its_saves():
    stage = Stage(Ring(iterations=150), 3)
    stage.recording = False
    stage.run_to(150)
    stage.recording = True
    stage.finish_right()


def test_old_checkpoints_are_collected():
    stage = Stage(Ring(iterations=300), 3)
    assert stage.run(until=lambda: len(stage.saves) == 5)
    stage.run(2)
    kept = {int(key.split("/")[3].split("-")[0]) for key in stage.ground.blobs.keys("jobs/j/state/")}
    assert kept == {save.iteration for save in stage.saves[-2:]}


def test_a_coordinator_that_wakes_deletes_nothing_of_a_later_attempt():
    """The later attempt has gone back to the start, so its iterations are lower than the sweeper's."""
    store, pieces = CheckpointStore(MemoryBlobs(), "j"), [Piece("state", 0, memoryview(b"x"))]
    saves = {at: store.commit(Draft(*at, pieces, [], None, b"", False)) for at in [(9, 1), (20, 2), (90, 2), (5, 3)]}
    store.blobs.put(store.new_files_key(5, 3) + ".0", [b"file"])
    later = {key for key in store.blobs.objects if name_of(key) == (5, 3)}
    store.sweep(90, 2)
    store.sweep_files(saves[90, 2][1])
    assert set(map(name_of, store.blobs.objects)) == {(90, 2), (5, 3)}
    store.discard_rolled_back(2, None)
    assert later <= store.blobs.objects.keys()


def test_constant_data_that_an_older_release_stored_outlasts_its_checkpoint():
    store, pieces = CheckpointStore(MemoryBlobs(), "j"), [Piece("constant", 0, memoryview(b"mesh"))]
    extents = store.store(1, 1, pieces)
    store.sweep(5, 1)
    assert list(store.read(extents)) == pieces


def assert_a_stall_ends_service(stage, coordinator, worker):
    worker.pause()
    stage.run(15)
    assert coordinator.serving
    stage.run(10)
    assert not coordinator.serving
    worker.resume()


def test_a_job_that_gets_nowhere_does_not_keep_its_machines_on():
    stage = Stage(Ring(iterations=150), 3)
    stage.recording = False
    stage.run_to(5)
    coordinator, worker = stage.tasks[stage.report.task].core, stage.tasks[stage.report.members[0]]
    assert_a_stall_ends_service(stage, coordinator, worker)
    stage.run_to(20)
    assert coordinator.serving
    stage.run_to(150)
    assert not coordinator.serving


@pytest.mark.parametrize("when", ["setup", "result"])
def test_a_job_that_stalls_outside_its_iterations_does_not_keep_its_machines_on(when):
    stage = Stage(Ring(iterations=20), 3)
    coordinator = stage.tasks[stage.assignment.coordinator].core

    def has_come():
        current = coordinator.attempt.rounds.current
        return current and (when == "setup" or current.final)

    assert stage.run(until=has_come)
    worker = stage.tasks[min(stage.assignment.workers)]
    assert_a_stall_ends_service(stage, coordinator, worker)
    stage.finish_right()


@pytest.mark.parametrize(("iteration_s", "off_after_s"), [(1, 110), (15, 110), (36, 110), (100, 300)])
def test_a_stalled_job_keeps_its_machines_for_110_s_or_three_iterations(iteration_s, off_after_s):
    watchdog, now = Watchdog(0.0, 600.0), 0
    while not watchdog.overdue(iteration_s):
        watchdog.tick(now := now + 1, None, iteration_s)
    assert now - 1 + Timeouts().abandoned_s == off_after_s


def test_a_job_below_its_fixed_size_gets_as_much_longer_than_stall_s():
    stage = Stage(Ring(iterations=300), 4, stall_s=10)
    stage.run_to(5)
    stage.resize(1)
    assert stage.run(until=lambda: len(stage.report.members) == 1)
    stage.run(2)
    stage.tasks[stage.report.members[0]].pause()
    assert not stage.run(40, until=lambda: stage.term == 2)
    assert stage.run(25, until=lambda: stage.term == 2)


def test_a_new_coordinator_knows_that_the_jobs_steps_are_long():
    stage = Stage(Ring(iterations=300), 2)
    stage.run_to(2)

    def is_served_through_a_long_step():
        coordinator, worker = stage.tasks[stage.assignment.coordinator].core, stage.tasks[min(stage.assignment.workers)]
        assert stage.run(until=lambda: coordinator.attempt.rounds.current)
        iteration = coordinator.attempt.rounds.iteration
        worker.pause()
        stage.run(125)
        is_served = coordinator.serving
        worker.resume()
        assert stage.run(until=lambda: coordinator.attempt.rounds.iteration > iteration)
        return is_served

    while not stage.saved or stage.saved.iteration < 20:
        is_served_through_a_long_step()
    stage.begin_term(2)
    assert is_served_through_a_long_step()
