"""Jobs that an earlier release has suspended go on, once this code is installed over it."""

import os
import shutil
import signal
import subprocess
from functools import partial
from pathlib import Path

import pytest

from ebbtide.protocol.api import ENDED
from tests.conftest import eventually
from tests.upgrade.installs import (
    CURRENT,
    FIRST_WITH_IMAGES,
    LAST_THAT_UNDID_OUTSIDE_FILES,
    PIP,
    RELEASE_0_6_0,
    Install,
    printed,
)

SAVED = Path(__file__).with_name("saved")
PATIENCE_S = 150
CLUSTER = 'directory = "cluster"\n[cloud]\nslots_per_machine = 4\nboot_s = [0.1, 0.3]\n'
# At the upgrade, rank 0 has yet to start its second program, rank 1 has yet to call `MPI_Init`, and rank 2 is in MPI.
STAGGERED = """./{mpi} . .
case $PMI_RANK in
    0) until [ -e {go} ]; do sleep 0.2; done; ./{mpi} . {end};;
    1) ./{mpi} {go} {end};;
    2) ./{mpi} . {end};;
esac"""
IN_FLIGHT = "./{mpi} . {end}; ./{mpi} . ."
LATE_RESULT = [[11, 21, 12, 22], [0.5, 3.0], "child\n"]


class Site:
    """A cluster's folder, and jobs that run until `end` exists."""

    def __init__(self, folder):
        self.folder, self.go, self.end, self.case = folder, folder / "go", folder / "end", folder / "case"
        self.ranks = {}  # of each job; 0 for a Python job
        (folder / "cluster.toml").write_text(CLUSTER)
        shutil.copytree(SAVED, self.case)
        for mpi in "mpich", "openmpi":
            subprocess.run([f"mpicc.{mpi}", "-O1", "relay.c", "-o", mpi], cwd=self.case, check=True)

    def submit_script(self, install, name, ranks, script, mpi):
        self.ranks[name] = ranks
        command = "sh", "-c", script.format(mpi=mpi, go=self.go, end=self.end)
        install.ebbtide("run", *self._options(name), "-n", ranks, "--", *command, cwd=self.case)

    def submit_python(self, install):
        self.ranks["python"] = 0
        job = "late_imports.py:LateImports", "--workers", 2, "-p", f"end={self.end}"
        install.ebbtide("submit", *self._options("python"), *job, cwd=self.case)

    def await_all(self, client, condition):
        def holds(name):
            status = client.job(name)
            assert status.state not in ENDED, status.error
            return condition(status)

        for name in self.ranks:
            eventually(partial(holds, name), PATIENCE_S)

    def await_start(self, client):
        def has_started(job):
            return job.iteration > 2 and ("staggered" not in job.name or len(printed(client, job.id)) == 3)

        self.await_all(client, has_started)

    def finish(self, client):
        self.go.touch()
        self.end.touch()
        for name, ranks in self.ranks.items():
            status = client.wait(name, PATIENCE_S)
            assert status.state == "completed", (status.error, printed(client, name))
            assert printed(client, name) == ["0 wrong"] * 2 * ranks
            assert ranks or client.result(name) == LATE_RESULT

    def _options(self, name):
        return "-C", self.folder / "cluster", "--name", name, "--policy", "fixed", "--parsable"


@pytest.mark.parametrize("release", [FIRST_WITH_IMAGES, LAST_THAT_UNDID_OUTSIDE_FILES, RELEASE_0_6_0])
@pytest.mark.parametrize("is_plain", [False, True], ids=["namespaces", "plain"])
def test_suspended_jobs_are_resumed_moved_and_rolled_back_after_an_upgrade(wheel_of, tmp_path, is_plain, release):
    install, site = Install(tmp_path / "install", wheel_of(release)), Site(tmp_path)
    with install.up(tmp_path, is_plain) as client:
        site.submit_python(install)
        for mpi in "mpich", "openmpi":
            site.submit_script(install, f"staggered-{mpi}", 3, STAGGERED, mpi)
            site.submit_script(install, f"in-flight-{mpi}", 2, IN_FLIGHT, mpi)
        site.await_start(client)
    install.take(wheel_of(CURRENT))
    site.go.touch()
    with install.up(tmp_path, is_plain) as client:
        reached = {name: client.resume(name).iteration for name in site.ranks}
        site.await_all(client, lambda job: job.iteration > reached[job.name] + 2)
        for name, key in {name: client.scale(name, 1).key for name in site.ranks}.items():
            assert client.wait_scaled(name, key, PATIENCE_S).state == "granted"
        for name in site.ranks:
            [worker] = (task for task in client.seats(name) if (task.role, task.state) == ("worker", "member"))
            os.kill(worker.pid, signal.SIGKILL)
        site.await_all(client, lambda job: job.rollbacks)
        site.finish(client)


@pytest.mark.parametrize("began_with", [FIRST_WITH_IMAGES, CURRENT])
def test_after_a_reinstall_elsewhere_a_script_goes_on_and_a_python_job_names_its_install(
    wheel_of, tmp_path, began_with
):
    first, site = Install(tmp_path / "first", wheel_of(began_with)), Site(tmp_path)
    subprocess.run([*PIP, "--python", first.folder / "bin/python", "install", "-I", "mpich==5.0.2"], check=True)
    with first.up(tmp_path) as client:
        site.submit_python(first)
        for mpi in "mpich", "openmpi":
            site.submit_script(first, mpi, 2, IN_FLIGHT, mpi)
        site.await_start(client)
    removed = first.folder.rename(tmp_path / "removed")
    site.end.touch()
    with Install(tmp_path / "second", wheel_of(CURRENT)).up(tmp_path) as client:
        for name in site.ranks:
            client.resume(name)
        eventually(lambda: any(str(first.folder) in line.text for line in client.logs("python")), PATIENCE_S)
        for mpi in "mpich", "openmpi":
            assert client.wait(mpi, PATIENCE_S).state == "completed"
        assert "ModuleNotFoundError" not in str(client.job("python").error)
        if client.job("python").state not in ENDED:
            client.cancel("python")
        client.wait("python", PATIENCE_S)
        removed.rename(first.folder)
        client.resume("python")
        site.finish(client)
