"""`ebbtide run` in the place of `mpiexec`, on a real cluster."""

import ctypes
import os
import pty
import re
import shutil
import signal
import stat
import struct
import subprocess
from contextlib import suppress
from subprocess import DEVNULL, PIPE

import pytest

from ebbtide.base.folders import remove_tree
from ebbtide.cli.attach import see_through
from ebbtide.cli.delivery import Delivery
from ebbtide.cli.stop_signals import StopSignals
from ebbtide.client import ClientError, RefusedError
from ebbtide.protocol import api
from ebbtide.snapshot.stand_in import KEPT_FOLDER, NOTES_FOLDER
from tests.conftest import eventually, quick_cluster, worker_pid
from tests.launcher.rig import BIN
from tests.programs import drawn_links

ACCESS_LIST = "system.posix_acl_access"
PATIENCE_S = 120
WAIT = 'until [ -e "$GO" ]; do sleep 0.1; done'


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with quick_cluster(tmp_path_factory.mktemp("cluster"), speed=30, tuning={"save_every_s": 3600}) as started:
        yield started


@pytest.fixture
def case(tmp_path):
    (tmp_path / "top/case").mkdir(parents=True)
    return tmp_path / "top/case"


@pytest.fixture
def go(tmp_path):
    return tmp_path / "go"


@pytest.fixture
def job(tmp_path):
    return api.job_id(tmp_path.name)


@pytest.fixture
def start(cluster, case, go, tmp_path):
    started = []

    def start(script, *options, ranks=1, **streams):
        words = [BIN / "ebbtide", "run", "-n", str(ranks), "--submission-id", tmp_path.name, *options]
        variables = os.environ | {"EBBTIDE_CLUSTER": str(cluster.directory), "GO": str(go), "CASE": str(case)}
        streams = {"stdin": DEVNULL, "stdout": PIPE, "stderr": PIPE} | streams
        started.append(subprocess.Popen([*words, "sh", "-ec", script], cwd=case, env=variables, **streams))
        return started[-1]

    yield start
    for process in started:
        with process:
            process.kill()


def until_printed(client, job, text):
    eventually(lambda: any(one.id == job for one in client.jobs()), PATIENCE_S)
    eventually(lambda: any(text in line.text for line in client.logs(job) if line.rank is not None), PATIENCE_S)


def kill_a_worker(client, job):
    os.kill(worker_pid(client, job), signal.SIGKILL)
    eventually(lambda: client.job(job).rollbacks, PATIENCE_S)


def contents(folder):
    def describe(path):
        found = path.lstat()
        if stat.S_ISREG(found.st_mode):
            return found.st_mode, found.st_nlink, path.read_bytes()
        return found.st_mode, path.is_symlink() and os.readlink(path)

    paths = (path for path in folder.rglob("*") if {KEPT_FOLDER, NOTES_FOLDER}.isdisjoint(path.parts))
    return {path.relative_to(folder): describe(path) for path in paths}


@pytest.mark.story
def test_streams_status_and_directory_are_as_after_mpiexec(start, case):
    before = """mkdir -p old/deep was_folder ../meshes; ln -s ../meshes meshes; ln -s deck latest
        for name in deck gone was_file tool old/deep/a was_folder/b ../meshes/wing; do echo $name > $name; done"""
    script = r"""[ $PMI_RANK = 0 ] || exit 0
        cat > input; printf 'out\377\r\nhalf'; echo err >&2
        echo more >> deck; cat $CASE/deck > $CASE/absolute; cp absolute relative
        rm -r gone was_file was_folder meshes; mv old new; mkdir was_file empty; echo > was_file/c; echo > was_folder
        chmod 750 tool empty; ln tool twin; ln -sf new/deep latest; ln -s $PWD/deck whole; mkfifo steering
        echo > "$(printf 'odd\377 name')"; echo above > ../above; exit 7"""
    subprocess.run(["sh", "-ec", before], cwd=case, check=True)
    words, variables = [BIN / "mpiexec", "-n", "2", "sh", "-ec", script], os.environ | {"CASE": str(case)}
    plain = subprocess.run(words, cwd=case, env=variables, input=b"1 2 3\n", capture_output=True)
    expected = contents(case.parent)
    shutil.rmtree(case.parent)
    case.mkdir(parents=True)
    subprocess.run(["sh", "-ec", before], cwd=case, check=True)

    process = start(script, ranks=2, stdin=PIPE, bufsize=0)
    assert b"submitted" in process.stderr.readline()
    out, err = process.communicate(b"1 2 3\n", PATIENCE_S)
    assert (process.returncode, out, re.sub(rb"(?m)^ebbtide: .*\n", b"", err)) == (7, plain.stdout, b"err\n")
    assert contents(case.parent) == expected


