"""A job runs with its submitter's environment, and is that person's own. All that it prints is kept."""

import csv
import os
import signal

import numpy as np
import pytest

import ebbtide
from ebbtide.client import RefusedError
from tests.conftest import eventually, quick_cluster, run_command


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("OF_UP", "1")
        started = quick_cluster(tmp_path_factory.mktemp("cluster"), speed=10)
    with started:
        yield started


class Reader(ebbtide.Job):
    blocks = 1

    def setup(self, block):
        return {}

    def step(self, block, state):
        return True

    def result(self, block, state):
        return [os.environ.get(name) for name in ("OF_UP", "REYNOLDS", "SITE_TOKEN", "LICENCE_KEY")]


def test_a_job_gets_its_submitters_variables_but_for_credentials(client, monkeypatch, caplog):
    monkeypatch.setenv("REYNOLDS", "five thousand")
    monkeypatch.setenv("SITE_TOKEN", "private")
    job = client.submit(Reader, workers=np.int64(1), env={"LICENCE_KEY": "chosen"})
    assert "five thousand" not in repr(client.wait(job.id, 120))
    assert client.result(job.id) == [None, "five thousand", None, "chosen"]
    assert "SITE_TOKEN" in caplog.text and "private" not in caplog.text


def test_packages_that_differ_are_named_and_an_empty_folder_is_shipped(client, tmp_path, monkeypatch, caplog):
    for folder in ("site/scipy-0.1.dist-info", "site/rare_solver-2.dist-info", "out"):
        (tmp_path / folder).mkdir(parents=True)
    monkeypatch.syspath_prepend(tmp_path / "site")
    (tmp_path / "job.py").write_text(
        "import os, ebbtide\n"
        "def unused(): import scipy, rare_solver\n"
        "class Job(ebbtide.Job):\n"
        "    blocks = 1\n"
        "    def setup(self, block): return {}\n"
        "    def step(self, block, state): return not os.listdir('out')\n"
    )
    job = client.submit(f"{tmp_path}/job.py:Job", include=["out"]).id
    assert client.wait(job, 120).state == "completed"
    for said in (caplog.text, "".join(line.text for line in client.logs(job))):
        assert "rare-solver is missing; scipy is " in said and ", not 0.1" in said


def test_a_name_or_a_submission_id_never_means_another_persons_job(client, tmp_path):
    for user in ("alice", "bob"):
        client.add_user(user, tmp_path / user)
    with ebbtide.Client.connect(tmp_path / "alice") as alice, ebbtide.Client.connect(tmp_path / "bob") as bob:
        hers, his = (one.wait(one.submit(Reader, name="nap", submission_id="same").id, 120).id for one in (alice, bob))
        assert hers == alice.job_id("same") != his == bob.submit(Reader, name="nap", submission_id="same").id
        assert alice.delete("nap")[0].job == hers
        with pytest.raises(RefusedError, match="only your own"):
            alice.delete("nap")
        assert client.job(his).owner == "bob"
        with pytest.raises(RefusedError, match="only your own"):
            alice.result(his)
        bob.share("nap", "alice")
        assert alice.result(his) == client.result(his)


def test_commands_hand_over_a_client_file_and_bill_by_owner(cluster, tmp_path):
    def shell(*words, place=cluster.directory, status=0):
        return run_command(*words, "-C", place, cwd=tmp_path, status=status)

    shell("users", "add", "Carol", "--max-cores", "2")
    file = tmp_path / "carol.client.json"
    assert file.stat().st_mode & 0o777 == 0o600
    file.write_text(file.read_text(), "utf-8-sig", newline="\r\n")  # as an editor on Windows saves it
    assert "is a user already" in shell("users", "add", "carol", "-o", "second", status=1).stderr
    assert not (tmp_path / "second").exists()
    with ebbtide.Client.connect(file) as carol:
        carol.delete(carol.wait(carol.submit(Reader).id, 120).id)
    shell("price", "120", "EUR")
    (line,) = csv.DictReader(shell("cost", "--by", "owner", "--csv", place=file).stdout.splitlines())
    assert line["owner"] == "carol"
    assert 0 < float(line["money"]) == pytest.approx(2 * float(line["machine_minutes"]), abs=1e-5)
    assert all(word in shell("cost", "--by", "owner", "--by", "day").stdout for word in ("EUR", "carol", "(spare)"))
    shell("users", "revoke", "carol")
    assert "revoked" in shell("list", place=file, status=1).stderr


class Table(ebbtide.Job):
    """Prints far more in each step than the live view carries. It waits for a file before its last two steps."""

    blocks = 2

    def __init__(self, gate):
        self.gate = gate

    def setup(self, block):
        return {"burst": 0}

    def step(self, block, state):
        if block.bcast(os.path.exists(self.gate)) or state["burst"] < 2:
            os.write(1 + block.index, burst(block.index, state["burst"]))
            state["burst"] += 1
        if block.allreduce(state["burst"]) == 8:
            raise ValueError("diverged")
        return False


def burst(rank, number):
    return b"".join(b"%d %d %d \xff%s\n" % (rank, number, row, b"." * 90) for row in range(3000))


def test_each_line_is_kept_once_through_a_move_a_crash_and_a_failure(client, tmp_path):
    job = client.submit(Table, {"gate": str(tmp_path / "gate")}, workers=2).id
    eventually(lambda: (client.job(job).saved or 0) > 2, 120)
    assert client.wait_scaled(job, client.scale(job, np.int64(1)).key, 120).state == "granted"
    readers = [client.logs(job, follow=True), client.logs(job, follow=True, saved=True)]
    begun = [[next(reader)] for reader in readers]
    os.kill(next(one.pid for one in client.seats(job) if (one.role, one.state) == ("worker", "member")), signal.SIGKILL)
    eventually(lambda: (status := client.job(job)).rollbacks and status.state == "running", 120)
    (tmp_path / "gate").touch()
    followed = [[*first, *reader] for first, reader in zip(begun, readers, strict=True)]
    assert "diverged" in client.job(job).error
    for lines in (*followed, list(client.logs(job))):
        for rank in range(2):
            data = b"".join(line.data for line in lines if (line.rank, line.stream) == (rank, 1 + rank))
            assert data.split(b"\n") == b"".join(burst(rank, number) for number in range(4)).split(b"\n")


def test_wait_does_not_report_an_outage_as_a_failed_job(start_cluster, tmp_path):
    (stopped := start_cluster()).down()
    for command in "wait", "attach":
        done = run_command(command, "any", "-C", stopped.directory, cwd=tmp_path, status=75)
        assert "may still be running" in done.stderr
