"""The demo: its answer and its report, and in virtual time that machines go and come. `benchmarks.quiet` times it."""

import dataclasses
import json

import pytest

from ebbtide.cli.demo.command import print_comparison
from ebbtide.cli.demo.plan import MACHINE_CORES, SPEED, Plan
from ebbtide.cli.demo.run import Comparison
from ebbtide.examples.mpi import flame
from ebbtide.lab.simulate.charges import Charges
from ebbtide.lab.simulate.run import simulate
from ebbtide.lab.workload.format import Cloud, Job, Workload
from tests.conftest import run_command


@pytest.mark.story
def test_the_demo_checks_its_answer_and_says_what_its_figures_are_worth(tmp_path, monkeypatch):
    monkeypatch.setenv("TMPDIR", str(tmp_path))
    done = run_command("demo", "--seconds", 6, "--cores", 2, "--json", cwd=tmp_path)
    comparison = json.loads(done.stdout)
    assert comparison["same_bits"]
    assert comparison["fixed_time_s"] >= 6, "however fast the host is"
    assert comparison["machine_minutes"] > comparison["time_s"] * SPEED / 60, "its boot is billed too"
    assert comparison["fixed_machine_minutes"] == pytest.approx(comparison["fixed_time_s"] * SPEED / 60)
    assert "shortened" in done.stderr and "It was chosen for that" in done.stderr
    assert list(tmp_path.glob("ebbtide-demo-*")) == []


@pytest.mark.parametrize("is_bad", [False, True])
def test_the_report_owns_up_to_each_bad_outcome(capsys, is_bad):
    time_s, minutes, killed = (12.0, 50, None) if is_bad else (10.5, 30, "m-1")
    print_comparison(Comparison(time_s, 10.0, is_bad, not is_bad, minutes, 40.0, 1, 1, killed, 0))
    report = capsys.readouterr().out
    assert [said in report for said in ("LATE", "DIFFERENT", "25% MORE", "No machine was killed")] == [is_bad] * 4


@pytest.mark.parametrize("cores", range(2, 33, 2))
def test_the_cloud_has_exactly_the_cores_that_mpiexec_had(cores, tmp_path):
    cloud = Plan(cores, 135).cluster(tmp_path).cloud
    assert cloud.quota * cloud.slots_per_machine == cores


def test_machines_go_and_come_back_within_the_run_of_a_four_core_demo():
    """A simulated job of the demo's shape. A start or a move takes real time, so the demo's clock makes it dearer."""
    plan, usual = Plan(4, 135), dataclasses.asdict(Charges())
    factors = {name: 1 / SPEED if name.endswith("_per_s") else SPEED for name in usual if name.endswith("_s")}
    charges = Charges(**{name: usual[name] * factor for name, factor in factors.items()})
    size, steps, strip_s = plan.cores, 540, plan.seconds / 540 * SPEED
    # The first strip's work is serial, in that the others wait for it.
    flares = [(step, (flame.burning_strips(size, step / steps) - 1) * strip_s) for step in range(steps)]
    job = Job("demo", "stencil", 0, size, 1, size, steps, plan.ranks, 1024, flares, strip_s)
    workload = Workload("demo", 1, Cloud(MACHINE_CORES, (60, 60), [(0, plan.machines)]), [job], [])
    report = simulate(workload, charges=charges)
    held = [machines for at_s, machines in report.details["pool"] if at_s < report.jobs[0].finished_s]
    assert held[:3] == [2, 1, 2]