def plainly(case, before, script):
    """What the script prints and leaves with no Ebbtide. The folder is then set up anew."""
    variables, results = os.environ | {"CASE": str(case)}, []
    for text in f"set -e; {before}", f"{script}\ntrue":
        results.append(subprocess.check_output(["sh", "-c", text], cwd=case, env=variables))
    left = contents(case.parent)
    remove_tree(case.parent)
    case.mkdir(parents=True)
    subprocess.run(["sh", "-ec", before], cwd=case, env=variables, check=True)
    return results[1].decode(), left


def run_unseen(start, client, job, case, go, script):
    """Runs the script while the user's files are hidden, as from a machine of a cloud."""
    process = start(f'echo ready >&2; {WAIT}; ({script}\ntrue); echo done >&2; GO="$GO.on"; {WAIT}')
    until_printed(client, job, "ready")
    hidden = case.parent.rename(case.parent.with_name("hidden"))
    go.touch()
    until_printed(client, job, "done")
    hidden.rename(case.parent)
    go.with_suffix(".on").touch()
    return process


@pytest.mark.parametrize("is_seen", [True, False], ids=["machines see the user's files", "they do not"])
def test_drawn_commands_over_links_do_what_they_do_here(start, client, job, case, go, is_seen):
    before, script = drawn_links.scripts(range(40) if is_seen else range(40, 80))
    printed, left = plainly(case, before, script)
    process = start(f"{script}\ntrue") if is_seen else run_unseen(start, client, job, case, go, script)
    out, err = process.communicate(timeout=PATIENCE_S)
    assert (process.returncode, out.decode()) == (0, printed), err
    assert contents(case.parent) == left


def test_a_file_above_the_directory_that_the_machine_lacks_is_named(start, client, job, case, go):
    subprocess.run(["sh", "-ec", "mkdir ../results ../.git; echo 5 > ../results/deck"], cwd=case, check=True)
    script = "set +e; mkdir -p ../results; cat ../results/deck ../nowhere ../.git; echo 1 > ../results/new"
    err = (process := run_unseen(start, client, job, case, go, script)).communicate(timeout=PATIENCE_S)[1]
    assert (process.returncode, re.findall(rb"in vain for (\S+),", err)) == (os.EX_IOERR, [b"../results/deck"])
    assert list(client.files(job)) == ["_parent/results/new"]


def test_hard_links_stay_one_file_across_a_suspension(start, client, job, case, go):
    before = """for name in a b c d e; do echo $name > $name; done
        ln a a2; ln b b2; ln c ../c2; ln d ../d2; ln e ../e2"""
    first, second = "echo 1 | tee -a a >> c; mv e moved; sed -i s/d/new/ d", "echo 2 | tee -a a2 b2 >> moved; cat a b"
    printed, left = plainly(case, before, f"{first}; {second}")
    process = start(f"{first}; echo ready >&2; {WAIT}; {second}")
    until_printed(client, job, "ready")
    client.suspend(job)
    eventually(lambda: client.job(job).state == "suspended", PATIENCE_S)
    go.touch()
    client.resume(job)
    assert (process.communicate(timeout=PATIENCE_S)[0].decode(), contents(case.parent)) == (printed, left)


