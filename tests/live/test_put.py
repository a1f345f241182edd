"""`ebbtide put` on a real cluster."""

import os
import shlex
import signal

import pytest

from ebbtide.client import Client, ClientError, RefusedError
from tests.conftest import eventually, run_command, worker_pid
from tests.job.test_shipping import write

KEY = "API_TOKEN=d41d8cd98f00b204e9800998ecf8427e\n"
# Like OpenFOAM, it reads its controls again only if their time has risen by over 10 s.
SOLVER = """
import os, time
from mpi4py import MPI
seen, step, words, mesh = 0, 0, [], open("mesh")
while words[-1:] != ["stop"]:
    MPI.COMM_WORLD.barrier()
    if (now := os.stat("system/controls").st_mtime) > seen + 10:
        seen = now
        words.append(open("system/controls").read())
        print("read", words[-1], flush=True)
    time.sleep(0.02)
    if "stop" in MPI.COMM_WORLD.allgather(words[-1]) and words[-1] != "stop":
        words.append(open("system/controls").read())
with open(f"out{MPI.COMM_WORLD.rank}", "w") as out:
    print(*words, mesh.read(), open("mesh").read(), file=out)
"""
STEERED = """
import time
from pathlib import Path
import ebbtide

class Steered(ebbtide.Job):
    blocks = 3

    def setup(self, block):
        return {}

    def step(self, block, state):
        time.sleep(0.05)
        state.setdefault(word := Path("word").read_text(), block.iteration)
        return word == "stop"

    def result(self, block, state):
        return block.allgather(state)
"""


@pytest.fixture(scope="module")
def client(shared_cluster):
    with shared_cluster.client() as connected:
        yield connected


def log_of(client, job):
    return "".join(line.text for line in client.logs(job))


def kill_a_worker(client, job):
    os.kill(worker_pid(client, job), signal.SIGKILL)


@pytest.mark.parametrize("folders", ["one", "each"])
@pytest.mark.story
def test_a_program_is_steered_through_a_rollback_and_a_suspension(shared_cluster, client, tmp_path, folders):
    write(tmp_path, {"solver.py": SOLVER, "system/controls": "first", "mesh": "coarse"})
    job = client.run(["python", "solver.py"], 2, directory=tmp_path, folders=folders).id
    eventually(lambda: log_of(client, job).count("read first") == 2)
    client.suspend(job)
    eventually(lambda: client.job(job).state == "suspended")
    write(tmp_path, {"mesh": "fine"})
    assert client.put(job, tmp_path / "mesh").state == "waiting"
    client.resume(job)
    assert client.wait_edited(job, 1).state == "taken"

    write(tmp_path, {"system/controls": "second"})
    words = "put", "-C", shared_cluster.directory, job, "controls", "--request-id", f"once-{folders}", "--wait"
    for _ in range(2):
        assert "edit 2 (system/controls) was taken" in run_command(*words, cwd=tmp_path / "system").stdout
    eventually(lambda: "read second" in log_of(client, job))
    kill_a_worker(client, job)
    eventually(lambda: (now := client.job(job)).rollbacks and now.state == "running")
    write(tmp_path, {"other": "stop"})
    assert client.put(job, {"system/controls": tmp_path / "other"}).number == 3
    assert client.wait(job, 120).state == "completed"
    client.save_files(job, out := tmp_path / "fetched")
    for rank in range(2):  # a rank that had the mesh open keeps the old one
        assert (out / f"out{rank}").read_text() in ("first second stop coarse fine\n", "first stop coarse fine\n")
    with pytest.raises(RefusedError, match="has ended"):
        client.put(job, tmp_path / "mesh")


def test_a_python_job_takes_an_edit_at_the_same_iteration_after_a_rollback(start_cluster, tmp_path):
    write(tmp_path, {"job.py": STEERED, "word": "first"})
    with start_cluster(tuning={"save_every_s": 3600}).client() as client:
        job = client.submit(f"{tmp_path}/job.py:Steered", workers=2, include=[str(tmp_path / "word")]).id
        eventually(lambda: client.job(job).iteration > 10)
        write(tmp_path, {"word": "second"})
        second = client.wait_edited(job, client.put(job, {"word": tmp_path / "word"}).number).iteration
        kill_a_worker(client, job)
        eventually(lambda: f"took edit 1 again, after {second} iterations" in log_of(client, job))
        write(tmp_path, {"word": "stop"})
        client.put(job, {"word": tmp_path / "word"})
        last = client.wait(job, 120).edit.iteration
        assert client.result(job) == [{"first": 0, "second": second, "stop": last}] * 3


