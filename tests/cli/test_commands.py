"""The commands, against a real cluster."""

import csv
import io
import json
import re
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest
from click.testing import CliRunner

from ebbtide.cli.main import COMMANDS, cli
from ebbtide.lab.workload import format as workloads
from tests.conftest import eventually, run_command

TALLY = f"{Path(__file__).with_name('tally.py')}:Tally"


@pytest.fixture
def ebbtide(shared_cluster):
    """Runs a command that must succeed, in this process, and returns what it printed."""

    def run(*words):
        done = CliRunner().invoke(cli, [*map(str, words), "-C", str(shared_cluster.directory)], catch_exceptions=False)
        assert done.exit_code == 0, done.output
        return done.stdout

    return run


@pytest.fixture
def shell(shared_cluster, tmp_path):
    """Runs a command as a process of its own."""
    return lambda *words, status=0: run_command(*words, "-C", shared_cluster.directory, cwd=tmp_path, status=status)


@pytest.mark.story
def test_a_job_from_submission_to_result(shell, ebbtide, tmp_path):
    done = shell("submit", TALLY, "-p", "iterations=4", "-n", 2, "--wait", "--parsable", "--name", "first")
    job = done.stdout.strip()  # nothing but the id, though the job's file prints as it is imported
    status = json.loads(ebbtide("status", "first", "--json"))
    assert (status["id"], status["state"], status["iteration"]) == (job, "completed", 4)
    assert json.loads(ebbtide("result", job, "--json")) == {"sum": [60.0, 60.0], "iterations": 4}
    assert json.loads(ebbtide("result", job, "--block", 5, "--json")) == {"sum": [60.0, 60.0]}
    assert [item["value"] for item in json.loads(ebbtide("result", job, "--outputs", "--json"))] == [0, 1, 2, 3]
    ebbtide("result", job, "--save", tmp_path / "answer.npz")
    assert np.load(tmp_path / "answer.npz")["sum"].tolist() == [60.0, 60.0]
    eventually(lambda: "hello" in ebbtide("logs", job).splitlines())
    assert [line.split()[:3] for line in ebbtide("list").splitlines() if job in line] == [[job, "first", "completed"]]
    assert job not in ebbtide("list", "--active")


def test_a_failed_job_shows_its_own_traceback_and_exits_with_1(shell):
    done = shell("submit", TALLY, "-p", "fail=true", "-n", 1, "--wait", status=1)
    assert "ArithmeticError: the matrix is singular" in done.stderr
    assert 'tally.py", line' in done.stderr and "ebbtide/cli" not in done.stderr


def test_a_repeated_submission_makes_one_job(ebbtide):
    ids = {ebbtide("submit", TALLY, "-n", 1, "--name", "once", "--submission-id", "run-1", "--parsable") for _ in "ab"}
    assert len(ids) == 1
    assert [job["name"] for job in json.loads(ebbtide("list", "--json"))].count("once") == 1


@pytest.mark.story
def test_a_running_job_is_scaled_pinned_limited_and_suspended(ebbtide, tmp_path):
    def status():
        return json.loads(ebbtide("status", job, "--json"))

    end = tmp_path / "end"
    job = ebbtide("submit", TALLY, "-p", f"until={end}", "-n", 2, "--policy", "fixed", "--parsable").strip()
    eventually(lambda: status()["iteration"])
    ebbtide("scale", job, 5, "--wait")
    assert (status()["workers"], status()["pinned"]) == (5, 5)
    assert "pinned" in ebbtide("explain", job)

    machine = next(iter(status()["machines"]))
    eventually(lambda: re.search(rf"{machine} .* \d+% ", ebbtide("machines")))
    assert re.search(rf"Busy.*{machine} \d+%", ebbtide("pool"))
    ebbtide("drain", machine, "--wait")
    assert machine not in status()["machines"]

    ebbtide("unpin", job)
    assert json.loads(ebbtide("limits", job, "--max-workers", 3, "--json"))["max_workers"] == 3
    eventually(lambda: status()["workers"] <= 3)
    ebbtide("pin", job)
    assert status()["pinned"] in (2, 3)

    ebbtide("suspend", job, "--wait")
    saved = status()["saved"]
    assert (status()["state"], status()["workers"]) == ("suspended", 0) and saved > 0
    ebbtide("resume", job, "--wait")
    eventually(lambda: status()["iteration"] > saved + 40)
    end.touch()
    ended = json.loads(ebbtide("wait", job, "--json"))
    assert ended["rollbacks"] == 0
    assert json.loads(ebbtide("result", job, "--json"))["sum"][0] == 15 * ended["iteration"]

    ebbtide("export", job, "--save", tmp_path / "workload.json")
    (exported,) = workloads.load(tmp_path / "workload.json").jobs
    assert (exported.iterations, exported.blocks, exported.workers) == (ended["iteration"], 6, 2)
    assert exported.work_s[-1][1] + exported.serial_s >= 6 * 0.02 * 0.9


