"""simulate, replay and compare on a small workload."""

import json

import pytest

from tests.conftest import run_command

JOB = {
    "name": "plume",
    "kind": "stencil",
    "submit_s": 0,
    "workers": 3,
    "min_workers": 1,
    "max_workers": 4,
    "iterations": 30,
    "blocks": 12,
    "block_bytes": 1024,
    "work_s": [[0, 3]],
    "serial_s": 0.1,
}
WORKLOAD = {
    "name": "small",
    "seed": 1,
    "cloud": {"slots_per_machine": 2, "boot_s": [10, 20], "capacity": [[0, 8]]},
    "jobs": [JOB],
}


@pytest.fixture
def ebbtide(tmp_path):
    (tmp_path / "small.json").write_text(json.dumps(WORKLOAD))
    return lambda *words, status=0: run_command(*words, cwd=tmp_path, status=status)


def test_simulate_compares_policies_and_compare_reads_its_reports(ebbtide, tmp_path):
    both = ("--policy", "adaptive", "--policy", "fixed")
    table = ebbtide("simulate", "small.json", *both, "--report", "out/r.json", "--page", "a.html").stdout
    again = ebbtide("compare", "small.json", "out/r-adaptive.json", "out/r-fixed.json", "--page", "b.html").stdout
    assert table == again and table.splitlines()[2].split()[-2:] == ["1.000", "1.000"]
    assert (tmp_path / "a.html").read_text() == (tmp_path / "b.html").read_text()
    assert "is not a report" in ebbtide("compare", "small.json", "small.json", status=2).stderr


def test_a_bad_policy_is_found_before_anything_runs(ebbtide):
    assert "unknown policy 'clever'" in ebbtide("replay", "small.json", "--policy", "clever", status=2).stderr


def test_replay_checks_the_answer(ebbtide, tmp_path):
    ebbtide("replay", "small.json", "--speed", 20, "--policy", "fixed", "--report", "r.json", "--directory", "kept")
    report = json.loads((tmp_path / "r.json").read_text())
    assert (report["jobs"][0]["answer_ok"], report["machines_left"]) == (True, 0)