def test_no_rollback_takes_a_program_back_past_an_edit_that_was_shown_as_taken(start_cluster, tmp_path):
    write(tmp_path, {"case/input": "", "STOP": "it is still there"})
    script = "rm -f STOP; echo ready; until [ -f go ]; do sleep 0.1; done; cat STOP"
    with start_cluster(tuning={"save_every_s": 3600}).client() as client:
        job = client.run(["sh", "-c", script], 1, directory=tmp_path / "case").id
        quiet = client.run(["sh", "-c", "echo ready; exec sleep 3600"], 1, directory=tmp_path / "case").id
        for each in quiet, job:
            eventually(lambda each=each: "ready" in log_of(client, each))
            edit = client.wait_edited(each, client.put(each, {"STOP": tmp_path / "STOP"}).number)
            assert edit.state == "taken" and client.job(each).saved >= edit.iteration
        kill_a_worker(client, job)
        eventually(lambda: (now := client.job(job)).rollbacks and now.state == "running")
        client.put(job, {"go": tmp_path / "STOP"})
        assert client.wait(job, 120).state == "completed" and "it is still there" in log_of(client, job)


def test_an_edit_that_no_save_can_hold_is_not_shown_as_taken(start_cluster, tmp_path):
    write(tmp_path, {"case/go": ""})
    script = f"exec 3> {tmp_path}/lock; flock 3; echo ready; until [ -f more ]; do sleep 0.1; done"
    with start_cluster().client() as client:
        job = client.run(["sh", "-c", script], 1, directory=tmp_path / "case", unsaved=[f"{tmp_path}/lock"]).id
        eventually(lambda: "ready" in log_of(client, job))
        assert client.wait_edited(job, client.put(job, tmp_path / "case/go").number).state == "unsaved"
        client.put(job, {"more": tmp_path / "case/go"})
        assert client.wait(job, 120).edit.state == "taken"


def test_a_failed_job_gets_a_large_file_and_a_folder_before_it_runs_again(client, tmp_path):
    job = client.run(["sh", "-c", "cat more/deep/a big > both"], 1, directory=tmp_path).id
    assert client.wait(job, 120).state == "failed"
    write(tmp_path, {"more/deep/a": "a", "more/empty": ""})
    (tmp_path / "big").write_bytes(big := os.urandom(20 << 20))
    for _ in range(2):
        assert client.put(job, [tmp_path / "more", tmp_path / "big"], key="large").number == 1
    client.resume(job)
    assert client.wait(job, 120).state == "completed"
    client.save_files(job, tmp_path / "fetched")
    assert (tmp_path / "fetched/both").read_bytes() == b"a" + big


def test_an_edit_that_cannot_be_taken_stops_the_job_and_changes_nothing_outside(client, tmp_path):
    write(tmp_path, {"case/x": "x", "outside/x": "mine"})
    script = f"ln -s {tmp_path}/outside away; echo ready; until [ -e go ]; do sleep 0.1; done"
    job = client.run(["sh", "-c", script], 1, directory=tmp_path / "case").id
    eventually(lambda: "ready" in log_of(client, job))
    client.put(job, {"away/x": tmp_path / "case/x"})
    failed = client.wait(job, 120)
    assert "cannot take edit 1: away/x lies behind a link" in failed.error and failed.edit.state == "dropped"
    client.put(job, {"go": tmp_path / "case/x"})
    client.resume(job)
    assert client.wait(job, 120).state == "completed"
    assert (tmp_path / "outside/x").read_text() == "mine"


def test_bad_requests_are_refused_at_once_and_make_no_edit(shared_cluster, client, tmp_path):
    write(tmp_path, {"case/x": "x", "y": "y"})
    job = client.run(["false"], 1, directory=tmp_path / "case").id
    os.mkfifo(tmp_path / "case/pipe")
    for files, why in [
        (tmp_path / "case/absent", "there is no file"),
        (tmp_path / "case/pipe", "it is a pipe"),
        (tmp_path / "y", "is not in the job's directory"),
        ({"../y": tmp_path / "y"}, "has `..` in it"),
        ({"n" * 300: tmp_path / "y"}, "too long"),
        ({"token": shared_cluster.directory / "client.json"}, "belongs to a cluster"),
        ([], "no file to put"),
    ]:
        with pytest.raises(ClientError, match=why):
            client.put(job, files)
    assert client.wait(job, 120).edit is None