def test_cancel_ends_the_jobs_that_it_can_find(shell, ebbtide, tmp_path):
    job = ebbtide("submit", TALLY, "-p", f"until={tmp_path / 'never'}", "-n", 1, "--parsable").strip()
    assert "mistyped" in shell("cancel", "mistyped", job, status=1).stderr
    assert "cancelled" in shell("wait", job, status=1).stderr


def test_cost_adds_up_and_is_safe_in_a_spreadsheet(ebbtide):
    name = '=HYPERLINK("x","y")'
    ebbtide("submit", TALLY, "-n", 1, "-p", "iterations=300", "--name", name, "--wait")
    assert name in eventually(lambda: name in (table := ebbtide("cost")) and table)
    rows = list(csv.DictReader(io.StringIO(ebbtide("cost", "--csv", "--by", "hour", "--since", "1d"))))
    assert "'" + name in [row["name"] for row in rows]
    bill = json.loads(ebbtide("cost", "--json"))
    assert sum(line["machine_minutes"] for line in bill["lines"]) == pytest.approx(bill["machine_minutes"])


def test_the_pool_takes_a_cap_and_a_floor(ebbtide):
    fleet = json.loads(ebbtide("pool", "--max-machines", 9, "--spare-machines", 1, "--json"))
    assert fleet["limits"] == {"max_machines": 9, "spare_machines": 1}
    assert "9 machines" in ebbtide("pool", "--spare-machines", 0)


@pytest.mark.parametrize(
    ("words", "status", "complaint"),
    [
        (["status", "nobody"], 1, "nobody"),
        (["submit", "missing.py:Job"], 1, "missing.py"),
        (["submit", TALLY, "--policy", "clever"], 2, "unknown policy 'clever'"),
        (["submit", "missing.toml"], 2, "missing.toml: No such file"),
    ],
)
def test_a_mistake_gets_one_line(shell, words, status, complaint):
    lines = [line for line in shell(*words, status=status).stderr.splitlines() if "being imported" not in line]
    assert len(lines) == 1 and lines[0].startswith("Error: ") and complaint in lines[0]


def test_without_a_cluster_the_fix_is_named(tmp_path):
    assert "ebbtide up" in run_command("list", cwd=tmp_path, status=1).stderr


@pytest.mark.story
def test_check_passes_a_sound_job_and_catches_a_hidden_count(tmp_path):
    assert json.loads(run_command("check", TALLY, "--iterations", 20, "--json", cwd=tmp_path).stdout)["ok"]
    assert (
        "differs in iteration 1"
        in run_command(
            "check", TALLY.replace(":Tally", ":Forgetful"), "--iterations", 20, cwd=tmp_path, status=1
        ).stdout
    )


def test_every_command_has_help_and_is_in_the_manual():
    manual = (Path(__file__).parents[2] / "docs" / "commands.md").read_text()
    listing = CliRunner().invoke(cli, ["--help"]).stdout
    for name in (name for section in COMMANDS.values() for name in section):
        assert f"  {name} " in listing and f"`{name}" in manual
        assert CliRunner().invoke(cli, [name, "--help"]).exit_code == 0


def test_everyday_commands_import_nothing_heavy():
    script = (
        "import sys, ebbtide.cli.main, ebbtide.cli.status, ebbtide.cli.manage, ebbtide.cli.pool\n"
        "print(*sorted({'numpy', 'scipy', 'aiohttp', 'rich', 'cryptography', 'asyncio'} & sys.modules.keys()))"
    )
    assert subprocess.run([sys.executable, "-c", script], capture_output=True, text=True, check=True).stdout == "\n"
