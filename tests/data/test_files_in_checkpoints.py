"""Whatever befalls a job, its files are those of an undisturbed run up to the saved iteration."""

import os

import numpy as np
import pytest

from tests.conftest import eventually
from tests.data import file_habits, writers
from tests.data.rig import kill_a_worker, save_again


@pytest.fixture
def saving_often(start_cluster):
    cluster = start_cluster(tuning={"save_every_s": 0.05})
    with cluster.client() as client:
        yield cluster, client


def check_books(client, job, folder, iterations, ended):
    found = {str(path.relative_to(folder)): path for path in client.save_files(job, folder)}
    counted = "".join(f"{k}\n" for k in range(iterations))
    for block in range(4):
        assert found.pop(f"block-{block}/held.txt").read_text() == counted
        assert found.pop(f"_parent/above/{block}.txt").read_text() == counted
        assert np.load(found.pop(f"block-{block}/sum.npy")) == sum(range(iterations))
        for k in range(iterations - 3, iterations):
            assert found.pop(f"block-{block}/frame-{k}").read_text() == str(k)
        assert not ended or found.pop(f"block-{block}/late/end.txt").read_text() == "done"
    assert found.pop("settings.txt").read_text() == "the same on every worker"
    assert all(name.startswith("shared.") for name in found), found
    lines = sorted(line for path in found.values() for line in path.read_text().splitlines())
    assert lines == sorted(f"{k} {block}" for k in range(iterations) for block in range(4))


def test_files_are_exact_through_crashes_moves_and_a_cancellation(saving_often, tmp_path):
    _, client = saving_often
    job = client.submit(
        writers.Bookkeeper, {"until": str(tmp_path / "until")}, folders="one", workers=2, policy="fixed"
    ).id
    for size in (4, 1, 3):
        save_again(client, job)
        kill_a_worker(client, job)
        save_again(client, job)
        client.wait_scaled(job, client.scale(job, size).key, 60)
    save_again(client, job)
    client.cancel(job)
    status = eventually(lambda: (status := client.job(job)).state == "cancelled" and status)
    check_books(client, job, tmp_path / "cancelled", status.saved, ended=False)
    client.resume(job)
    save_again(client, job)
    (tmp_path / "until").touch()
    status = client.wait(job, 100)
    assert (status.state, status.rollbacks) == ("completed", 3)
    check_books(client, job, tmp_path / "completed", status.iteration, ended=True)


def test_leavers_lose_no_file_though_nothing_has_been_saved(start_cluster, tmp_path):
    with start_cluster(tuning={"save_every_s": 3600}).client() as client:
        job = client.submit(
            writers.Bookkeeper, {"until": str(tmp_path / "until")}, folders="one", workers=4, policy="fixed"
        ).id
        eventually(lambda: client.job(job).iteration > 5)
        assert client.wait_scaled(job, client.scale(job, 1).key, 100).state == "granted"
        (tmp_path / "until").touch()
        status = client.wait(job, 100)
        assert (status.state, status.rollbacks) == ("completed", 0)
        check_books(client, job, tmp_path / "completed", status.iteration, ended=True)


def test_replaced_contents_leave_the_store(saving_often, tmp_path):
    cluster, client = saving_often
    job = client.submit(writers.Rewriter, policy="fixed").id
    saves = set()
    eventually(lambda: saves.add(client.job(job).saved) or len(saves) > 12, 100)
    client.suspend(job)
    status = eventually(lambda: (status := client.job(job)).state == "suspended" and status)
    (written,) = cluster.directory.glob(f"checkpoints/jobs/{job}*/written")
    assert 0 < len([name for name in os.listdir(written) if name.endswith(".0")]) <= 7
    found = {path.name: path.read_bytes() for path in client.save_files(job, tmp_path)}
    assert found.pop("restart.bin") == np.random.default_rng(status.saved - 1).bytes(1 << 20)
    assert found == {f"note-{k}": str(k).encode() for k in range(status.saved)}


@pytest.mark.parametrize("lists", [True, False])
def test_a_block_finds_its_large_files_after_a_move(saving_often, tmp_path, lists):
    _, client = saving_often
    params = {"until": str(tmp_path / "until"), "lists": lists}
    job = client.submit(writers.Collector, params, workers=1, policy="fixed").id
    save_again(client, job)
    client.wait_scaled(job, client.scale(job, 2).key, 60)
    (tmp_path / "until").touch()
    assert client.wait(job, 100).state == "completed"
    assert client.result(job) == 6 and len(client.files(job)) == 6


@pytest.mark.parametrize("helper", ["shell", "thread"])
def test_a_file_that_only_a_program_or_a_thread_opens_goes_with_its_block(saving_often, tmp_path, helper):
    _, client = saving_often
    params = {"until": str(tmp_path / "until"), "helper": helper}
    job = client.submit(writers.Delegates, params, workers=1, policy="fixed").id
    save_again(client, job)
    client.wait_scaled(job, client.scale(job, 2).key, 60)
    save_again(client, job)
    kill_a_worker(client, job)
    save_again(client, job)
    (tmp_path / "until").touch()
    status = client.wait(job, 100)
    assert (client.result(job), status.rollbacks) == (0, 1)
    assert client.files(job) == {f"made/for/it/lines-{block}": status.iteration for block in range(2)}


def test_a_job_that_starts_from_another_has_its_files(client, tmp_path):
    (tmp_path / "until").touch()
    params = {"until": str(tmp_path / "until")}
    first = client.wait(client.submit(file_habits.RenamedFolders, params, policy="fixed").id, 100)
    second = client.wait(client.submit(file_habits.RenamedFolders, params, from_job=first.id, policy="fixed").id, 100)
    client.delete(first.id)
    assert client.result(second.id) == [second.iteration] * 2
    assert len(client.save_files(second.id, tmp_path / "got")) == 2 * second.iteration


def test_a_checkpoint_is_not_restored_without_its_files(cluster, client, tmp_path):
    job = client.submit(writers.Delegates, {"until": str(tmp_path / "until"), "helper": "shell"}, policy="fixed").id
    try:
        eventually(lambda: client.job(job).iteration > 2)
        client.suspend(job)
        eventually(lambda: client.job(job).state == "suspended", 100)
        (written,) = cluster.directory.glob(f"checkpoints/jobs/{job}*/written")
        written.rename(tmp_path / "lost")
        client.resume(job)
    finally:
        (tmp_path / "until").touch()
    assert client.wait(job, 100).state == "completed" and client.result(job) == 0
