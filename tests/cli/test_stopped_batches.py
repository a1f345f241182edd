"""A batch ends by one sequence, and its script never goes on with a job's unfinished results."""

import os
import signal
import sys

import psutil
import pytest

from tests.cli.scripts import desk_on
from tests.cli.test_batch import has_ended
from tests.conftest import run_command

SOLVER = "sh -c 'echo half > field; echo step; sleep 600'"


@pytest.fixture
def desk(shared_cluster, tmp_path, monkeypatch):
    yield from desk_on(shared_cluster, tmp_path, monkeypatch)


DRIVER = f"""#!{sys.executable}
import shutil, signal, subprocess
signal.signal(signal.SIGTERM, lambda *_: None)
subprocess.run(["setsid", "sh", "-c", "trap : TERM; srun ./solver; cp field published"])
shutil.copy("field", "published")
"""


@pytest.mark.parametrize("script", ["#!/bin/bash\ntrap : TERM\nsrun ./solver\ncp field published", DRIVER])
def test_a_trap_does_not_let_a_script_go_on_after_its_job_is_cancelled(desk, script):
    desk.put("solver", SOLVER)
    desk.put("job", script)
    batch = desk.submit("job")
    run_command("cancel", desk.wait_until_printed("step"), cwd=desk.case)
    desk.wait(batch)
    assert desk.text("field") == "half\n" and not desk.text("published")
    assert desk.text("slurm-*.out").endswith("status 143\n")


def test_filters_finish_and_the_clean_up_runs_to_its_end_with_the_last_files(desk):
    script = f"""
        #!/bin/bash
        trap 'srun true; cp field steps home' EXIT
        mkdir home
        for case in a b; do srun {SOLVER} | grep step | sort > steps; done
    """
    desk.put("job.sh", script)
    batch = desk.submit("job.sh")
    run_command("cancel", desk.wait_until_printed("step"), cwd=desk.case)
    desk.wait(batch)
    assert desk.text("home/*") == "half\nstep\n" and len(desk.jobs()) == 1


def test_a_kill_reaches_the_script_after_its_files_and_a_loops_filter_loses_nothing(desk):
    desk.put("job.sh", f"trap 'cp field home; exit' TERM\nfor case in a b; do srun {SOLVER}; done | grep step > steps")
    batch = desk.submit("job.sh")
    desk.wait_until_printed("step")
    os.killpg(batch, signal.SIGTERM)
    desk.wait(batch)
    assert (desk.text("home"), desk.text("steps")) == ("half\n", "step\n")
    assert [job.state for job in desk.jobs()] == ["cancelled"]


@pytest.mark.long
def test_what_outlives_sigterm_starts_no_job_and_is_killed(desk):
    desk.put("monitor", "trap 'srun true; touch further' TERM\necho $$ > pid\nwhile [ -e monitor ]; do sleep 0.1; done")
    desk.put("job.sh", "./monitor &\nuntil [ -s pid ]; do sleep 0.1; done")
    batch = desk.submit("job.sh")
    desk.wait(batch)
    assert has_ended(int(desk.text("pid"))) and not desk.jobs() and not (desk.case / "further").exists()


@pytest.mark.parametrize(
    ("victim", "number"),
    [("front", signal.SIGHUP), ("runner", signal.SIGKILL), ("front", signal.SIGKILL), ("batch", signal.SIGKILL)],
)
def test_a_killed_launcher_or_supervisor_stops_the_script_and_leaves_no_job_running(desk, monkeypatch, victim, number):
    monkeypatch.setenv("TMPDIR", str(desk.top))  # where a killed supervisor leaves its wrappers
    desk.put("job.sh", f"echo $$ > script\nsrun {SOLVER} &\necho $! > front\nwait\n{desk.gate()}\ncp field published")
    batch = desk.submit("job.sh")
    desk.wait_until_printed("step")
    front = int(desk.text("front"))
    pids = {"batch": batch, "front": front, "runner": psutil.Process(front).children()[0].pid}
    os.kill(pids[victim], number)
    for pid in *pids.values(), int(desk.text("script")):
        desk.wait(pid)
    assert [job.state for job in desk.jobs()] == ["cancelled"]


def test_a_script_goes_on_after_it_has_ended_its_own_step(desk):
    desk.put("job.sh", f"#!/bin/bash\nsrun {SOLVER} &\n{desk.gate()}\nkill $!; wait $!; echo $? $(cat field) > after")
    batch = desk.submit("job.sh")
    desk.wait_until_printed("step")
    desk.open()
    desk.wait(batch)
    assert desk.text("after") == "143 half\n" and [job.state for job in desk.jobs()] == ["cancelled"]


def test_a_job_that_a_closed_pipe_has_cancelled_stops_the_script(desk):
    desk.put("job.sh", "srun sh -c 'while echo step; do sleep 0.1; done' | true\ntouch published")
    desk.through("job.sh", status=143)
    assert "nothing read its output" in desk.text("slurm-*.out") and not (desk.case / "published").exists()


def test_each_batch_keeps_its_own_time_limit_and_size(desk):
    outer = """
        #SBATCH -t 10
        export EBBTIDE_RUN_OPTIONS='--max-cost 500'
        srun -n 2 true
        ebbtide batch --wait -J $SLURM_JOB_NAME inner.sh
    """
    desk.put("outer.sh", outer)
    desk.put("inner.sh", "#SBATCH -t 600\nsrun -n 2 true")
    desk.through("--workers", "1", "outer.sh")
    assert {(job.limits.max_time_s, job.limits.workers) for job in desk.jobs()} == {(660, 1), (39600, 2)}


READERS = (
    "mapfile lines < <(srun ./solver)",
    "cat <(srun ./solver | cat) > lines",
    "mkfifo ../pipe; srun ./solver > ../pipe & cat ../pipe",
)


@pytest.mark.parametrize("reader", READERS)
def test_a_script_that_waits_only_for_a_jobs_output_does_not_go_on_after_a_cancel(desk, reader):
    desk.put("solver", SOLVER)
    desk.put("job.sh", f"#!/bin/bash\ncat <(srun echo whole) > first\n{reader}\necho > published")
    batch = desk.submit("job.sh")
    run_command("cancel", desk.wait_until_printed("step"), cwd=desk.case)
    desk.wait(batch)
    assert desk.text("first") == "whole\n" and not desk.text("published")
    assert desk.text("slurm-*.out").endswith("status 143\n")
