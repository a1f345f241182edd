"""A job's files appear while it runs, and it outlives its terminal."""

import os
import pty
import re
import signal
import subprocess
import sys
from subprocess import DEVNULL, PIPE

import pytest

from ebbtide.protocol import api
from ebbtide.snapshot.stand_in import KEPT_FOLDER
from tests.conftest import eventually, quick_cluster
from tests.launcher.rig import BIN
from tests.programs.test_run import PATIENCE_S, kill_a_worker, until_printed

# Each rank prints numbered lines to both streams until it is told to end, and rank 0 keeps only its newest file.
COUNT = """n=0; until [ -e "$GO" ]; do n=$((n + 1)); echo "$PMI_RANK $n"; echo "$PMI_RANK $n" >&2
    [ $PMI_RANK != 0 ] || { echo $n >> log; echo $n > step.$n; rm -f step.$((n - 1)); }; sleep 0.02; done
    echo $n > last.$PMI_RANK; exit ${STATUS:-0}"""
BUSY = 'until [ -e "$GO" ]; do echo busy; sleep 0.05; done'  # a program that is quiet is not saved
RAISING = """
import os, ebbtide
class Raising(ebbtide.Job):
    blocks = 1
    def __init__(self, go): self.go = go
    def setup(self, block): return {}
    def step(self, block, state):
        print("row", flush=True)
        print("row", file=open("rows", "a"), flush=True)
        return bool(os.stat(self.go))
"""


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with quick_cluster(tmp_path_factory.mktemp("cluster"), speed=30, tuning={"save_every_s": 5}) as started:
        yield started


@pytest.fixture
def case(tmp_path):
    (tmp_path / "case").mkdir()
    return tmp_path / "case"


@pytest.fixture
def go(tmp_path):
    yield tmp_path / "go"
    (tmp_path / "go").touch()


@pytest.fixture
def job(tmp_path):
    return api.job_id(tmp_path.name)


@pytest.fixture
def start(cluster, case, go, job, tmp_path):
    """With a script it runs that, and otherwise it attaches, from another folder."""
    started = []

    def start(script="", ranks=1, key=tmp_path.name, **streams):
        words = ["run", "-n", str(ranks), "--submission-id", key, "sh", "-c", script] if script else ["attach", job]
        variables = os.environ | {"EBBTIDE_CLUSTER": str(cluster.directory), "GO": str(go)}
        options = {"stdin": DEVNULL, "stdout": PIPE, "stderr": PIPE, "cwd": case if script else tmp_path} | streams
        inherited = {one: signal.signal(one, signal.default_int_handler) for one in (signal.SIGINT, signal.SIGHUP)}
        started.append(subprocess.Popen([BIN / "ebbtide", *words], env=variables, start_new_session=True, **options))
        for number, handler in inherited.items():  # which a suite in the background ignores
            signal.signal(number, handler)
        return started[-1]

    yield start
    for process in started:
        with process:
            process.kill()


def check_counts(text, case, ranks):
    lines = [line.split() for line in text.splitlines() if not line.startswith("ebbtide: ")]
    for rank in range(ranks):
        last = int((case / f"last.{rank}").read_text())
        assert [int(number) for one, number in lines if int(one) == rank] == list(range(1, last + 1))


@pytest.mark.story
def test_files_appear_while_the_job_runs_and_an_edit_is_named_once(start, job, case, go, tmp_path):
    (case / "deck").write_text("old")
    with open(said := tmp_path / "said", "w") as file:
        process = start(f"exec 3<> deck; {COUNT}", stdout=DEVNULL, stderr=file)
    first = eventually(lambda: next(case.glob("step.*"), None), PATIENCE_S)
    with open(case / "log") as followed:  # as by `tail -f`
        eventually(followed.read, PATIENCE_S)
        for text in "newer", "newest":
            (case / "deck").write_text(text)
            eventually(lambda: "ebbtide put" in said.read_text() and followed.read(), PATIENCE_S)
    eventually(lambda: not first.exists(), PATIENCE_S)
    go.touch()
    assert (process.wait(PATIENCE_S), (case / "deck").read_text()) == (0, "newest")
    assert re.findall("`(ebbtide put.*)`", said.read_text()) == [f"ebbtide put {job} {case}/deck"]
    assert {*os.listdir(case)} - {".ebbtide-notes"} == {
        "deck",
        "log",
        "last.0",
        f"step.{(case / 'last.0').read_text().strip()}",
    }


