"""Threads, memory and a Python of its own, as a job's owner asks for them."""

import os
import signal
import sys
import sysconfig
import venv
from pathlib import Path

import pytest

from ebbtide.base.tomlfile import ConfigError
from ebbtide.client import RefusedError
from ebbtide.client.submission import JobConfig, prepare
from tests.conftest import eventually, run_command
from tests.live import needy

NEEDY = f"{needy.__file__}:Needy"
SHOW = "echo $OMP_NUM_THREADS $OPENBLAS_NUM_THREADS $MKL_NUM_THREADS"


@pytest.fixture(autouse=True)
def _no_thread_counts(monkeypatch):
    for name in [name for name in os.environ if name.endswith("_NUM_THREADS")]:
        monkeypatch.delenv(name)


@pytest.fixture(scope="module")
def client(shared_cluster):
    with shared_cluster.client() as connected:
        yield connected


def site_of(environment):
    return Path(sysconfig.get_path("purelib", vars={"base": environment}))


@pytest.fixture
def environment(tmp_path):
    """It has this Python's packages, and one more."""
    venv.create(folder := tmp_path / "my env", symlinks=True)
    site = site_of(folder)
    (site / "shared.pth").write_text(f"import site; site.addsitedir({sysconfig.get_path('purelib')!r})\n")
    (site / "flavour.py").write_text("NAME = 'mint'\n")
    (site / "flavour-1.0.dist-info").mkdir()
    return folder


@pytest.fixture
def flavoured(tmp_path):
    (project := tmp_path / "project").mkdir()
    (project / "job.py").write_text(f"import flavour\n{Path(needy.__file__).read_text()}")
    return f"{project}/job.py:Needy"


def test_a_threaded_job_keeps_its_cores_and_its_bits_through_a_shrink_and_a_kill(client, tmp_path, monkeypatch):
    monkeypatch.setenv("OMP_NUM_THREADS", "2")
    undisturbed = client.submit(NEEDY, workers=2)
    assert (undisturbed.width, undisturbed.limits.min_workers) == (2, 2)
    assert client.wait(undisturbed.id, 120).state == "completed"
    (brake := tmp_path / "brake").touch()
    job = client.submit(NEEDY, {"brake": str(brake)}, workers=2, min_workers=1).id
    eventually(lambda: client.job(job).iteration)
    assert client.fleet().slots_used == 4
    assert client.wait_scaled(job, client.scale(job, 1).key, 60).state == "granted"
    eventually(lambda: client.fleet().slots_used == 2)
    os.kill(next(task.pid for task in client.seats(job) if task.role == "worker"), signal.SIGKILL)
    eventually(lambda: client.job(job).rollbacks)
    brake.unlink()
    assert client.wait(job, 120).state == "completed"
    assert [threads for threads, *_ in client.result(job)] == [[2], [2]]
    assert client.answer(job).digest == client.answer(undisturbed.id).digest


@pytest.mark.parametrize(
    ("own", "options", "seen"),
    [
        ({"OMP_NUM_THREADS": "3"}, [], "3 3 3"),
        ({"OMP_NUM_THREADS": "64", "MKL_NUM_THREADS": "1"}, ["--threads", 2], "2 2 1"),
        ({}, ["--threads", 1, "--env", "OMP_NUM_THREADS=4"], "4 1 1"),
    ],
)
def test_a_programs_libraries_follow_its_threads(shared_cluster, tmp_path, monkeypatch, own, options, seen):
    for name, value in own.items():
        monkeypatch.setenv(name, value)
    words = ["run", "-C", shared_cluster.directory, "-n", 1, *options, "--", "sh", "-c", SHOW]
    assert run_command(*words, cwd=tmp_path).stdout.strip() == seen


def test_more_threads_than_a_machine_has_cores_are_refused_with_their_source(client):
    with pytest.raises(RefusedError, match=r"5 slots.*OMP_NUM_THREADS"):
        client.submit(NEEDY, workers=1, env={"OMP_NUM_THREADS": 5})


@pytest.mark.parametrize(("text", "size"), [("1.5G", 3 << 29), (" 500 MiB", 500 << 20), ("2gb", 2 << 30)])
def test_memory_is_read_as_people_write_it(text, size):
    assert (
        prepare(
            JobConfig(command=["true"], workers=1, directory=os.path.dirname(__file__), memory=text)
        ).spec.rank_bytes
        == size
    )


@pytest.mark.parametrize("text", ["4000", "0G", "-1G", "1,5G", "99999T", "much"])
def test_memory_that_is_no_size_is_refused(text):
    with pytest.raises(ConfigError, match="500M"):
        prepare(JobConfig(command=["true"], workers=1, directory=os.path.dirname(__file__), memory=text))


def test_a_job_runs_and_resumes_in_its_own_environment(client, environment, flavoured, tmp_path):
    (brake := tmp_path / "brake").touch()
    job = client.submit(flavoured, {"brake": str(brake)}, workers=2, python=environment).id
    eventually(lambda: client.job(job).iteration)
    client.suspend(job)
    eventually(lambda: client.job(job).state == "suspended")
    brake.unlink()
    client.resume(job)
    assert client.wait(job, 120).state == "completed"
    assert client.result(job) == [([1], str(environment), "mint")] * 2


def test_a_job_whose_environment_has_changed_stops_by_name_until_that_is_undone(client, environment, flavoured):
    submission = prepare(JobConfig(flavoured, workers=1, python=str(environment / "bin" / "python")))
    (old := site_of(environment) / "flavour-1.0.dist-info").rename(new := old.with_name("flavour-2.0.dist-info"))
    job = client.send(submission).id
    assert "flavour is 2.0, not 1.0" in client.wait(job, 60).error
    new.rename(old)
    moved = environment.rename(environment.with_name("moved"))
    client.resume(job)
    assert "is not on every machine" in client.wait(job, 60).error
    moved.rename(environment)
    client.resume(job)
    assert client.wait(job, 120).state == "completed"


def test_a_python_that_will_not_do_is_refused_at_once(environment, flavoured):
    (site_of(environment) / "shared.pth").unlink()
    with pytest.raises(ConfigError, match="ebbtide is missing"):
        prepare(JobConfig(flavoured, python=str(environment)))
    with pytest.raises(ConfigError, match="neither a Python nor"):
        prepare(JobConfig(flavoured, python=str(environment.parent)))


def test_check_runs_a_job_in_the_python_that_its_file_names(environment, flavoured, tmp_path):
    for library in Path(sys.prefix, "lib").glob("*mpi*"):  # which installing Ebbtide there would bring
        (environment / "lib" / library.name).symlink_to(library)
    (tmp_path / "job.toml").write_text(f'target = "{flavoured}"\npython = "{environment}"\n')
    assert "Same bits" in run_command("check", "job.toml", "--iterations", 2, cwd=tmp_path).stdout