@pytest.mark.parametrize("name", ["here.big", "linked/.env"])
def test_the_command_that_a_placeholder_names_supplies_its_file(shared_cluster, client, tmp_path, name):
    write(tmp_path, {"case/.ebbtideignore": "*.big", "case/here.big": KEY, "data/.env": KEY})
    (tmp_path / "case/linked").symlink_to(tmp_path / "data")
    job = client.run(["sh", "-c", f"cat {name} > out"], 1, directory=tmp_path / "case").id
    _, *words = shlex.split(client.wait(job, 120).error.split("`")[1])
    run_command(*words, "-C", shared_cluster.directory, cwd=tmp_path)
    client.resume(job)
    assert client.wait(job, 120).state == "completed"
    client.save_files(job, tmp_path / "fetched")
    assert (tmp_path / "fetched/out").read_text() == KEY


@pytest.mark.parametrize(("shared", "folders"), [(None, None), (None, "each"), ("", None)])
def test_ranks_that_hold_the_old_file_open_are_still_moved_and_saved(start_cluster, tmp_path, shared, folders):
    write(tmp_path, {"mesh": "coarse"})
    script = "exec 3< mesh; echo ready; until [ -e go ]; do sleep 0.1; done; echo got $(cat <&3) $(cat mesh)"
    with start_cluster(stores={} if shared is None else {"shared": shared}).client() as client:
        job = client.run(["sh", "-c", script], 2, directory=tmp_path, folders=folders).id
        eventually(lambda: log_of(client, job).count("ready") == 2)
        write(tmp_path, {"mesh": "fine", "go": ""})
        client.wait_edited(job, client.put(job, tmp_path / "mesh").number)
        assert client.wait_scaled(job, client.scale(job, 1).key, 60).state == "granted"
        client.suspend(job)
        eventually(lambda: client.job(job).state == "suspended")
        client.put(job, tmp_path / "go")
        client.resume(job)
        assert (ended := client.wait(job, 120)).state == "completed" and not ended.rollbacks, ended.error
        assert log_of(client, job).count("got coarse fine") == 2


def test_only_those_who_may_steer_can_put_and_an_isolated_job_may_change_what_it_gets(cluster, tmp_path):
    write(tmp_path, {"case/deck": ""})
    with cluster.client() as operator:
        operator.add_user("alice", tmp_path / "alice.json"), operator.add_user("bob", tmp_path / "bob.json")
    with Client.connect(tmp_path / "alice.json") as alice, Client.connect(tmp_path / "bob.json") as bob:
        script = "until [ -e new/go ]; do sleep 0.1; done; echo more >> new/go && mv new/go new/gone"
        job = alice.run(["sh", "-c", script], 1, directory=tmp_path / "case").id
        alice.share(job, "bob", "read")
        with pytest.raises(RefusedError, match="bob may not"):
            bob.put(job, {"new/go": tmp_path / "case/deck"})
        alice.share(job, "bob", "steer")
        assert bob.put(job, {"new/go": tmp_path / "case/deck"}).number == 1
        assert (ended := alice.wait(job, 120)).state == "completed", ended.error


def test_a_stop_file_that_the_job_has_removed_does_not_stay_for_the_next_run(client, tmp_path):
    job = client.run(["sh", "-c", "until rm EXIT; do sleep 0.1; done"], 1, directory=tmp_path).id
    write(tmp_path, {"EXIT": "now"})
    client.put(job, tmp_path / "EXIT")
    assert client.wait(job, 120).state == "completed" and not client.sync(job, tmp_path).failures
    assert [str(path.relative_to(tmp_path)) for path in tmp_path.rglob("EXIT")] == [f".ebbtide-kept/{job}/EXIT"]


def test_a_folder_goes_without_its_secrets_which_go_only_by_their_own_names(client, tmp_path, caplog):
    write(tmp_path, {"case/conf/input": "1", "case/conf/.env": KEY})
    job = client.run(["false"], 1, directory=tmp_path / "case").id
    assert client.put(job, tmp_path / "case/conf").files == "conf/input"
    assert f"not sent unless you name each itself: {tmp_path}/case/conf/.env" in caplog.text
    assert client.put(job, tmp_path / "case/conf/.env").files == "conf/.env"
