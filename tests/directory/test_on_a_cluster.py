"""Real ranks' files, through moves, kills and the loss of their directory."""

import os
import shutil
import signal
import subprocess
import sys
from pathlib import Path

import pytest

from ebbtide.base.cluster_files import JOB_DIRECTORIES
from tests.conftest import copy_of, eventually, globbed
from tests.directory import jobs

PATIENCE_S = 120


@pytest.fixture
def stores():
    return {}


@pytest.fixture
def cluster(start_cluster, stores):
    return start_cluster(speed=30, cloud={"slots_per_machine": 2}, stores=stores)


@pytest.fixture
def pace(tmp_path):
    (tmp_path / "pace").touch()
    return tmp_path / "pace"


def submit(client, name, pace, **options):
    entry = f"{copy_of(jobs, pace.parent)}:{name}"
    return client.submit(entry, {"pace": str(pace)}, workers=2, min_workers=1, policy="fixed", **options).id


def once(client, job, holds):
    def look():
        status = client.job(job)
        assert not status.has_stopped, status.error
        return holds(status) and status

    return eventually(look, PATIENCE_S)


def kill_a_worker(client, job):
    before = once(client, job, lambda status: status.state == "running" and status.iteration > (status.saved or 1e9))
    os.kill(
        next(task.pid for task in client.seats(job) if (task.role, task.state) == ("worker", "member")), signal.SIGKILL
    )
    once(client, job, lambda status: status.rollbacks > before.rollbacks and status.state == "running")


def disturb(client, job):
    once(client, job, lambda status: status.saved)
    for workers in (1, 2):
        client.scale(job, workers)
        once(client, job, lambda status, workers=workers: status.workers == workers)
    kill_a_worker(client, job)


def finish(client, job, pace):
    pace.unlink()
    status = client.wait(job, PATIENCE_S)
    assert status.state == "completed", status.error
    folder = pace.with_name(f"files-of-{job}")
    return {str(path.relative_to(folder)): path.read_bytes() for path in client.save_files(job, folder)}


def lines_of(client, job):
    return "".join(f"{iteration}\n" for iteration in range(client.job(job).iteration))


def test_a_programs_files_end_as_under_mpiexec(cluster, client, pace, tmp_path):
    project, plain = tmp_path / "project", tmp_path / "plain"
    project.mkdir()
    (project / "deck").write_text("17")
    shutil.copy(Path(__file__).with_name("solver.py"), project)
    shutil.copytree(project, plain)
    command = [sys.executable, "solver.py"]
    job = client.run([*command, pace], 3, directory=project, min_workers=1, policy="fixed").id
    disturb(client, job)
    client.suspend(job)
    eventually(lambda: not globbed(cluster.directory, f"{JOB_DIRECTORIES}/*/*/*/tree"), PATIENCE_S)
    client.resume(job)
    kill_a_worker(client, job)
    files = finish(client, job, pace)

    mpiexec = Path(sys.executable).with_name("mpiexec")
    subprocess.run([mpiexec, "-n", "3", *command, files["steps"]], cwd=plain, check=True)
    expected = {str(path.relative_to(plain)): path.read_bytes() for path in plain.rglob("*") if path.is_file()}
    differing = {name for name in files.keys() | expected.keys() if files.get(name) != expected.get(name)}
    assert {name for name in differing if not name.startswith("common.db")} == {"deck", "solver.py"}  # it has a salt
    eventually(lambda: not globbed(cluster.directory, f"{JOB_DIRECTORIES}/*/*/*/tree"), PATIENCE_S)