def test_the_directory_keeps_its_name_and_its_neighbours(start, case):
    before = """mkdir ../code meshes; echo meshes/ > .ebbtideignore; ln -s meshes/fine mesh
        for name in params ../code/params ../a.dat ../b.dat meshes/fine; do echo $name > $name; done"""
    script = """basename "$PWD"; basename "$(dirname "$PWD")"; cat ../code/params "$PWD"/../*.dat mesh
        echo new > ../case/new; cat new params; chmod 750 ."""
    printed, left = plainly(case, before, script)
    out, err = (process := start(script)).communicate(timeout=PATIENCE_S)
    assert (process.returncode, out.decode(), contents(case.parent)) == (0, printed, left)
    assert b"every machine must have: mesh" in err


def test_changed_and_moved_files_keep_who_may_use_them(start, case):
    def access(path):
        return path.stat().st_uid, path.stat().st_gid, path.stat().st_mode, os.getxattr(path, ACCESS_LIST)

    subprocess.run(["sh", "-ec", "mkdir team; echo 1 > log; echo 22 > old; echo 333 > team/a"], cwd=case, check=True)
    rights = [(0x01, 7, -1), (0x02, 7, 4321), (0x04, 0, -1), (0x10, 7, -1), (0x20, 0, -1)]  # the owner and one other
    names = {"log": "log", "old": "new", "team": "team.old", "team/a": "team.old/a"}
    for name in names:
        os.setxattr(case / name, ACCESS_LIST, b"\2\0\0\0" + b"".join(struct.pack("<HHi", *one) for one in rights))
        with suppress(PermissionError):
            os.chown(case / name, 4322, 4323)
    expected = [access(case / name) for name in names]
    assert start("echo 2 | tee -a log > old; mv old new; mv team team.old").wait(PATIENCE_S) == 0
    assert [access(case / name) for name in names.values()] == expected


def test_files_come_back_to_folders_that_are_read_only(start, case):
    def obey_modes():
        ctypes.CDLL(None).prctl(24, 1)  # PR_CAPBSET_DROP of CAP_DAC_OVERRIDE, which only root has

    before = "mkdir opened closed; echo 1 > closed/log; chmod 555 opened closed"
    _, left = plainly(case, before, script := "chmod u+w opened; echo new > opened/new; echo 2 >> closed/log")
    assert (start(script, preexec_fn=obey_modes).wait(PATIENCE_S), contents(case.parent)) == (0, left)


def test_what_the_job_replaces_or_removes_is_kept_and_that_is_no_failure(start, client, job, case, go):
    before = "mkdir old; for name in edited removed untouched same old/a; do echo mine > $name; done"
    subprocess.run(["sh", "-ec", before], cwd=case, check=True)
    script = "for name in edited new; do echo job > $name; done; echo mine > same; true <> untouched"
    process = start(f"{script}; mkdir out; echo job > out/a; rm -r removed old; echo ready; {WAIT}")
    until_printed(client, job, "ready")
    for name in "edited", "removed", "untouched", "new", "out", "old/b":
        (case / name).write_text("newer\n")
    go.touch()
    err = process.communicate(timeout=PATIENCE_S)[1].decode()
    kept = dict.fromkeys(["edited", "removed", "new", "out"], "newer\n") | {"old/a": "mine\n"}
    left = dict.fromkeys(["edited", "new", "out/a"], "job\n") | {
        "same": "mine\n",
        "untouched": "newer\n",
        "old/b": "newer\n",
    }
    found = {str(path.relative_to(case)): path.read_text() for path in case.rglob("*") if path.is_file()}
    assert (process.returncode, found) == (0, left | {f"{KEPT_FOLDER}/{job}/{name}": kept[name] for name in kept})
    assert re.findall("kept the earlier .*", err) == [
        f"kept the earlier edited, new, old/a and 2 more in {KEPT_FOLDER}/{job}"
    ]
    assert "the job removed old, which stays" in err


