"""What a job keeps in the checkpoint store once it has ended, and how it waits for what is missing there."""

import sys
from pathlib import Path

import numpy as np
import pytest

from ebbtide.store.backends import open_blobs
from ebbtide.store.blobs import DirectorySpec
from ebbtide.store.mapped_files import PACKS
from tests.conftest import eventually

JOB = """
import os, time
import ebbtide

class Rows(ebbtide.Job):
    blocks = 2
    def __init__(self, brake): self.brake, self.field = brake, ebbtide.Input("field.npy")
    def setup(self, block):
        self.ballast = os.urandom(4 << 20)
        return {"steps": 0}
    def step(self, block, state):
        state["steps"] += 1
        time.sleep(0.02)
        with open(f"rows-{block.index}", "a") as rows:
            rows.write("x")
        return block.broadcast(not os.path.exists(self.brake), 0)
    def result(self, block, state): return state["steps"], int(self.field[:].sum())
"""


@pytest.fixture(scope="module")
def client(shared_cluster):
    with shared_cluster.client() as connected:
        yield connected


@pytest.fixture
def store(shared_cluster):
    return next(Path(shared_cluster.directory).glob("**/owners")).parent


def start(client, folder):
    """The job runs until `folder / "brake"` is removed."""
    (project := folder / "project").mkdir()
    (project / "rows.py").write_text(JOB)
    np.save(project / "field.npy", np.ones(1 << 20))
    (folder / "brake").touch()
    job = submit(client, folder)
    eventually(lambda: client.job(job).iteration, 90)
    return job


def submit(client, folder, **options):
    params = {"brake": str(folder / "brake")}
    return client.submit(f"{folder}/project/rows.py:Rows", params, workers=2, policy="fixed", **options).id


def keeps_no_image(store, job):
    blobs = open_blobs(DirectorySpec(str(store)))
    own = [size for key, size in blobs.sizes("jobs/").items() if job in key and "/code" not in key]
    return sum(own) < 50_000 and not blobs.keys(PACKS)


def test_a_job_keeps_its_images_for_as_long_as_it_can_be_resumed(client, store, tmp_path):
    client.cancel(job := start(client, tmp_path))
    eventually(lambda: list(store.glob(f"jobs/{job}*/ended-*")), 90)  # it has been swept and archived
    (tmp_path / "brake").unlink()
    client.resume(job)
    status = client.wait(job, 120)
    assert (status.state, status.rollbacks) == ("completed", 0)

    eventually(lambda: keeps_no_image(store, job), 90)
    for one in job, client.wait(submit(client, tmp_path, from_job=job, variables="new"), 120).id:
        assert tuple(client.result(one)) == (status.iteration, 1 << 20)
        fetched = client.save_files(one, tmp_path / one)
        assert [file.read_text() for file in fetched] == ["x" * status.iteration] * 2


def test_a_program_that_has_completed_keeps_its_files_but_no_image(client, store, tmp_path):
    (brake := tmp_path / "brake").touch()
    (folder := tmp_path / "run").mkdir()
    source = f"import os\nopen('log', 'w').write('kept')\nwhile os.path.exists('{brake}'): sum(range(9**6))"
    job = client.run([sys.executable, "-c", source], 1, directory=folder, policy="fixed").id
    eventually(lambda: client.job(job).iteration, 90)
    client.suspend(job)
    eventually(lambda: client.job(job).state == "suspended", 90)
    assert not keeps_no_image(store, job)
    brake.unlink()
    client.resume(job)
    assert client.wait(job, 120).exit_status == 0
    eventually(lambda: keeps_no_image(store, job), 90)
    assert [file.read_text() for file in client.save_files(job, tmp_path / "fetched")] == ["kept"]


def test_a_job_that_finds_its_input_missing_waits_for_it(client, store, tmp_path):
    job = start(client, tmp_path)
    (uploaded,) = store.glob(f"jobs/{job}*/code*.files")
    uploaded.rename(away := uploaded.with_name("code-away"))
    (tmp_path / "brake").unlink()
    eventually(lambda: "waits for its code" in client.job(job).reason, 90)
    away.rename(uploaded)
    assert client.wait(job, 120).state == "completed"
