"""`ebbtide run` does not wait in silence."""

import os
import subprocess
import sys
from contextlib import ExitStack

from ebbtide.protocol.api import job_id
from tests.conftest import eventually, run_command


def test_a_run_that_stays_queued_says_why(start_cluster, tmp_path):
    cluster = start_cluster(cloud={"boot_s": [600, 600]})
    script = "from ebbtide.cli import attach, main; attach.EXPLAIN_WAIT_S = 0.5; main.main()"
    command = [sys.executable, "-c", script, "run", "-C", cluster.directory, "-n", "2", "--", "true"]
    with subprocess.Popen(command, cwd=tmp_path, stdin=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True) as run:
        try:
            assert any("is queued: it needs 2 slots" in line for line in run.stderr)
        finally:
            run.kill()


def test_commands_that_follow_jobs_end_when_down_suspends_those(start_cluster, tmp_path):
    cluster = start_cluster(speed=30)

    def start(command, *words):
        words = [sys.executable, "-m", "ebbtide", command, "-C", cluster.directory, *words]
        process = subprocess.Popen(words, cwd=tmp_path, stdin=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
        started.callback(started.enter_context(process).kill)
        return process

    with ExitStack() as started, cluster.client() as client:
        assert start("run", "-n", "1", "--name", "quick", "true").wait(60) == 0
        run = start("run", "-n", "1", "sh", "-c", "seq 500 | xargs touch; echo ready; sleep 600")
        assert any("submitted" in line for line in run.stderr)
        eventually(lambda: any(line.text == "ready\n" for line in client.logs("sh")))
        one, several = start("wait", "sh"), start("wait", "sh", "quick")
        assert any("ready" in line for line in one.stderr)
        assert "(quick) completed" in several.stderr.readline()
        run_command("down", "-C", cluster.directory, cwd=tmp_path)
        assert [process.wait(30) for process in (run, one, several)] == [os.EX_TEMPFAIL, 1, 1]
    assert len({*os.listdir(tmp_path)} - {".ebbtide-notes"}) == 500
    assert run_command("wait", "-C", cluster.directory, "sh", "quick", cwd=tmp_path, status=os.EX_TEMPFAIL)


def test_wait_sees_a_job_end_while_an_earlier_one_runs_on(cluster, client, tmp_path):
    """Otherwise `retain_s` could delete it first."""
    (case := tmp_path / "case").mkdir()
    slow, quick = (client.run(["sleep", seconds], 1, directory=case).id for seconds in ("600", "3"))
    command = [sys.executable, "-m", "ebbtide", "wait", "-C", cluster.directory, slow, quick]
    with subprocess.Popen(["timeout", "100", *command], stderr=subprocess.PIPE, text=True) as waiting:
        first = waiting.stderr.readline()
        client.cancel(slow)
    assert first.startswith(f"{quick} (sleep) completed")


def test_a_submission_that_gets_no_answer_names_its_job(cluster, tmp_path):
    script = """if True:
        import ebbtide.cli.main as main, ebbtide.client as client
        def lose_reply(*_, **__):
            raise client.UnreachableError("no controller answered")
        client.Client._post = lose_reply
        main.main()"""
    command = [sys.executable, "-c", script, "run", "-C", cluster.directory, "-n", "1", "--submission-id", "k", "true"]
    done = subprocess.run(command, cwd=tmp_path, stdin=subprocess.DEVNULL, capture_output=True, text=True)
    assert done.returncode == os.EX_TEMPFAIL and job_id("k") in done.stderr