@pytest.mark.story
def test_a_terminal_sees_a_rollback_and_a_pipe_does_not(start, client, job, go):
    ours, theirs = pty.openpty()
    process, seen = start(f"echo out; echo live >&2; {WAIT}", stderr=theirs), b""
    os.close(theirs)
    while b"live" not in seen:
        seen += os.read(ours, 4096)
    kill_a_worker(client, job)
    go.touch()
    with suppress(OSError), open(ours, "rb", buffering=0) as terminal:
        while data := terminal.read(4096):
            seen += data
    assert re.search(rb"live\r\n.*ebbtide: rollback: .*live\r\n", seen, re.DOTALL), seen
    assert (process.communicate(timeout=PATIENCE_S)[0], process.returncode) == (b"out\n", 0)


@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGTERM, signal.SIGUSR1])
def test_a_signal_cancels_the_job_and_brings_back_its_work(start, client, job, case, number):
    inherited = signal.signal(signal.SIGINT, signal.default_int_handler)  # a suite in the background ignores it
    process = start(f"echo 1 > so_far; echo ready; {WAIT}")
    signal.signal(signal.SIGINT, inherited)
    until_printed(client, job, "ready")
    process.send_signal(number)
    assert (process.communicate(timeout=PATIENCE_S)[0], process.returncode) == (b"ready\n", -number)
    assert (client.job(job).state, (case / "so_far").read_text()) == ("cancelled", "1\n")


def test_input_is_passed_on_as_it_comes_and_need_never_end(start, client, job, case):
    first, second = os.urandom(1_500_000), os.urandom(100_000)
    process = start(f"head -c {len(first)} > got; echo ready; head -c {len(second)} >> got", stdin=PIPE)
    process.stdin.write(first)
    process.stdin.flush()
    until_printed(client, job, "ready")
    client.suspend(job)
    eventually(lambda: client.job(job).state == "suspended", PATIENCE_S)
    client.resume(job)
    process.stdin.write(second)
    process.stdin.flush()
    assert (process.wait(PATIENCE_S), (case / "got").read_bytes()) == (0, first + second)


def test_a_closed_pipe_cancels_the_job(start, client, job):
    (process := start(f"echo ready; {WAIT}")).stdout.close()
    until_printed(client, job, "ready")
    with suppress(RefusedError):  # it may have saved, and been cancelled, already
        client.suspend(job)
    assert (process.wait(PATIENCE_S), client.job(job).state) == (-signal.SIGPIPE, "cancelled")


def test_output_that_cannot_be_written_is_no_success(start):
    with open("/dev/full", "wb") as full:
        err = (process := start("echo lost", stdout=full)).communicate(timeout=PATIENCE_S)[1]
    assert process.returncode == os.EX_IOERR and b"No space left" in err


def test_a_limit_ends_the_command_with_what_is_saved(start, job, case):
    out, err = (process := start(f"echo ready | tee so_far; {WAIT}", "--max-time", "3s")).communicate(None, PATIENCE_S)
    assert (process.returncode, out, (case / "so_far").read_text()) == (os.EX_TEMPFAIL, b"ready\n", "ready\n")
    assert f"ebbtide resume {job}".encode() in err


def test_a_limit_that_is_lowered_ends_the_command_likewise(start, client, job, case):
    process = start(f"echo ready > so_far; echo ready; {WAIT}", "--max-time", "1h")
    until_printed(client, job, "ready")  # a job's time includes its start, which a busy host draws out
    assert client.job(job).spec.limits.max_time_s == 3600
    client.set_limits(job, max_time_s=3)
    out, err = process.communicate(None, PATIENCE_S)
    assert (process.returncode, out, (case / "so_far").read_text()) == (os.EX_TEMPFAIL, b"ready\n", "ready\n")
    assert f"ebbtide resume {job}".encode() in err