def test_the_command_for_an_edit_works_in_any_folder(start, cluster, case, tmp_path):
    for folder in case, tmp_path:
        (folder / "-deck").write_text("old")
    (tmp_path / "mesh").write_text("old")
    (case / "mesh").symlink_to(tmp_path / "mesh")
    with open(said := tmp_path / "said", "w") as file:
        process = start("until grep -q new mesh && grep -q new ./-deck; do sleep 0.1; done", stderr=file)
    eventually(lambda: "submitted" in said.read_text(), PATIENCE_S)
    for path in case / "-deck", case / "mesh":
        path.write_text("newer")
    eventually(lambda: said.read_text().count("ebbtide put") == 2, PATIENCE_S)
    variables = {"PATH": f"{BIN}:{os.defpath}", "EBBTIDE_CLUSTER": str(cluster.directory)}
    for command in re.findall("`(ebbtide put.*)`", said.read_text()):
        subprocess.run(command, shell=True, cwd=tmp_path, env=os.environ | variables, check=True)
    assert process.wait(PATIENCE_S) == 0


def test_a_run_can_be_submitted_while_another_syncs_the_same_directory(start, cluster, client, job, case, go):
    """The second one's packing lasts until the first job has saved three times."""
    start(COUNT, stdout=DEVNULL, stderr=DEVNULL)
    eventually((case / "log").exists, PATIENCE_S)
    script = f"""if True:
        from ebbtide.cli import main
        from ebbtide.client import Client
        from ebbtide.job.loading import shipping
        read_again, saves, client = shipping.read_small, set(), Client.connect()
        def read_later(*given):
            while len(saves) < 4:
                saves.add(client.job({job!r}, wait_s=0.1).saved)
            return read_again(*given)
        shipping.read_small = read_later
        main.main()"""
    command, variables = (
        [sys.executable, "-c", script, "run", "-n", "1", "true"],
        {"EBBTIDE_CLUSTER": cluster.directory},
    )
    subprocess.run(command, cwd=case, env=os.environ | variables, stdin=DEVNULL, check=True, timeout=PATIENCE_S)


