"""`ebbtide batch` with `--array` and `--dependency`."""

import os
import signal

import pytest

from tests.cli.test_batch import has_ended
from tests.conftest import eventually, run_command
from tests.job.test_shipping import write

# Each task's neighbours print all the while, into the folder that it ships.
SWEEP = """#!/bin/bash
#SBATCH -J angle -n 1
#SBATCH --array=2-6:2%2
set -e
while :; do echo tick; sleep 0.01; done &
srun sh -c 'echo $((SLURM_ARRAY_TASK_ID * $(cat speed)))' > lift.$SLURM_ARRAY_TASK_ID
echo $SLURM_ARRAY_TASK_COUNT $SLURM_ARRAY_TASK_MIN $SLURM_ARRAY_TASK_MAX $SLURM_ARRAY_TASK_STEP \\
    $SLURM_ARRAY_JOB_ID $SLURM_JOB_ID > seen.$SLURM_ARRAY_TASK_ID
"""
GATED = """touch began$SLURM_ARRAY_TASK_ID
until [ -e go ] || [ ! -e gated.sh ]; do sleep 0.05; done  # a test that has passed loses its folder
exit ${1:-$SLURM_ARRAY_TASK_ID}"""


@pytest.fixture
def batch(shared_cluster, tmp_path, monkeypatch):
    monkeypatch.setenv("EBBTIDE_CLUSTER", str(shared_cluster.directory))
    write(tmp_path, {"gated.sh": GATED, "note.sh": 'echo "$1" >> notes'})
    yield lambda *words: run_command("batch", "--parsable", *words, cwd=tmp_path, status=None)
    (tmp_path / "go").touch()


def test_an_array_runs_once_for_each_index_and_a_later_script_waits_for_all(batch, shared_cluster, tmp_path):
    write(tmp_path, {"sweep.sh": SWEEP, "speed": "10"})
    sweep = batch("sweep.sh").stdout.strip()
    write(tmp_path, {"post.sh": f"#SBATCH --dependency=afterok:{sweep}\ncat lift.* > table"})
    assert batch("--wait", "post.sh").returncode == 0, [one.read_text()[-500:] for one in tmp_path.glob("*.out")]
    assert (tmp_path / "table").read_text() == "20\n40\n60\n"
    seen = [(tmp_path / f"seen.{index}").read_text().split() for index in (2, 4, 6)]
    assert {tuple(one[:5]) for one in seen} == {("3", "2", "6", "2", number := seen[0][4])}
    assert len({one[5] for one in seen}) == 3
    assert "ended with status 0" in (tmp_path / f"slurm-{number}_4.out").read_text()
    with shared_cluster.client() as client:
        assert len(client.select("angle-[246]")) == 3


def test_an_array_keeps_to_its_limit_and_ends_with_its_highest_status(batch, tmp_path):
    options = "--array", "0-3%2", "--submission-id", str(tmp_path), "-o", "task%2a", "gated.sh"
    pid = batch(*options).stdout
    eventually(lambda: (tmp_path / "began0").exists() and (tmp_path / "began1").exists(), 60)
    assert "different batch" in batch(*options, "another argument").stderr
    assert not (tmp_path / "began2").exists()
    (tmp_path / "go").touch()
    assert batch("--wait", *options).returncode == 3
    eventually(lambda: has_ended(int(pid)), 60)
    assert [(tmp_path / f"task0{index}").read_text().count("has ended") for index in range(4)] == [1] * 4


def test_kill_stops_the_tasks_that_run_and_those_that_wait(batch, tmp_path):
    pid = batch("--array", "0-1%1", "-o", "task%a", "gated.sh").stdout.strip()
    eventually((tmp_path / "began0").exists, 60)
    os.kill(int(pid), signal.SIGTERM)
    assert batch("--wait", "-d", f"afternotok:{pid}", "note.sh", "tidied").returncode == 0
    assert "status 143" in (tmp_path / "task0").read_text()
    assert "before it began" in (tmp_path / "task1").read_text()
    assert not (tmp_path / "began1").exists()


@pytest.mark.parametrize(("status", "kinds"), [("0", ["afterany", "afterok"]), ("5", ["afterany", "afternotok"])])
def test_a_dependency_decides_whether_a_script_runs(batch, tmp_path, status, kinds):
    first = batch("gated.sh", status).stdout.strip()
    later = [
        batch("-d", f"{kind}:{first}", "note.sh", kind).stdout.strip() for kind in ("afterok", "afternotok", "afterany")
    ]
    assert not (tmp_path / "notes").exists()
    (tmp_path / "go").touch()
    assert batch("--wait", "-d", "afterany:" + ":".join(later), "gated.sh", "0").returncode == 0
    assert sorted((tmp_path / "notes").read_text().split()) == kinds
    assert sum("the script does not run" in one.read_text() for one in tmp_path.glob("*.out")) == 1


@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGKILL])
def test_a_batch_that_is_killed_while_it_waits_has_not_succeeded(batch, tmp_path, number):
    second = batch("-d", f"afterok:{batch('gated.sh', '0').stdout.strip()}", "note.sh", "second").stdout.strip()
    os.kill(int(second), number)
    assert batch("--wait", "-d", f"afterok:{second}", "note.sh", "third").returncode == 1
    assert not (tmp_path / "notes").exists()


def test_an_unknown_dependency_is_refused(batch):
    assert "no batch with that id" in batch("-d", "afterok:99999999", "note.sh").stderr
