"""An unsaved path is the machine's by whatever path the job names it, so that jobs can share a lock there."""

import sys
import tempfile

import pytest

from ebbtide.client.submission import ConfigError, JobConfig, prepare
from ebbtide.cloud.simulated.messages import KillMachine
from tests.campaign.injector import Injector
from tests.conftest import eventually
from tests.programs.test_run import PATIENCE_S, until_printed

# No save is made while an outside lock is held, so a rollback is sure to go back to before the removal.
REMOVES_ITS_SCRATCH_FILE = """
import fcntl, os, sys, time
os.chdir(sys.argv[1])
def work_until(order):
    while not os.path.exists(order):
        print("step", flush=True), time.sleep(0.05)
scratch = os.open("scratch", os.O_RDWR | os.O_CREAT)
os.write(scratch, b"cells")
work_until("remove")
fcntl.flock(lock := open("lock", "w"), fcntl.LOCK_EX)
os.unlink("scratch")
held = os.pread(scratch, 99, 0)
os.close(scratch)
with open("removals", "ab") as removals:
    removals.write(held + b"\\n")
work_until("end")
lock.close()
"""


@pytest.fixture
def case(tmp_path):
    (tmp_path / "sweep/case").mkdir(parents=True)
    return tmp_path / "sweep/case"


@pytest.mark.parametrize(
    ("unsaved", "claiming"),
    [
        ("claim", "mkdir ../claim"),
        ("*.lock", "set -C; : > ../a.lock"),
        ("locks/a", "mkdir -p ../locks; mkdir ../locks/a"),
    ],
)
def test_only_one_job_wins_a_new_name_above_its_directory(shared_cluster, case, unsaved, claiming):
    config = JobConfig(command=["sh", "-ec", claiming], ranks=1, directory=str(case), unsaved=[f"{case}/../{unsaved}"])
    with shared_cluster.client() as client:
        states = [client.wait(client.submit_config(config).id, PATIENCE_S).state for _ in range(2)]
    assert states == ["completed", "failed"]


@pytest.mark.parametrize("name", ["case", "case/new.lock", "case/locks/*", "total"])
def test_an_unsaved_path_among_the_shipped_files_is_refused(case, name):
    (total := case.parent / "total").touch()
    options = {"directory": str(case), "include": [str(total)], "unsaved": [str(case.parent / name)]}
    with pytest.raises(ConfigError, match="cannot be unsaved, since it lies among the files that are shipped"):
        prepare(JobConfig(command=["true"], ranks=1, **options))


def test_a_folder_round_the_directory_and_a_link_out_of_it_may_be_unsaved(case, tmp_path):
    (case / "lock").symlink_to(tmp_path / "lock")
    prepare(JobConfig(command=["true"], ranks=1, directory=str(case), unsaved=[str(case.parent), str(case / "lock")]))


def test_a_file_that_the_user_has_staged_in_shared_memory_is_not_missed_in_silence(shared_cluster, case):
    with tempfile.NamedTemporaryFile(dir="/dev/shm") as staged, shared_cluster.client() as client:
        script = f"[ -e {staged.name} ] || [ -e {staged.name}.other ] || echo afresh"
        job = client.submit_config(JobConfig(command=["sh", "-c", script], ranks=1, directory=str(case))).id
        assert client.wait(job, PATIENCE_S).state == "completed"
        (failure,) = client.sync(job, case).failures
    assert "looked in vain" in failure and staged.name in failure


def test_a_job_outlasts_a_lost_machine_though_it_has_removed_a_file_that_it_held_at_its_save(start_cluster, case):
    cluster, unsaved = start_cluster(speed=10), case.parent / "unsaved"
    unsaved.mkdir()
    (removals := unsaved / "removals").touch()
    command = [sys.executable, "-c", REMOVES_ITS_SCRATCH_FILE, str(unsaved)]
    with cluster.client() as client:
        job = client.submit_config(JobConfig(command=command, ranks=1, directory=str(case), unsaved=[str(unsaved)])).id
        until_printed(client, job, "step")
        opened_by = client.job(job).iteration + 1
        eventually(lambda: (client.job(job).saved or 0) > opened_by, PATIENCE_S)
        (unsaved / "remove").touch()
        eventually(removals.read_text, PATIENCE_S)
        assert not (unsaved / "scratch").exists()
        (machine,) = {seat.machine for seat in client.seats(job) if seat.role == "worker"}
        rollbacks = client.job(job).rollbacks
        assert Injector(cluster, None).strike(KillMachine(machine))
        eventually(lambda: client.job(job).rollbacks > rollbacks, PATIENCE_S)
        (unsaved / "end").touch()
        status = client.wait(job, PATIENCE_S)
        assert status.state == "completed", status.error
    read_at_removals = removals.read_text().splitlines()
    assert len(read_at_removals) > 1 and set(read_at_removals) == {"cells"} and not (unsaved / "scratch").exists()
