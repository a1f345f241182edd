"""The final states are saved before the result hook runs, and checkpoints go on with no controller."""

from ebbtide.store import markers
from ebbtide.store.blobs import StoreFullError
from ebbtide.store.images import ImageWriter
from tests.runtime.stage import Stage
from tests.sim.ring import Ring


def stored_iterations(stage):
    return {int(key.split("/")[3].partition("-")[0]) for key in stage.ground.blobs.keys("jobs/j/state/")}


def test_a_failing_result_hook_costs_no_iteration():
    stage = Stage(Ring(iterations=7), 3)
    stage.habits.has_typo = lambda shell: shell.order.term == 1
    assert stage.run()
    assert "NameError" in stage.report.failed
    assert (stage.saved.iteration, stage.saved.stopped, stage.saved.final) == (7, True, False)
    stage.begin_term(5)
    stage.finish_right()
    assert {note["term"] for note in stage.notes("computed")} == {1}


def test_checkpoints_go_on_unrecorded_in_bounded_space_and_publish_each_output_once():
    stage = Stage(Ring(iterations=500), 3)
    stage.recording = False
    while len(stage.notes("offer")) < 8:
        stage.run(1)
        assert len(stored_iterations(stage)) <= 3
    newest = stage.notes("offer")[-1]["iteration"]
    stage.recording = True
    stage.run(2)
    assert stage.saved.iteration == newest
    stage.finish_right()


def test_a_coordinator_whose_attempt_is_closed_deletes_nothing_and_stops_saving():
    stage = Stage(Ring(iterations=600), 3)
    stage.recording = False
    stage.run(until=lambda: len(stage.notes("offer")) == 3)
    stage.run(1)
    adopted = markers.adopt(stage.ground.blobs, "j", 1, None)
    assert adopted.key == stage.notes("offer")[-1]["key"]
    stage.run(60)
    assert len(stage.notes("offer")) == 4
    stage.saves.append(adopted)
    stage.recording = True
    stage.begin_term(2)
    stage.finish_right()


def test_a_failure_is_reported_only_with_the_newest_checkpoint():
    stage = Stage(Ring(iterations=200), 3)
    stage.habits.has_typo = lambda shell: True
    stage.recording = False
    assert not stage.run(200)
    assert stage.report.has_newer
    stage.recording = True
    assert stage.run()
    assert (stage.saved.iteration, "NameError" in stage.report.failed) == (200, True)


def test_each_output_is_stored_with_one_checkpoint_only():
    """Readers skip records from before a batch's iterations, so they would not show output that is stored again."""
    stage = Stage(Ring(iterations=200), 2)
    stage.finish_right()
    store = stage.checkpoints
    batches = list(store.batches(store.manifest(stage.saved).output_links, -1))
    stored = [(one.iteration, one.block) for batch in batches for part in batch.extents for one in store.records(part)]
    assert len(batches) > 2
    assert sorted(stored) == [(step, rank) for step, rank, _ in stage.job.answer().outputs]


def test_a_job_whose_images_never_fit_the_store_still_stores_its_result(monkeypatch):
    def store(*_, **__):
        raise StoreFullError("it has no room for the libraries")

    monkeypatch.setattr(ImageWriter, "store", store)
    Stage(Ring(iterations=100), 3).finish_right()
