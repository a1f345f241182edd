"""`benchmarks.controller_scale.time_table`, on the history of a run whose times are known."""

import json
from pathlib import Path

from benchmarks.controller_scale.time_table import Run, tables


def write(path, *events):
    path.write_text("".join(json.dumps({"e": kind, "t": 1000 + at} | facts) + "\n" for kind, at, facts in events))


def test_the_table_has_each_phases_time_and_what_its_host_did_meanwhile(tmp_path: Path) -> None:
    """One job of 100 s. Its host computes while the job starts, and is idle at all other times."""
    stated = {"name": "one", "submit_s": 0, "workers": 1, "blocks": 1, "iterations": 100, "work_s": [[0, 1.0]]}
    job = {"id": "j", "name": "one", "state": "completed", "limits": {"workers": 1}, "resizes": 0, "rollbacks": 0}
    job |= {"submitted_at": 1000, "started_at": 1050, "finished_at": 1155, "time_s": 120}
    for name, content in {
        "workload": {
            "seed": 1,
            "cloud": {"boot_s": [30, 90]},
            "jobs": [stated | {"serial_s": 0, "min_workers": 1, "max_workers": 1}],
        },
        "jobs": [{"job": job}],
        "report": {"jobs": [{"name": "one", "details": {"program": True}}]},
    }.items():
        (tmp_path / f"{name}.json").write_text(json.dumps(content))
    machine, task = {"machine": "m"}, {"job": "j", "seat": 0}
    write(tmp_path / "injector-0.jsonl", ("open", 0, {"origin": 1000}), ("fault", 90, {"what": "kill_controller"}))
    cloud = ("requested", 1, machine), ("up", 40, machine | {"host": "h"}), ("ended", 181, machine)
    write(tmp_path / "cloud-0.jsonl", ("open", 0, {}), *cloud)
    assignment = "assignment", 40, {"job": "j", "workers": {"0": "m"}}
    write(tmp_path / "controller-0.jsonl", ("open", 0, {}), assignment, ("leading", 95, {}), ("ended", 160, task))
    write(
        tmp_path / "agent-0.jsonl",
        *(("open", 39, machine), ("follows", 40, {}), ("seat_started", 41, task)),
        *(("follows", 97, {}), ("seat_ended", 160, task)),
    )
    write(tmp_path / "coordinator-0.jsonl", ("open", 41, task), ("resumed", 60, {"iteration": 9, "held_s": 2}))
    rest = {"stalled_s": {}, "sent_bytes": 0, "disk_bytes": 0}
    samples = [
        ("counters", at, rest | {"cpu_s": {"user": busy_s, "idle": at - busy_s}, "used_s": {"ranks": 10 * (at == 50)}})
        for at, busy_s in ((0, 0), (40, 0), (50, 10), (200, 10))
    ]
    write(tmp_path / "counters-0.jsonl", ("open", 0, {"host": "h"}), *samples)

    rows = "".join(tables(Run(tmp_path, tmp_path))).splitlines()

    assert "| The last job has ended, s | 160 | 130 | 1.23 |" in rows
    assert "| A machine boots | 1 | 39.0, 39.0, 39.0 | 40, 40, 40 |" in rows
    assert "| A machine has a new leader | 1 | 7.0, 7.0, 7.0 | 97, 97, 97 |" in rows
    assert "| A machine is released, once empty | 1 | 21.0, 21.0, 21.0 | 181, 181, 181 |" in rows
    assert "| A job starts | 100.0% | 0.0% | 0.0% | 0.0% | 0.0% | 0.0% | 0.00; 0.00 | ranks 100% |" in rows
    assert "| A job iterates | 0.0% | 0.0% | 0.0% | 0.0% | 100.0% | 0.0% | 0.00; 0.00 |  |" in rows
    assert "| programs | 10.0 | 100.0 | 2.0 | 3.0 | 5.0 |" in rows
