"""See journal/bugs/jobs-are-not-isolated.md."""

import hashlib

import pytest

import ebbtide
from ebbtide.base.cluster_files import ACCESS_FILE, CHECKPOINTS
from ebbtide.client import RefusedError
from tests.conftest import found_under
from tests.known_issues.shown import Shown, expect

pytestmark = pytest.mark.xfail(strict=True, raises=Shown, reason="every job runs as the cluster's Unix user")

JOB = """
import hashlib, ebbtide
class Job(ebbtide.Job):
    blocks = 1
    def __init__(self, answer="", path=""): self.answer, self.path = answer, path
    def setup(self, block): return {}
    def step(self, block, state): return True
    def result(self, block, state):
        try:
            with open("/" + self.path, "rb") as file: return hashlib.sha256(file.read()).hexdigest()
        except OSError:
            return self.answer
"""


def result_for(user, cluster, folder, **params):
    """The id and result of a job of a new, ordinary user."""
    (project := folder / user).mkdir()
    (project / "job.py").write_text(JOB)
    with cluster.client() as operator:
        operator.add_user(user, access := folder / f"{user}.json")
    with ebbtide.Client.connect(access) as client:
        job = client.submit(f"{project}/job.py:Job", params, workers=1).id
        assert client.wait(job, 200).state == "completed"
        return job, client.result(job)


def can_read(user, cluster, folder, file):
    _, digest = result_for(user, cluster, folder, path=str(file.relative_to("/")))
    return digest == hashlib.sha256(file.read_bytes()).hexdigest()


def test_a_users_job_cannot_read_the_operators_token(shared_cluster, tmp_path):
    expect(not can_read("carol", shared_cluster, tmp_path, shared_cluster.directory / ACCESS_FILE), "it read the token")


def test_a_users_job_cannot_read_a_result_that_the_api_denies_that_user(shared_cluster, tmp_path):
    hers, answer = result_for("alice", shared_cluster, tmp_path, answer="for Alice alone")
    stored = found_under(shared_cluster.directory / CHECKPOINTS, f"{hers}*/state/*")
    holders = [file for file in stored if file.is_file() and answer.encode() in file.read_bytes()]
    has_read = can_read("bob", shared_cluster, tmp_path, holders[0])
    with ebbtide.Client.connect(tmp_path / "bob.json") as bob, pytest.raises(RefusedError):
        bob.result(hers)
    expect(not has_read, "it read another user's stored result")
