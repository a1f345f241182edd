"""A job that cannot be saved keeps its files at a cancellation or a limit, as it would under `mpiexec`."""

import os
import signal
import subprocess
import sys

import pytest

from tests.conftest import eventually, quick_cluster
from tests.launcher.rig import BIN

PATIENCE_S = 120
WORK = """
import os, socket, time

def work(step, orders):
    if os.listdir(orders):
        socket.create_server(("127.0.0.1", 0)).detach()
    if step % 2 == 0:
        with open("restart", "a") as file:
            file.write(f"{step} {os.listdir(orders)}\\n")
        print(step, os.listdir(orders), flush=True)
    time.sleep(0.1)
"""
PROGRAM = f"""{WORK}
import itertools, sys
for step in itertools.count():
    work(step, sys.argv[1]) if os.environ["PMI_RANK"] == "0" else time.sleep(0.1)
"""
JOB = f"""{WORK}
import ebbtide

class Steps(ebbtide.Job):
    blocks = 2
    def __init__(self, orders): self.orders = orders
    def setup(self, block): return {{"steps": 0}}
    def step(self, block, state):
        state["steps"] += block.allreduce(1) // 2
        block.index or work(block.iteration, self.orders)
        time.sleep(3600 * (block.index == 0 and "hang" in os.listdir(self.orders)))
"""


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with quick_cluster(tmp_path_factory.mktemp("cluster"), speed=10, tuning={"suspend_s": 10}) as started:
        yield started


@pytest.fixture
def folders(tmp_path):
    for name in "case", "orders":
        (tmp_path / name).mkdir()
    return tmp_path / "case", tmp_path / "orders"


@pytest.fixture
def interruptible():
    """A suite in the background ignores SIGINT, and so would the commands that it starts."""
    inherited = signal.signal(signal.SIGINT, signal.default_int_handler)
    yield
    signal.signal(signal.SIGINT, inherited)


def make_unsavable(client, job, orders):
    """Returns the saved iteration."""
    eventually(lambda: any(one.id == job and one.saved for one in client.jobs()), PATIENCE_S)
    (orders / "connect").touch()
    eventually(lambda: client.job(job).unsavable, PATIENCE_S)
    return client.job(job).saved


def test_an_interrupted_run_ends_with_the_files_and_output_of_its_last_moment(cluster, folders, interruptible):
    (case, orders), variables = folders, os.environ | {"EBBTIDE_CLUSTER": str(cluster.directory)}
    words = [BIN / "ebbtide", "run", "-n", "2", "--name", "solver", "--", sys.executable, "-c", PROGRAM, orders]
    streams = {"stdin": subprocess.DEVNULL, "stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
    with cluster.client() as client, subprocess.Popen(words, cwd=case, env=variables, text=True, **streams) as run:
        try:
            job = eventually(lambda: [one.id for one in client.jobs() if one.name == "solver"], PATIENCE_S)[0]
            saved = make_unsavable(client, job, orders)
            run.send_signal(signal.SIGINT)
            out, err = run.communicate(timeout=PATIENCE_S)
        finally:
            run.kill()
        status, restart = client.job(job), (case / "restart").read_text()
        assert (status.state, status.saved, status.exit_status) == ("cancelled", saved, None)
        assert "connect" in restart and "not saved" not in err
        assert restart.startswith(out) and restart.count("\n") - out.count("\n") <= 1  # the kill may fall between them


def test_a_run_says_that_its_outside_lock_keeps_it_from_being_saved_and_is_saved_once_it_lets_go(cluster, folders):
    case, orders = folders
    variables, work = os.environ | {"EBBTIDE_CLUSTER": str(cluster.directory)}, "do echo step; sleep 0.1; done"
    script = f"flock {orders}/lock sh -c 'until [ -e {orders}/free ]; {work}'; until [ -e {orders}/end ]; {work}"
    words = [BIN / "ebbtide", "run", "-n", "1", "--name", "locks", "--unsaved", orders, "--", "sh", "-c", script]
    said = case.parent / "said"
    with cluster.client() as client, said.open("w") as err:
        streams = {"stdin": subprocess.DEVNULL, "stdout": subprocess.DEVNULL, "stderr": err}
        with subprocess.Popen(words, cwd=case, env=variables, **streams) as run:
            try:
                eventually(lambda: f"which a move would free: {orders}/lock" in said.read_text(), PATIENCE_S)
                before = client.job("locks").saved or 0
                (orders / "free").touch()
                eventually(lambda: (client.job("locks").saved or 0) > before, PATIENCE_S)
                (orders / "end").touch()
                assert run.wait(PATIENCE_S) == 0 and said.read_text().count("cannot be saved (") == 1
            finally:
                run.kill()


@pytest.mark.parametrize("stop", ["cancel", "limit"])
def test_a_python_job_that_is_killed_in_a_step_keeps_its_files_and_resumes_from_its_checkpoint(cluster, folders, stop):
    case, orders = folders
    (case / "steps.py").write_text(JOB)
    with cluster.client() as client:
        job = client.submit(f"{case}/steps.py:Steps", {"orders": str(orders)}, workers=2, policy="fixed").id
        saved = make_unsavable(client, job, orders)
        (orders / "hang").touch()
        client.cancel(job) if stop == "cancel" else client.set_limits(job, max_time_s=1)
        eventually(lambda: client.job(job).state in ("cancelled", "suspended"), PATIENCE_S)
        client.save_files(job, case.parent / "stopped")
        assert "connect" in (case.parent / "stopped/restart").read_text()
        assert (client.job(job).saved, client.state(job, 1)) == (saved, {"steps": saved})

        for order in orders.iterdir():
            order.unlink()
        client.resume(job, max_time_s=0)
        eventually(lambda: client.job(job).saved > saved, PATIENCE_S)
        client.cancel(job)
        eventually(lambda: client.job(job).state == "cancelled", PATIENCE_S)
        client.save_files(job, case.parent / "resumed")
        lines = (case.parent / "resumed/restart").read_text().splitlines()
        assert lines == [f"{2 * number} []" for number in range(len(lines))]