@pytest.mark.parametrize(
    "use", ["[ ! -s .env ] || . ./.env", "cat .e* || true", "cat $CASE/.env", "mv .env x; cat x", "echo A=1 >> .env"]
)
def test_a_program_that_opens_a_secret_which_stayed_behind_is_stopped(start, case, use):
    (case / ".env").write_text("PASSWORD=secret\n")
    out, err = (process := start(use)).communicate(timeout=PATIENCE_S)
    assert (process.returncode, out, (case / ".env").read_text()) == (1, b"", "PASSWORD=secret\n")
    assert f"needs {case}/.env, which was not shipped".encode() in err


def test_a_program_that_only_lists_a_secret_runs(start, case):
    (case / ".env").write_text("PASSWORD=secret\n")
    before = contents(case)
    script = "ls -laL; du; find .; [ ! -f .env/bin/activate ] || exit 9; ! cat .env/a"
    err = (process := start(script)).communicate(timeout=PATIENCE_S)[1]
    assert (process.returncode, contents(case)) == (0, before) and b"secrets" in err


def test_a_pattern_above_the_directory_finds_its_files_or_fails(start, cluster, client, job, case, go):
    (case.parent / "mesh.dat").touch()
    err = (process := run_unseen(start, client, job, case, go, "echo ../*.dat")).communicate(timeout=PATIENCE_S)[1]
    assert process.returncode == os.EX_IOERR and b"../mesh.dat" in err
    later = [BIN / "ebbtide", "result", "-C", cluster.directory, job, "--files", "out"]
    fetched = subprocess.run(later, cwd=case, capture_output=True)
    assert fetched.returncode == os.EX_IOERR and b"../mesh.dat" in fetched.stderr


def test_a_listing_above_the_directory_has_the_users_names_and_the_jobs(start, case):
    (case.parent / "mesh.dat").write_text("old\n")
    script = "echo new > ../new.dat; cat ../*.dat ${CASE%/*}/*.dat; find .. -type f | sort"
    out = start(script).communicate(timeout=PATIENCE_S)[0]
    assert out.split() == b"old new old new ../mesh.dat ../new.dat".split()


def test_a_second_run_keeps_the_parts_of_the_first_ones_common_log(tmp_path, case):
    with quick_cluster(tmp_path, speed=30, stores={"shared": ""}) as cluster:
        for word in "ab":
            command = ["run", "-C", cluster.directory, "-n", "2", "--folders", "each"]
            command += ["sh", "-c", f"echo {word}$PMI_RANK >> log.txt"]
            subprocess.run([BIN / "ebbtide", *command], cwd=case, stdin=DEVNULL, check=True)
    assert {line for path in case.rglob("*.txt") for line in path.read_text().split()} == {"a0", "a1", "b0", "b1"}


def test_a_resume_while_the_output_is_being_read_does_not_change_the_files(start, client, job, case, go):
    process = start("seq 100000; echo gave up > report; exit 3", bufsize=0)
    process.stdout.read(1)  # the rest fills the pipe, and holds the command up
    eventually((case / "report").exists)
    client.resume(job)
    eventually(lambda: client.job(job).term > 1, PATIENCE_S)
    assert b"has been resumed" in process.communicate(timeout=PATIENCE_S)[1]
    assert (process.returncode, (case / "report").read_text()) == (3, "gave up\n")


def test_a_failure_whose_files_a_resume_has_taken_away_is_not_the_programs_own(client, case, go, capfd):
    job = client.run(["sh", "-c", f"[ -e {go} ] || exit 3"], 1, directory=case).id
    failed = client.wait(job, PATIENCE_S)
    go.touch(), client.resume(job)
    assert see_through(client, failed, Delivery(failed, takes_up=False), False, StopSignals()) == os.EX_IOERR
    assert "exited with 3 could not be brought back" in capfd.readouterr().err


