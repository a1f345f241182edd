"""Replays that spend their costs on computing, and how they are judged."""

import json
import os
import subprocess
import sys
from pathlib import Path

import msgspec
import pytest

import ebbtide
from benchmarks import real_replay
from ebbtide.cluster import CloudConfig, ClusterConfig, up
from ebbtide.lab.replay.context import ReplayError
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


@pytest.mark.parametrize(("kind", "unit"), [("stencil", "stream_memory"), ("sweep", "do_arithmetic")])
def test_the_amount_of_work_follows_from_the_costs_alone(monkeypatch, kind, unit):
    done = []
    monkeypatch.setattr(compute, unit, lambda: done.append(unit))
    answer = ebbtide.run(Synthetic(job(kind), 1, speed=100, real=True)).result
    assert len(done) == 5 * 2.5 / 100 * compute.UNITS_A_SECOND
    assert answer == ebbtide.run(Synthetic(job(kind), 1)).result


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
