"""What a Python job's ranks need of a cluster: inputs, shared tables, `--from`, and checkpoints without images."""

from pathlib import Path

import numpy as np
import pytest

import ebbtide
from ebbtide.cluster import ConfigError
from tests.conftest import copy_of, eventually, found_under
from tests.rank import jobs


@pytest.fixture
def client(shared_cluster):
    with shared_cluster.client() as connected:
        yield connected


def suspend_and_resume(client, job):
    eventually(lambda: client.job(job).iteration > 3 or client.job(job).has_stopped, 100)
    client.suspend(job)
    status = eventually(lambda: (now := client.job(job)).state != "suspending" and now, 100)
    assert status.state == "suspended", status.error
    client.resume(job)
    return status


def test_inputs_and_a_shared_table_outlast_a_suspension(client, tmp_path):
    file = Path(copy_of(jobs, tmp_path))
    np.save(file.with_name("field.npy"), field := np.arange(40.0).reshape(8, 5))
    stop = tmp_path / "stop"
    job = client.submit(f"{file}:ReadsAndShares", {"stop": str(stop)}, workers=1, policy="fixed").id
    suspend_and_resume(client, job)
    stop.touch()
    assert (status := client.wait(job, 100)).state == "completed", status.error
    sums, added, last, makers = zip(*client.result(job), strict=True)
    assert sums == tuple(field[:4].sum(axis=1)) and np.array_equal(client.array(job, "corners"), field[:4, 1:3])
    assert added == (0, 1, 2, 3) and set(last) == {(1 << 20) - 1} and len(set(makers)) == 1


def test_a_job_that_declares_state_only_is_saved_without_images(client, shared_cluster, tmp_path):
    (brake := tmp_path / "brake").touch()
    params = {"iterations": 2000, "state_only": True, "brake": str(brake)}
    job = client.submit(f"{copy_of(jobs, tmp_path)}:Counts", params, workers=2, policy="fixed").id
    saved = suspend_and_resume(client, job).saved
    stored = found_under(shared_cluster.directory, f"{job}*/state/{saved:012}*")
    assert stored and sum(file.stat().st_size for file in stored) < 50_000
    brake.unlink()
    assert (status := client.wait(job, 200)).state == "completed", status.error
    right = ebbtide.run(jobs.Counts, 2000)
    assert client.answer(job).digest == right.digest and list(client.outputs(job)) == right.outputs


def test_a_job_starts_from_anothers_states_unless_that_plainly_kept_more(client, tmp_path):
    def run(params, **options):
        return client.wait(client.submit(f"{copy_of(jobs, tmp_path)}:Counts", params, workers=1, **options).id, 100)

    longer = run({"iterations": 5, "on_self": True}, from_job=run({"iterations": 3}).id)
    assert client.result(longer.id).tolist() == [5 * 2 * gain + 1 + 2 for gain in (1, 1, 2, 2, 3, 3)]
    refused = run({"iterations": 6}, from_job=longer.id)
    assert refused.state == "failed" and ": self.count. " in refused.error and "--variables new" in refused.error
    assert client.result(run({"iterations": 6}, from_job=longer.id, variables="new").id)[0] == 6 * 2 + 1 + 2 + 1
    with pytest.raises(ConfigError, match="--variables saved is impossible"):
        run({}, from_job=longer.id, variables="saved")


def test_a_jobs_work_includes_that_of_its_child_processes(client, tmp_path):
    job = client.submit(f"{copy_of(jobs, tmp_path)}:Delegates", workers=1, policy="fixed").id
    eventually(lambda: client.job(job).iteration > 8, 100)
    work_s = eventually(lambda: (samples := client.series(job).samples) and samples[-1].work_s)
    client.cancel(job)
    assert 0.35 < work_s < 0.6
