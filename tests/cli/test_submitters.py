"""A job has its submitter's variables, and belongs to its submitter."""

import pytest

from ebbtide.client import RefusedError
from tests.conftest import run_command
from tests.data import test_true_reports as reports

cluster = reports.cluster

JOB = """
import os, ebbtide
class Job(ebbtide.Job):
    blocks = 1
    def setup(self, block): return {}
    def step(self, block, state): return True
    def result(self, block, state):
        import scipy
        return [os.environ.get(name) for name in ("REYNOLDS", "DB_PASSWORD", "LICENCE_TOKEN")]
"""


@pytest.mark.parametrize("runtime", ["greenlets", "processes"])
def test_a_job_gets_the_submitters_variables_and_what_differs_is_named(cluster, tmp_path, monkeypatch, runtime):
    (tmp_path / "job.py").write_text(JOB)
    (tmp_path / "site/scipy-0.1.dist-info").mkdir(parents=True)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path / "site"), prepend=":")
    for name, value in ("REYNOLDS", "5000"), ("DB_PASSWORD", "hush-1"), ("LICENCE_TOKEN", "hush-2"):
        monkeypatch.setenv(name, value)
    options = "--runtime", runtime, "--env", "LICENCE_TOKEN", "--parsable", "-C", cluster.directory
    done = run_command("submit", "job.py:Job", *options, cwd=tmp_path)
    assert "DB_PASSWORD" in done.stderr and "scipy is" in done.stderr
    with cluster.client() as client:
        status = client.wait(job := done.stdout.strip(), 120)
        assert client.result(job) == ["5000", None, "hush-2"]
        assert "hush" not in f"{done.stderr} {status} {list(client.logs(job))}"


def test_a_name_finds_only_the_callers_own_job(cluster, monkeypatch):
    jobs = {}
    with cluster.client() as client:
        for user in "first", "second":
            monkeypatch.setenv("EBBTIDE_USER", user)
            jobs[user] = client.wait(client.submit(reports.Field, {"iterations": 1}, workers=1, name="run").id, 120).id
        monkeypatch.setenv("EBBTIDE_USER", "first")
        assert [deletion.job for deletion in client.delete("run")] == [jobs["first"]]
        with pytest.raises(RefusedError, match="only your own"):
            client.result("run")
        assert client.job(jobs["second"]).owner == "second"
