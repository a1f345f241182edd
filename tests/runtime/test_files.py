"""Each checkpoint lists the files that the job had written by then, on every worker that it has had."""

import pytest

from ebbtide.runtime.coordinator.file_list import FileList
from ebbtide.store.files import StoredFile
from tests.runtime.stage import Stage
from tests.sim.tangle import Tangle


def writing(iterations, seed, upload_s):
    stage = Stage(Tangle(iterations=iterations), 3, seed)
    workers = [stage.tasks[task] for task in stage.assignment.workers]
    for worker in workers:
        worker.write_files(upload_s)
    stage.run_to(2)
    return stage, workers


def diaries(stage, ref):
    """By task, the last iteration that its file had seen when the checkpoint took it."""
    return {file.seat: file.modified_ns for file in stage.checkpoints.manifest(ref).files}


@pytest.mark.parametrize("seed", range(4))
def test_the_job_ends_only_after_leavers_and_members_have_stored_their_files(seed):
    stage, workers = writing(20, seed, upload_s=100.0)
    stage.resize(1)
    stage.settle()
    (member,) = (stage.tasks[task] for task in stage.assignment.workers)
    member.files_s = 1.0
    stage.finish_right()
    assert diaries(stage, stage.saved).keys() == {worker.order.task for worker in workers} and stage.term == 1
    assert diaries(stage, stage.saved)[member.order.task] == stage.saved.iteration


@pytest.mark.parametrize("seed", range(6))
@pytest.mark.parametrize("upload_s", [0.01, 50.0])
def test_each_checkpoint_has_the_files_of_its_boundary_from_members_and_leavers(seed, upload_s):
    stage, workers = writing(100_000, seed, upload_s)
    listed = {}  # read as each is saved, since later ones replace it

    def saved(count):
        if stage.saved and stage.saved.iteration not in listed:
            listed[stage.saved.iteration] = diaries(stage, stage.saved)
        return len(listed) >= count and stage.report.settled == stage.assignment.number

    assert stage.run(until=lambda: saved(1))
    stage.resize(1, move_coordinator=bool(seed % 2))
    (member,) = stage.assignment.workers
    stage.tasks[member].files_s = 1.0
    stage.save_now = seed % 2 == 0
    assert stage.run(until=lambda: saved(1))
    enough = len(listed) + 2
    assert stage.run(until=lambda: saved(enough))
    left_at = {note["seat"]: note["iteration"] for note in stage.notes("cleared") if note["seat"] != member}
    tasks = [worker.order.task for worker in workers]
    for iteration, found in listed.items():
        assert found == {task: min(left_at.get(task, iteration), iteration) - 1 for task in tasks}
    assert stage.term == 1


def test_a_job_iterates_on_while_its_files_wait_for_the_store():
    stage, _ = writing(100_000, 0, upload_s=10_000.0)
    stage.save_now = True
    stage.direct()
    assert stage.run(until=lambda: stage.notes("copied"))
    stage.save_now = False
    stage.run_to(200)
    assert not stage.saves and stage.term == 1


def test_a_coordinator_that_has_not_shared_out_the_restored_files_does_not_keep_them_listed():
    """It has taken over since the restore, and so knows only the earlier attempt's list."""
    removed = StoredFile("removed", 0, 1, 0, "", [], blocks=[0])
    unfinished = StoredFile("unfinished", 0, 1, 0, "", [], blocks=[0], is_unfinished=True)
    left = StoredFile("left", 1, 1, 0, "", [])
    listed = FileList([removed, unfinished, left]).at_boundary(9, {2: []})
    assert [(file.name, file.blocks) for file in listed] == [("unfinished", []), ("left", [])]
