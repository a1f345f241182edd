"""Replays that spend their costs on computing, and how they are judged."""

import json
import os
import subprocess
import sys
from collections import Counter
from pathlib import Path

import msgspec
import pytest

import ebbtide
from benchmarks import real_replay
from benchmarks.controller_scale import ring
from ebbtide.cluster import CloudConfig, ClusterConfig, up
from ebbtide.lab.replay.context import ReplayError
from ebbtide.lab.replay.reference import reference_answer
from ebbtide.lab.replay.run import replay
from ebbtide.lab.workload import compute
from ebbtide.lab.workload import report as reports
from ebbtide.lab.workload.format import parse, save
from ebbtide.lab.workload.synthetic import Synthetic

CORES = len(os.sched_getaffinity(0))


def job(kind="stencil"):
    sizes = {"workers": 2, "min_workers": 1, "max_workers": 2, "iterations": 5, "blocks": 4, "block_bytes": 2048}
    return {"name": kind, "kind": kind, "submit_s": 0, **sizes, "work_s": [[0, 2]], "serial_s": 0.5}


def workload(machines, slots=1):
    cloud = {"slots_per_machine": slots, "boot_s": [1, 2], "capacity": [[0, machines]]}
    return parse({"name": "real", "seed": 3, "cloud": cloud, "jobs": [job()]})


class Counted(Synthetic):
    """Counts the units of work, in place of doing them."""

    def setup(self, block):
        self.done = Counter()
        for unit in "stream_memory", "do_arithmetic":
            setattr(compute, unit, lambda unit=unit: self.done.update([unit]))
        return super().setup(block)

    def result(self, block, states):
        return super().result(block, states), block.allreduce(dict(self.done))


@pytest.mark.parametrize(("kind", "unit"), [("stencil", "stream_memory"), ("sweep", "do_arithmetic")])
def test_the_amount_of_work_follows_from_the_costs_alone(kind, unit):
    answer, done = ebbtide.run(Counted, job(kind), 1, speed=100, real=True).result
    assert done == {unit: 5 * 2.5 / 100 * compute.UNITS_A_SECOND}
    assert answer == reference_answer(job(kind), 1, 4)


@pytest.mark.skipif(CORES < 2, reason="it needs two cores")
def test_an_mpi_program_is_replayed_through_a_kill_beside_a_python_job(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    stated = msgspec.to_builtins(workload(2))
    stated |= {"jobs": [job("relaxation") | {"iterations": 40}, job()], "faults": [{"at_s": 0, "what": "kill_worker"}]}
    stated["jobs"][1]["submit_s"] = 30
    report = replay(parse(stated), "fixed", speed=10, real=True, programs=0.5, directory=tmp_path)
    assert report.audit_ok, report.details["audit"]["complaints"]
    assert [(one.answer_ok, one.details["program"]) for one in report.jobs] == [(True, True), (True, False)]
    assert report.faults_fired == 1


def test_programs_cannot_sleep_for_their_costs(tmp_path):
    with pytest.raises(ReplayError, match="needs --compute real"):
        replay(workload(2), "fixed", programs=1, directory=tmp_path)


def test_a_host_with_too_few_cores_is_refused_before_anything_starts(tmp_path):
    with pytest.raises(ReplayError, match=f"needs {CORES + 1} cores.* has {CORES}"):
        replay(workload(CORES + 1), "fixed", real=True, directory=tmp_path)
    assert not any(tmp_path.iterdir())


@pytest.mark.parametrize(("own_cores", "cause"), [(False, "own_cores = true"), (True, "the hosts have 1")])
def test_a_cluster_that_cannot_give_each_machine_its_cores_is_refused(tmp_path, own_cores, cause):
    cloud = CloudConfig(slots_per_machine=CORES, quota=2, own_cores=own_cores)
    config = ClusterConfig(str(tmp_path / "cluster"), history=str(tmp_path / "history"), cloud=cloud)
    with up(config) as cluster, pytest.raises(ReplayError, match=cause):
        replay(workload(2, CORES), "fixed", real=True, cluster=cluster)


@pytest.mark.skipif(CORES < 2, reason="it needs two cores")
def test_a_real_replay_is_right_and_is_judged_against_measured_runs(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    work = workload(2)
    report = replay(work, "fixed", speed=10, real=True, directory=tmp_path)
    assert report.jobs[0].answer_ok and report.audit_ok and report.details["compute"] == "real"

    stated, found = msgspec.to_builtins(work), msgspec.to_builtins(report)
    time_s = real_replay.times_s(found)["stencil"]
    for median_s, late in (time_s / 1.09, False), (time_s / 1.11, True):
        score = real_replay.judge(stated, found, {"stencil": [2 * time_s, median_s, time_s / 2]})
        assert ("late" in score["broken"]) == late

    save(work, tmp_path / "workload.json")
    reports.write(report, path := tmp_path / "report.json")

    def run(module, *options):
        command = [sys.executable, "-m", f"benchmarks.{module}", tmp_path / "workload.json", path, *options]
        return subprocess.run(command, capture_output=True, text=True, cwd=Path(__file__).parents[2])

    assert "benchmarks.real_replay" in run("yardstick").stderr
    line, score = run("real_replay").stdout.splitlines()
    assert "s at fixed size (" in line and json.loads(score)["median_stretch"] > 0
    corrected = run("real_replay", "--fixed", path, path, path, "--fixed-over-mpi", "1.2")
    assert json.loads(corrected.stdout.splitlines()[-1])["median_stretch"] == pytest.approx(1.2)
    assert corrected.returncode == 1


def test_a_callers_program_may_sleep_and_keeps_its_size_whatever_the_policy(tmp_path):
    stated = parse(msgspec.to_builtins(workload(2)) | {"jobs": [job() | {"iterations": 30}]})
    eager, sleeper = {"upper": 1.0, "lower": 0.99, "window": 1, "tick_s": 1}, ring.Ring(ring.build(tmp_path), 3)
    (outcome,) = replay(stated, "static", options=eager, speed=10, programs=1, sleeper=sleeper, directory=tmp_path).jobs
    assert outcome.answer_ok and outcome.finished_s - outcome.started_s >= 30 * 1.5
    assert all(resize.to_workers == 2 for resize in outcome.resizes)