def test_a_program_is_not_sent_to_a_cluster_that_would_misplace_its_files(client, case, monkeypatch):
    def as_an_older_cluster(method, path, *rest):
        reply = request(method, path, *rest)
        return re.sub(rb'"link_version":\d+', b'"link_version":1', reply)

    request, jobs = client._transport.request, len(client.jobs())
    monkeypatch.setattr(client._transport, "request", as_an_older_cluster)
    with pytest.raises(ClientError, match="older release"):
        client.run(["true"], 1, directory=case)
    assert len(client.jobs()) == jobs


@pytest.mark.parametrize(("status", "body"), [(500, b"<html>"), (520, b"<html>"), (502, b'{"error": "Bad Gateway"}')])
def test_a_proxys_own_error_is_retried(client, monkeypatch, status, body):
    once, replies = client._transport._once, [(status, body)]
    monkeypatch.setattr(client._transport, "_once", lambda *request: replies.pop() if replies else once(*request))
    client.jobs()
    assert not replies


def test_a_secret_that_stayed_behind_looks_like_a_plain_file(start, case):
    (case / "site.env").write_text("PASSWORD=secret\n")
    script = '[ "$(find . -type f)" ] || exit 0; tar cf - . | wc'
    err = (process := start(script)).communicate(timeout=PATIENCE_S)[1]
    assert process.returncode == 1 and b"site.env, which was not shipped" in err


@pytest.mark.parametrize(("code", "status"), [("import json", 0), ("import glob; glob.glob('../*')", os.EX_IOERR)])
def test_pythons_own_listing_of_a_linked_scripts_folder_is_no_miss(start, client, job, case, go, code, status):
    (case.parent / "README").touch()
    (case.parent / "solver.py").write_text(code)
    (case / "solver.py").symlink_to("../solver.py")
    process = run_unseen(start, client, job, case, go, f"{BIN}/python solver.py")
    assert process.wait(PATIENCE_S) == status


@pytest.mark.parametrize("script", ["cp -a . $CASE.bak/", "mv .env $CASE.bak/"])
def test_what_stands_for_a_secret_never_replaces_a_file_elsewhere(start, case, script):
    for folder in case, case.with_suffix(".bak"):
        folder.mkdir(exist_ok=True)
        (folder / ".env").write_text("PASSWORD=secret\n")
    assert (start(script).wait(PATIENCE_S), (folder / ".env").read_text()) == (1, "PASSWORD=secret\n")


def test_a_shipped_file_above_the_directory_is_not_listed_once_it_is_renamed(start, case):
    (case.parent / "a.dat").touch()
    (case / "link").symlink_to("../a.dat")
    script = "mv ../a.dat ../b.dat; basename -a ../*.dat ${CASE%/*}/*.dat"
    assert start(script).communicate(timeout=PATIENCE_S)[0].split() == [b"b.dat"] * 2


@pytest.mark.parametrize("ranks", [1, 3])
def test_a_program_that_never_reads_a_secret_runs_as_it_does_here(start, case, job, ranks):
    before = """for name in a b c d e; do echo PASSWORD=secret$name > $name.env; done; chmod 640 *; touch -d @5 *"""
    script = f"""chmod 600 b.env; [ "${{PMI_RANK:-0}}" = 0 ] || exit 0
        stat -c '%s %a %Y' a.env; realpath --relative-to=. a.env; touch a.env; touch -d @7 a.env c.env
        {BIN}/python -Sc 'import os; os.fchmod(os.open("c.env", os.O_WRONLY), 0o400)'; stat -c '%a %Y' [abc].env
        echo new > draft; mv draft d.env; echo newer > $CASE/e.env; cat d.env e.env"""
    printed, left = plainly(case, before, script)
    out, err = (process := start(script, ranks=ranks)).communicate(timeout=PATIENCE_S)
    assert (process.returncode, out.decode()) == (0, printed), err
    for name in "de":
        assert (case / KEPT_FOLDER / job / f"{name}.env").read_text() == f"PASSWORD=secret{name}\n"
    assert (contents(case.parent), (case / "a.env").stat().st_mtime) == (left, 7)


