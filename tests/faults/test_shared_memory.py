"""Kills, stops and resizes, under a job whose workers read each other's memory all the time."""

import os
import signal
import time
from pathlib import Path

from benchmarks import faults_load
from tests.conftest import eventually
from tests.job import calls


def rings_of(pid):
    try:
        return {word for word in Path(f"/proc/{pid}/maps").read_text().split() if "ebbtide-ring" in word}
    except OSError:
        return set()


def test_a_job_ends_right_and_leaves_no_shared_memory(stage, monkeypatch):
    monkeypatch.setattr(faults_load, "JOBS", calls.__file__)
    params = {"blocks": 12, "iterations": 200, "sizes": [3, 9000]}
    scene, seen = stage(order=faults_load.Order(calls.Braked, params, 6, "fixed", "key")), set()

    def sharer():
        """A worker that has rings. Also checks that no ring is in two machines."""
        machines = {}
        for member in scene.members():
            for name in rings_of(member.pid):
                assert machines.setdefault(name, member.machine) == member.machine
        seen.update(machines)
        return next(member for member in scene.members() if rings_of(member.pid))

    stopped = sharer()
    os.kill(stopped.pid, signal.SIGSTOP)
    time.sleep(0.3)
    os.kill(stopped.pid, signal.SIGCONT)
    scene.saves()
    for rollbacks, workers in enumerate((3, 5), 1):
        scene.scale(workers)
        scene.saves()
        assert scene.injector.seat("kill_worker", scene.job, sharer())
        scene.recovers(rollbacks)
    scene.ends_right(rollbacks=2)
    eventually(lambda: not any(seen & rings_of(pid) for pid in os.listdir("/proc") if pid.isdigit()))
