"""A job gets the variables of its user's software, and an array gets its input, or the user is told."""

import os
import subprocess
import sys

import pytest

from ebbtide.job.environment import rank_environment, submitted
from ebbtide.job.loading.environment import locate
from tests.cli.scripts import PATIENCE_S, desk_on


@pytest.fixture
def desk(shared_cluster, tmp_path, monkeypatch):
    yield from desk_on(shared_cluster, tmp_path, monkeypatch)


@pytest.mark.parametrize("name", ["CONDA_PREFIX", "VIRTUAL_ENV", "PYTHONHOME"])
def test_a_program_has_its_users_prefix_and_not_the_machines(monkeypatch, name):
    monkeypatch.setenv(name, "/envs/study")
    variables, _ = submitted({}, is_program=True)
    monkeypatch.setenv(name, "/envs/base")
    assert rank_environment(variables, is_program=True)[name] == "/envs/study"


def test_a_home_in_the_jobs_folder_is_named(monkeypatch):
    monkeypatch.setenv("PWD", "/case")
    monkeypatch.setenv("HOME", "/case/home")
    assert any("each machine has its own: HOME" in remark for remark in submitted({}, is_program=True)[1])


def test_a_shipped_environment_is_activated_even_if_it_is_later_on_the_path(tmp_path):
    (tmp_path / "conda-meta").mkdir()
    stacked = {"PATH": f"/envs/other/bin:{tmp_path}/bin", "CONDA_PREFIX": "/envs/other"}
    active = locate(str(tmp_path)).activating(stacked)
    assert active == {"PATH": f"{tmp_path}/bin:{stacked['PATH']}", "CONDA_PREFIX": str(tmp_path)}
    assert locate(str(tmp_path)).activating(active) == {}


def test_each_job_of_an_array_reads_a_file_of_input_and_a_pipe_is_refused(desk):
    command = [
        sys.executable,
        "-m",
        "ebbtide",
        "run",
        "-n",
        "1",
        "--array",
        "1-2",
        "--parsable",
        "--env=CASE={index}",
        "cat",
    ]
    with open(desk.put("../deck", "read\n7\n"), "rb", buffering=0) as deck:
        deck.seek(len("read\n"))
        jobs = subprocess.check_output(command, cwd=desk.case, stdin=deck, text=True).split()
        assert deck.read() == b"7\n"
    with desk.cluster.client() as client:
        assert [client.wait(job, PATIENCE_S).state for job in jobs] == ["completed"] * 2
        assert [line.text for job in jobs for line in client.logs(job) if line.rank is not None] == ["7\n"] * 2
    reading, writing = os.pipe()
    with open(reading, "rb") as pipe, open(writing, "wb", buffering=0) as source:
        source.write(b"7\n")
        refused = subprocess.run(command, cwd=desk.case, stdin=pipe, capture_output=True, text=True)
    assert refused.returncode == 2 and "cannot read a pipe" in refused.stderr
