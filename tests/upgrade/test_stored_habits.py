"""Jobs that release 0.4.0 stopped go on to the right answer, from their checkpoints or else from setup."""

import pytest

from tests.conftest import copy_of, run_command
from tests.upgrade import habits
from tests.upgrade.test_stored_cluster import Stored, resume, unpack

STORED = Stored("0.4.0", "habits")


def start(folder):
    cluster = unpack(STORED, folder)
    run_command("up", "-C", cluster.directory, cwd=folder)
    return cluster


@pytest.fixture(scope="module")
def client(tmp_path_factory):
    with start(tmp_path_factory.mktemp("stored")) as cluster, cluster.client() as client:
        yield client


def resumed(client, name):
    resume(client, name)
    job = client.wait(name, 120)
    assert job.state == "completed", job.error
    assert client.result(name) == STORED.jobs[name]["result"]
    return job


@pytest.mark.parametrize("name", [name for name in habits.NAMES if getattr(habits, name).lost])
def test_a_job_that_needs_what_was_not_saved_starts_again_and_says_why(client, name):
    resumed(client, name)
    (line,) = [line.text for line in client.logs(name) if "it starts again" in line.text]
    assert getattr(habits, name).lost in line


@pytest.mark.parametrize("name", ["Deck", "SetOfObjects", "UnusedMethod", "ReadsAnOnceValue"])
def test_a_job_that_does_not_keeps_its_work(client, name):
    assert not resumed(client, name).rollbacks


@pytest.mark.parametrize("name", ["Log", "LateLog"])
def test_an_open_log_goes_on_in_a_second_piece(client, tmp_path, name):
    assert not resumed(client, name).rollbacks
    lines = [line for path in client.save_files(name, tmp_path) for line in path.read_text().split()]
    assert sorted(map(int, lines)) == list(range(habits.ITERATIONS))


def test_a_job_that_starts_from_one_has_its_files_and_stops_if_it_would_read_less_of_them(tmp_path):
    def run_from(name, params, **options):
        job = client.submit(f"{copy_of(habits, tmp_path)}:{name}", params, workers=1, from_job=name, **options)
        return client.wait(job.id, 120)

    with start(tmp_path) as cluster, cluster.client() as client:
        job = run_from("Deck", {"label": 2})
        assert job.state == "completed", job.error
        client.cancel("Deck")
        client.wait("Deck", 120)
        client.delete("Deck")
        pages = [path.read_text() for path in client.save_files(job.id, tmp_path / "files") if "page" in path.name]
        assert pages == ["text"] * habits.ITERATIONS
        for name in ("ReadsBack", "CountsInAFile"):
            assert getattr(habits, name).lost in run_from(name, {}).error
        assert run_from("ReadsBack", {}, variables="new").state == "completed"


def test_a_view_that_a_kernel_made_is_still_one_after_an_upgrade(client):
    assert resumed(client, "ViewFromAKernel").rollbacks


LISTS = """
import glob, ebbtide
class Job(ebbtide.Job):
    blocks = BLOCKS
    def setup(self, block): return {}
    def step(self, block, state): return open(f"{block.iteration}.part", "w").close() is None
    def result(self, block, state): return glob.glob("*.part")
"""


def test_a_listing_that_lacks_the_files_of_a_failed_job_is_a_loss(tmp_path):
    (tmp_path / "lists").mkdir()
    (file := tmp_path / "lists/job.py").write_text(LISTS.replace("BLOCKS", str(habits.Base.blocks)))
    with start(tmp_path) as cluster, cluster.client() as client:
        job = client.submit(f"{file}:Job", workers=1, from_job="FailedReader", variables="saved")
        assert "lists the folder" in str(client.wait(job.id, 120).error)