def test_a_home_that_cannot_be_written_costs_only_the_memory_of_what_was_delivered(start, case, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", os.devnull)
    out = (process := start("echo 1 | tee out")).communicate(timeout=PATIENCE_S)[0]
    assert (process.returncode, out, (case / "out").read_text()) == (0, b"1\n", "1\n")
    assert b"begins at its start" in start().communicate(timeout=PATIENCE_S)[1]


def test_two_runs_that_write_one_log_both_succeed_and_keep_little(start, client, case, go, tmp_path):
    keys = [f"{tmp_path.name}-{word}" for word in "ab"]
    script = 'until [ -e "$GO" ]; do echo {0}; sleep 0.05; done | tee log.lammps; cp log.lammps {0}'
    processes = [start(script.format(key), key=key, stdout=DEVNULL) for key in keys]
    eventually((case / "log.lammps").exists, PATIENCE_S)
    for key in keys:
        saves = set()
        until_printed(client, job := api.job_id(key), key)
        eventually(lambda: saves.add(client.job(job).saved) or len(saves) > 4, PATIENCE_S)  # noqa: B023
    go.touch()
    assert [process.wait(PATIENCE_S) for process in processes] == [0, 0]
    assert (case / "log.lammps").read_text() in [(case / key).read_text() for key in keys]
    assert 1 <= len(list((case / KEPT_FOLDER).rglob("log.lammps"))) <= 3


@pytest.mark.parametrize("number", [signal.SIGHUP, signal.SIGKILL])
def test_attach_goes_on_with_no_line_lost_or_doubled(start, client, job, case, go, number):
    out, err = b"", b""
    for round_ in range(4):
        process = start("" if round_ else COUNT, ranks=2, bufsize=0)
        out += process.stdout.read(1)  # so that the signal comes in the middle of a write
        os.killpg(process.pid, number)
        out, err = (had + more for had, more in zip((out, err), process.communicate(timeout=PATIENCE_S), strict=True))
        assert process.returncode == -number and not client.job(job).has_stopped
        if round_ == 1:
            kill_a_worker(client, job)
    go.touch()
    client.wait(job, PATIENCE_S)
    for _ in range(2):
        process = start()
        out, err = (had + more for had, more in zip((out, err), process.communicate(timeout=PATIENCE_S), strict=True))
        assert process.returncode == 0
        check_counts(out.decode(), case, 2), check_counts(err.decode(), case, 2)
    assert (err.count(b"attempt 1 begins"), err.count(b"detached")) == (1, 4 * (number == signal.SIGHUP))
    assert len(list(case.glob("step.*"))) == 1 and not list(case.glob(".ebbtide-[ck]*"))


@pytest.mark.story
def test_a_terminal_that_closes_leaves_the_job_running_and_its_status_to_attach(start, client, job, case, go):
    ours, theirs = pty.openpty()
    process = start(f"STATUS=7; {COUNT}", stdout=theirs, stderr=DEVNULL)
    os.close(theirs)
    assert os.read(ours, 4) == b"0 1\r"
    os.close(ours)
    assert process.wait(PATIENCE_S) == os.EX_TEMPFAIL and not client.job(job).has_stopped
    go.touch()
    out = (process := start()).communicate(timeout=PATIENCE_S)[0].split()
    assert (process.returncode, out[-1]) == (7, (case / "last.0").read_bytes().strip()) and int(out[1]) > 1


def test_ctrl_c_cancels_an_attached_job_and_a_second_command_is_refused(start, client, job):
    (first := start(BUSY)).stdout.readline()
    assert b"another command is attached" in start().communicate(timeout=PATIENCE_S)[1]
    first.send_signal(signal.SIGHUP)
    first.communicate(timeout=PATIENCE_S)
    (process := start()).stdout.readline()
    process.send_signal(signal.SIGINT)
    process.communicate(timeout=PATIENCE_S)
    assert (process.returncode, client.job(job).state) == (-signal.SIGINT, "cancelled")


def test_a_failure_that_is_resumed_takes_back_its_changes_and_marks_its_repeats(start, client, job, case, go, tmp_path):
    (case / "mesh").write_text("mine")
    fail = tmp_path / "fail"
    script = f"until [ -e {fail} -o -e $GO ]; do echo busy; sleep 0.05; done; [ ! -e {fail} ] || "
    process = start(script + "{ echo spoilt | tee mesh core; exit 3; }; echo ended")
    process.stdout.readline()
    fail.touch()
    assert process.communicate(timeout=PATIENCE_S)[0].endswith(b"spoilt\n") and (case / "core").exists()
    fail.unlink(), go.touch(), client.resume(job)
    out, err = (process := start()).communicate(timeout=PATIENCE_S)
    assert (process.returncode, os.listdir(case), (case / "mesh").read_text()) == (0, ["mesh"], "mine")
    assert out.endswith(b"ended\n") and b"printed again" in err


def test_lines_that_a_failed_job_has_not_saved_are_remarks_and_reach_a_pipe_once(start, client, job, case, go):
    (case / "raising.py").write_text(RAISING)
    client.submit(f"{case}/raising.py:Raising", {"go": str(go)}, submission_id=case.parent.name)
    out, err = (process := start()).communicate(timeout=PATIENCE_S)
    assert (process.returncode, out, (case / "rows").exists()) == (1, b"", False) and b"ebbtide: unsaved: row\n" in err
    go.touch(), client.resume(job)
    out, _ = (process := start()).communicate(timeout=PATIENCE_S)
    assert (process.returncode, out, (case / "rows").read_text()) == (0, b"row\n", "row\n")


def test_a_new_folder_with_the_directorys_name_gets_none_of_the_jobs_files(start, client, job, case, go):
    process = start(f"{BUSY}; echo late > out")
    until_printed(client, job, "busy")
    case.rename(case.with_name("old"))
    case.mkdir()
    go.touch()
    assert b"has been moved" in process.communicate(timeout=PATIENCE_S)[1]
    assert process.returncode == 74 and not os.listdir(case)