@pytest.mark.parametrize("stores", [{"shared": ""}])
def test_with_no_shared_file_system(client, pace):
    job = submit(client, "KeepsToItself", pace, folders="each")
    disturb(client, job)
    files, lines = finish(client, job, pace), lines_of(client, job).encode()
    assert client.result(job) == [[client.job(job).iteration] * 3] * 3
    assert [files[name] for name in ("log.txt", "log.rank-1.txt", "log.rank-2.txt", "part-1")] == [lines] * 4
    assert files["_parent/results/2"] == b"2\n"

    heir = client.submit(f"{copy_of(jobs, pace.parent)}:Paced", from_job=job, keep_iterating=False, variables="new").id
    assert client.wait(heir, PATIENCE_S).state == "completed"
    inherited, is_uncommitted = client.files(heir), (client.job(job).iteration - 1) % 5 != 0
    for rank in range(3) if is_uncommitted else ():  # SQLite removes its journal only when the rank exits
        assert inherited.pop(f"{rank}.db-journal")
    assert inherited == {name: size for name, size in client.files(job).items() if "results" not in name}


@pytest.mark.parametrize("name", ["MergesParts", "ReadsTheLog"])
def test_blocks_read_each_others_files_with_no_flag(client, pace, name):
    disturb(client, job := submit(client, name, pace))
    files, lines = finish(client, job, pace), lines_of(client, job)
    assert sorted(files["log.txt"].decode().split()) == sorted(3 * lines.split())
    assert client.result(job) == [lines] * 3


def test_a_program_waits_while_its_machines_do_not_see_the_shared_folder(start_cluster, tmp_path):
    (tmp_path / "mount").touch()
    (project := tmp_path / "project").mkdir()
    with start_cluster(speed=30, stores={"shared": str(tmp_path / "mount/jobs")}).client() as client:
        job = client.run(["sh", "-c", "echo done > out"], 1, directory=project).id
        once(client, job, lambda status: "does not see the cluster's shared folder" in status.reason)
        (tmp_path / "mount").unlink()
        assert client.wait(job, PATIENCE_S).state == "completed"
        assert client.files(job) == {"out": 5}


TURNS = r"""
#include <mpi.h>
#include <stdio.h>
#include <sys/stat.h>
#include <unistd.h>
int main(void) {
    int rank, won = 0;
    char name[20];
    MPI_Init(0, 0);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    for (int turn = 0; turn < 20; turn++) {
        FILE *best = turn % 3 == rank ? fopen("best", "w") : 0;
        if (best) fprintf(best, "%d", turn), fclose(best);
        MPI_Barrier(MPI_COMM_WORLD);
        sprintf(name, "case-%d", turn);
        won += access(name, F_OK) && !mkdir(name, 0777);
    }
    MPI_Allreduce(MPI_IN_PLACE, &won, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
    MPI_Finalize();
    return won != 20;
}
"""
BLOCKS_IN_TURN = """
import ebbtide, pathlib
class Job(ebbtide.Job):
    blocks = 3
    def setup(self, block): return {}
    def step(self, block, state):
        for turn in range(20):
            if turn % 3 == block.index: pathlib.Path("best").write_text(str(turn))
            block.allreduce(0)
        return True
"""


def test_ranks_take_turns_with_one_file_and_one_rank_wins_each_mkdir(cluster, tmp_path):
    (case := tmp_path / "case").mkdir()
    (case / "turns.c").write_text(TURNS)
    (case / "job.py").write_text(BLOCKS_IN_TURN)
    with cluster.client() as client:
        ids = [client.submit(f"{case}/job.py:Job", workers=2, folders="one").id]
        for compiler in filter(shutil.which, ["mpicc.mpich", "mpicc.openmpi"]):
            subprocess.run([compiler, "turns.c", "-o", "turns"], cwd=case, check=True)
            ids.append(client.run(["./turns"], 3, directory=case).id)
        for job in ids:
            assert (status := client.wait(job, PATIENCE_S)).state == "completed", status.error
            client.save_files(job, tmp_path / job)
            assert (tmp_path / job / "best").read_text() == "19"


def test_a_job_goes_on_though_the_shared_folder_has_attempts_from_after_its_backup(cluster, pace):
    with cluster.client() as client:
        once(client, job := submit(client, "Paced", pace), lambda status: status.iteration)
        (folder,) = globbed(cluster.directory, f"{JOB_DIRECTORIES}/**/{job}*")
        (folder / "50").mkdir()
        kill_a_worker(client, job)
        pace.unlink()
        assert (status := client.wait(job, PATIENCE_S)).state == "completed", status.error
