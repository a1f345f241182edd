"""No worker is ended in good order before the files that the job wrote there are stored."""

import pytest

from tests.runtime.stage import Stage
from tests.sim.tangle import Tangle


def writing(iterations, seed, upload_s):
    stage = Stage(Tangle(iterations=iterations), 3, seed)
    workers = [stage.tasks[task] for task in stage.assignment.workers]
    for worker in workers:
        worker.write_files(upload_s)
    stage.run_to(2)
    return stage, workers


@pytest.mark.parametrize("seed", range(4))
def test_the_job_ends_only_after_leavers_and_members_have_stored_their_files(seed):
    stage, workers = writing(20, seed, upload_s=100.0)
    stage.resize(1)
    stage.settle()
    (member,) = (stage.tasks[task] for task in stage.assignment.workers)
    member.files_s = 1.0
    stage.finish_right()
    assert all(worker.files_stored for worker in workers) and stage.term == 1
    assert member.files_stored[-1] == stage.saved.iteration


@pytest.mark.parametrize("shrinks", [False, True])
def test_a_checkpoint_says_whether_files_are_unsaved(shrinks):
    stage, workers = writing(2000, 0, upload_s=50.0)
    assert stage.run(until=lambda: stage.saved)
    assert stage.saved.unsaved_files and not any(worker.files_stored for worker in workers)
    if shrinks:
        stage.resize(1)
        stage.settle()
        stage.tasks[next(iter(stage.assignment.workers))].files_s = 1.0
    stage.save_now = True
    assert stage.run(until=lambda: not stage.saved.unsaved_files)
    assert all(worker.files_stored for worker in workers) and stage.term == 1
    for task in stage.assignment.workers:
        assert stage.tasks[task].files_stored[-1] == stage.saved.iteration, "its blocks waited at that boundary"
