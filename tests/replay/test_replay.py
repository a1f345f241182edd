"""Whole replays, on real processes."""

import asyncio
import json
import math
import signal
import subprocess
import sys
from pathlib import Path

import pytest

from benchmarks.fleet.run import read_statement
from ebbtide.cluster import CloudConfig, ClusterConfig, up
from ebbtide.cluster.processes import marked
from ebbtide.lab.replay.answers import Answers
from ebbtide.lab.replay.context import JobForms, ReplayError
from ebbtide.lab.replay.run import replay
from ebbtide.lab.simulate.run import simulate
from ebbtide.lab.workload import report as reports
from ebbtide.lab.workload.format import parse, save

YARDSTICK = Path(__file__).parents[2] / "benchmarks" / "yardstick.py"
SPEED = 10


@pytest.fixture(autouse=True)
def empty_cache(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))


def workload(*jobs, faults=()):
    cloud = {"slots_per_machine": 2, "boot_s": [1, 3], "capacity": [[0, 8]]}
    return parse({"name": "small", "seed": 3, "cloud": cloud, "jobs": jobs, "faults": faults})


def job(name, **changes):
    sizes = {"workers": 4, "min_workers": 2, "max_workers": 6, "iterations": 10, "blocks": 12, "block_bytes": 2048}
    return {"name": name, "kind": "stencil", "submit_s": 0, **sizes, "work_s": [[0, 4]], "serial_s": 0.1, **changes}


def deployment_of(directory):
    (path,) = (directory / "history").glob("cloud-*")
    return next(
        event["deployment"] for line in path.read_text().splitlines() if "deployment" in (event := json.loads(line))
    )


@pytest.mark.story
def test_a_replay_resizes_a_job_and_reports_what_the_yardstick_can_score(tmp_path):
    # From iteration 5 the serial part dominates, and the workers are mostly idle.
    fading = job("fading", iterations=100, work_s=[[4, 8], [5, 0.4]], serial_s=1.5)
    work = workload(fading, job("late", kind="relaxation", submit_s=20), faults=[{"at_s": 0, "what": "lose_reply"}])
    shown = []
    report = replay(work, "static", speed=SPEED, directory=tmp_path, on_progress=shown.append)

    assert [(outcome.answer_ok, outcome.rollbacks) for outcome in report.jobs] == [(True, 0), (True, 0)]
    assert any(resize.to_workers < resize.from_workers for resize in report.jobs[0].resizes)
    assert 20 <= report.jobs[1].submitted_s < report.jobs[1].started_s < report.jobs[1].finished_s - 10
    assert (report.machines_left, report.faults_fired) == (0, 1) and report.machine_minutes >= 4
    assert (shown[-1].finished, shown[-1].done, shown[-1].checked) == (2, 1, 2)
    assert marked(deployment_of(tmp_path)) == [] and not (tmp_path / "cluster").exists()

    save(work, tmp_path / "workload.json")
    reports.write(report, tmp_path / "report.json")
    command = [sys.executable, YARDSTICK, "--json", tmp_path / "workload.json", tmp_path / "report.json"]
    (score,) = json.loads(subprocess.run(command, capture_output=True).stdout)["reports"]
    assert score["broken"].keys() <= {"late", "slow_starts"}, "only these depend on how busy this host is"


def test_every_kind_of_fault_fires_and_the_answer_is_right(tmp_path):
    faults = [
        {"at_s": 0, "what": "fail_boot"},
        {"at_s": 0, "what": "kill_worker"},
        {"at_s": 30, "what": "kill_controller", "for_s": 5},
        {"at_s": 60, "what": "slow_machine", "factor": 2, "for_s": 10},
        {"at_s": 70, "what": "pause_machine", "for_s": 5},
        {"at_s": 80, "what": "isolate_machine", "for_s": 5},
        {"at_s": 90, "what": "pause_controller", "for_s": 5},
        {"at_s": 110, "what": "kill_machine"},
        {"at_s": 9000, "what": "kill_worker"},  # after the job has ended, so it alone cannot fire
    ]
    report = replay(workload(job("long", iterations=110), faults=faults), "fixed", speed=SPEED, directory=tmp_path)
    (outcome,) = report.jobs
    assert outcome.answer_ok and report.machines_left == 0
    assert report.audit_ok, report.details["audit"]["complaints"]
    assert report.faults_fired == 8 and {one["entry"] for one in report.details["faults"]} == set(range(8))
    assert outcome.faults_hit == 5 and 1 <= outcome.rollbacks <= 5