BY_PYTHON = f"""{BIN}/python -c 'import glob, os, pathlib; top = os.path.dirname(os.environ["CASE"]); {{}}'"""


@pytest.mark.parametrize(
    ("script", "missed"),
    [
        ("echo ${CASE%/*}/*.dat", "mesh.dat"),
        (BY_PYTHON.format('glob.glob("../*.dat")'), "mesh.dat"),
        (BY_PYTHON.format('list(pathlib.Path(top).glob("*.dat"))'), "mesh.dat"),
        (f"{BIN}/python solver.py", "settings.py"),
        (f"{BIN}/python -E solver.py; ls / /tmp; realpath -m $CASE", None),
    ],
)
def test_what_a_listing_above_the_directory_lacks_is_named(start, client, job, case, go, script, missed):
    (case.parent / "mesh.dat").touch()
    (case.parent / "settings.py").touch()
    (case.parent / "solver.py").write_text("try: import settings\nexcept ImportError: pass")
    (case / "solver.py").symlink_to("../solver.py")
    err = (process := run_unseen(start, client, job, case, go, script)).communicate(timeout=PATIENCE_S)[1]
    assert process.returncode == (os.EX_IOERR if missed else 0), err
    assert not missed or f"in vain for ../{missed}".encode() in err


def test_a_name_that_the_job_has_removed_never_means_a_file_that_has_come_back(start, client, job, case, go):
    make = "mkdir -p out; for name in restart scratch out/a ../above; do echo old > $name; done"
    script = f"""{make}; ln -s restart latest; echo ready; {WAIT}; rm restart scratch ../above; mv out old; mkdir out
        for name in latest $CASE/scratch $CASE/out/a ../above ../ab*; do [ ! -e $name ] || echo seen $name; done
        echo new >> $CASE/scratch; cat $CASE/scratch; ls .."""
    process = start(script)
    until_printed(client, job, "ready")
    subprocess.run(["sh", "-ec", make], cwd=case, check=True)  # as Ctrl-C would, before a `resume`
    go.touch()
    out, err = process.communicate(timeout=PATIENCE_S)
    assert out.split() == [b"ready", b"new", b"case"] and b"in vain" not in err
    assert (case / "scratch").read_text() in ("new\n", "old\nnew\n")  # as a save has come between `rm` and `>>`


@pytest.mark.parametrize("line", ["({}; echo last) > out.log", "({}; echo last) | cat | sort > out.log"])
def test_the_file_that_takes_the_commands_output_is_not_replaced(cluster, case, line):
    (case / "out.log").touch()
    command = line.format(f"{BIN}/ebbtide run -C {cluster.directory} -n 1 chmod 600 out.log")
    subprocess.run(command, shell=True, cwd=case, stdin=DEVNULL, check=True, timeout=PATIENCE_S)
    assert (case / "out.log").read_text() == "last\n"


def test_a_result_comes_back_to_a_file_that_takes_no_output_though_it_is_open(cluster, case):
    (case / "held").touch()
    command = f"{BIN}/ebbtide run -C {cluster.directory} -n 1 sh -c 'echo job > held; echo job > out'"
    line = f"exec 9<> held 8> out; {command} 2>&1 >&8 | cat"
    subprocess.run(line, shell=True, cwd=case, stdin=DEVNULL, check=True, timeout=PATIENCE_S)
    assert {path.name: path.read_text() for path in case.glob("[!.]*")} == {"held": "job\n", "out": "job\n"}


def test_late_output_does_not_spoil_a_result_that_has_replaced_its_file(cluster, case):
    command = f"{BIN}/ebbtide run -C {cluster.directory} -n 1 sh -c 'echo result > new; mv new out'"
    subprocess.run(f"({command}; echo late) > out", shell=True, cwd=case, stdin=DEVNULL, check=True, timeout=PATIENCE_S)
    assert (case / "out").read_text() == "result\n"
