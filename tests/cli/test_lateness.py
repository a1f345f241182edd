"""A job that is late says so wherever its owner may look."""

import pytest

from ebbtide.base.tomlfile import ConfigError
from ebbtide.cli.output import duration
from ebbtide.client import ClientError
from tests.conftest import eventually, run_command

SLOW = """
import ebbtide
from ebbtide.rank import channel

class Slow(ebbtide.Job):
    blocks = 8
    def setup(self, block):
        return {}
    def step(self, block, state):
        channel.current().spend(0.02)  # a sleep that holds the worker's core
        return block.iteration >= 60
"""


def test_a_job_pinned_far_below_its_size_is_called_late(start_cluster, tmp_path):
    cluster = start_cluster(speed=20, cloud={"boot_s": [1, 3]}, tuning={"shortest_judged_s": 60 / 20})
    (tmp_path / "slow.py").write_text(SLOW)

    def said(*words):
        done = run_command(*words, "-C", cluster.directory, cwd=tmp_path)
        return done.stdout + done.stderr

    with cluster.client() as client:
        job = client.submit(f"{tmp_path}/slow.py:Slow", workers=8, min_workers=1).id
        client.scale(job, 1)
        eventually(lambda: "ebbtide_jobs_late 1.0" in client.metrics())
        for words in (["wait", job], ["status", job], ["list"]):
            assert "times its fixed-size time" in said(*words), words
        assert "fewer or slower workers" in client.job(job).late
        assert "ebbtide_jobs_ended_late 1.0" in client.metrics()


def test_list_status_wait_and_cost_agree_about_a_late_job_that_was_suspended_and_cancelled(start_cluster, tmp_path):
    cluster = start_cluster(speed=20, cloud={"boot_s": [1, 3]}, tuning={"shortest_judged_s": 60 / 20})
    (tmp_path / "slow.py").write_text(SLOW.replace("60", "100_000"))

    def said(*words):
        done = run_command(*words, "-C", cluster.directory, cwd=tmp_path, status=None)
        return done.stdout + done.stderr

    with cluster.client() as client:
        job = client.submit(f"{tmp_path}/slow.py:Slow", workers=8, min_workers=1).id
        client.scale(job, 1)
        eventually(lambda: (client.job(job).late or "").startswith("late"))
        assert f"ebbtide resume {job}" in said("suspend", job, "--wait")
        said("resume", job, "--wait")
        said("cancel", job)
        status = client.job(job)
    for words in (["wait", job], ["status", job], ["list"]):
        text = said(*words)
        for fact in (f" {duration(status.time_s)}", status.late, f"{status.saved} iterations saved; go on with"):
            assert fact in text, words
    figures = [f"{status.machine_minutes:.2f}", f"{status.fixed_machine_minutes:.2f}"]
    line = next(line.split() for line in said("cost").splitlines() if job in line)
    assert line[2:4] == figures and f"a saving of {line[4]}" in said("status", job)


def test_an_owners_reference_time_takes_the_place_of_the_estimate(start_cluster, tmp_path):
    cluster = start_cluster(speed=100, cloud={"boot_s": [1, 3]}, tuning={"shortest_judged_s": 60 / 100})
    (tmp_path / "slow.py").write_text(SLOW)
    (tmp_path / "job.toml").write_text('target = "slow.py:Slow"\nreference_s = 100\nreference_iterations = 10\n')

    def said(verb, *words):
        done = run_command(verb, "-C", cluster.directory, *words, cwd=tmp_path, status=None)
        return done.stdout + done.stderr

    assert "is not a duration" in said("run", "-n", "1", "--reference-time", "-5", "true")
    assert "`reference_s` must be a number > 0" in said("run", "-n", "1", "--reference-time", "0", "true")
    with cluster.client() as client:
        for options, words in [
            ({"reference_s": 1e300}, "reference_s must be from"),
            ({"reference_s": float("nan")}, "must be a finite number"),
            ({"reference_s": 5, "reference_iterations": 3}, "does not apply to an MPI program"),
        ]:
            with pytest.raises((ClientError, ConfigError), match=words):
                client.run(["true"], 1, directory=tmp_path, **options)
        assert "needs reference_s" in said("submit", "slow.py:Slow", "--reference-iterations", "3")
        assert not client.jobs()

        said("submit", "job.toml", "--name", "paced")
        said("submit", "slow.py:Slow", "--name", "whole", "--reference-time", "0.5")
        paced, whole = client.wait("paced"), client.wait("whole")
    assert (paced.shadow_s, paced.late) == (61 * 10 * 100, None)
    assert whole.shadow_s == 50 and whole.late.startswith("late")
    assert "for the whole job" in said("status", "whole")


def test_a_job_of_a_real_second_gets_no_verdict_in_a_quickened_cloud(start_cluster, tmp_path):
    (folder := tmp_path / "job").mkdir()
    cluster = start_cluster(speed=100, cloud={"boot_s": [1, 3]})
    with cluster.client() as client:
        status = client.wait(client.run(["sleep", "1"], 1, directory=folder, reference_s=0.1).id)
    assert status.time_s > 60 and status.is_too_short and status.late is None
    assert "%" not in run_command("cost", "-C", cluster.directory, cwd=tmp_path).stdout