def test_a_fault_during_a_handoff_lands_inside_one(tmp_path):
    fading = job("fading", iterations=40, work_s=[[0, 0.4]], serial_s=4)
    work = workload(fading, faults=[{"at_s": 0, "what": "kill_worker", "during": "handoff"}])
    report = replay(work, "static", speed=SPEED, directory=tmp_path)
    assert [one["in_handoff"] for one in report.details["faults"]] == [True]
    assert (report.faults_fired, report.jobs[0].faults_hit, report.jobs[0].answer_ok) == (1, 1, True)


async def test_answers_are_cached_by_job(tmp_path):
    first = Answers(workload(job("a")), JobForms())
    await first.find_all()
    (kept,) = (tmp_path / "cache").glob("*/*/*")
    assert kept.read_text() == first.found["a"]
    kept.write_text("0" * 32)
    second = Answers(workload(job("a"), job("b")), JobForms())
    await second.find_all()
    assert second.found["a"] == "0" * 32 and second.found["b"] not in ("0" * 32, first.found["a"])


def test_a_cluster_that_is_up_stays_up_and_its_hosts_hand_over_their_history(tmp_path):
    replay_twice_on_one_cluster(tmp_path)


def test_in_virtual_time_that_job_is_billed_at_most_two_minutes_on_each_machine():
    assert 2 <= simulate(workload(job("a")), "fixed").machine_minutes <= 4


def replay_twice_on_one_cluster(tmp_path):
    """Returns the second report. On busy cores the job takes longer, so only `benchmarks.quiet` bounds its bill."""
    cloud = CloudConfig(slots_per_machine=2, quota=8, local_machines=False, machines_per_host=8)
    config = ClusterConfig(directory=str(tmp_path / "up"), history=str(tmp_path / "history"), speed=SPEED, cloud=cloud)
    with up(config) as cluster:
        cluster.service("cloud-host").start()
        first = replay(workload(job("a")), "fixed", cluster=cluster)
        assert first.jobs[0].answer_ok and first.details["hosts_without_history"] == []
        assert len(list((tmp_path / "history").glob("worker-*"))) == 4

        # A wrong answer is noticed, and the earlier replay's machines are not billed again.
        (kept,) = (tmp_path / "cache").glob("*/*/*")
        kept.write_text("0" * 32)
        second = replay(workload(job("a")), "fixed", cluster=cluster)
        assert second.jobs[0].answer_ok is False and second.jobs[0].finished_s is not None
        statement = asyncio.run(read_statement(cluster))
        minutes = [machine.minutes(statement.now_s) for machine in statement.machines]
        assert second.details["machines"] == 2 and len(minutes) == 4
        assert (first.machine_minutes, second.machine_minutes) == (sum(minutes[:2]), sum(minutes[2:]))
        assert max(minutes[2:]) <= math.ceil(second.jobs[0].finished_s / 60) + 1, "a machine outstayed its job"
        assert second.longest_leak_s < 120 and second.machines_left == 0
    return second


def test_an_interrupted_replay_leaves_no_process(tmp_path):
    def interrupt(progress):
        if progress.running:
            signal.raise_signal(signal.SIGTERM)

    with pytest.raises(KeyboardInterrupt):
        replay(workload(job("long", iterations=9000)), "fixed", speed=SPEED, directory=tmp_path, on_progress=interrupt)
    assert marked(deployment_of(tmp_path)) == []


@pytest.mark.parametrize(
    ("policy", "speed", "cause"), [("nonsense", 1, "nonsense"), ("fixed", 0, "speed"), ("fixed", 1, "earlier replay")]
)
def test_bad_input_is_refused_before_anything_starts(tmp_path, policy, speed, cause):
    (tmp_path / "history").mkdir()
    with pytest.raises(ReplayError, match=cause):
        replay(workload(job("a")), policy, speed=speed, directory=tmp_path)
    assert not (tmp_path / "cluster").exists()
