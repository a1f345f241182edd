"""A rank changes only its own folders and its unsaved paths, on every kind of host."""

import asyncio
import ctypes
import os
import shlex
import subprocess
import tempfile
from pathlib import Path

import pytest
from msgspec import structs

from ebbtide.base import unsaved
from ebbtide.snapshot import fence
from ebbtide.snapshot.errors import CannotGoOn, Unfit
from ebbtide.snapshot.ptrace import syscall
from ebbtide.snapshot.setup import Mode, Setup
from tests.snapshot.hosts import HOSTS
from tests.snapshot.rig import Run

PYTHON = "/usr/bin/python3"  # an ordinary user may be unable to read that of the tests
LAYOUT = f"""
mkdir -p far/empty far/full/deep loose cluster; echo old > far/data; echo old > far/fixed; chmod 444 far/fixed
echo 'x = 1' > far/module.py; mkfifo far/pipe; ln -s loose alias
mkdir far/shut; touch far/shut/kept; chmod 555 far/shut
{PYTHON} -c "import sqlite3; sqlite3.connect('far/old.db').execute('create table t (a)')"
"""


def py(code):
    return f"{PYTHON} -c " + shlex.quote(f"import ctypes, fcntl, mmap, os, sqlite3, sys\nF = os.environ['F']\n{code}")


def ignoring_errors(code):
    return py(f"try: {code}\nexcept Exception: pass")


# Each with the name that the stop must give. Most hide their errors, as scripts do.
CHANGES = {
    "echo x >> $F/data": "data",
    "/bin/echo x >> $F/data": "data",
    "echo x > $F/data": "data",
    "touch $F/new": "new",
    "mkdir $F/new": "new",
    "rm -f $F/data": "data",
    "rmdir $F/empty": "empty",
    "mv $F/data .": "data",
    "mv $F/data $TMPDIR": "data",
    "mv $F/data $F/../loose": "data",
    "echo x > mine; mv mine $F/data": "data",
    "echo x > $F/../loose/a; mv $F/../loose/a $F/new": "new",
    "ln $F/data $F/../loose/twin": "data",
    "ln -s anything $F/new": "new",
    "chmod 600 $F/data": "data",
    "touch -d 2001-01-01 $F/data": "data",
    "truncate -s 1 $F/data": "data",
    "cp $F/fixed $F/data": "data",
    "ln -s $F/data link; echo x >> link": "data",
    "ln -s $F/new link; echo x > link": "new",
    "exec 3< $F/data; echo x > /proc/self/fd/3": "data",
    "cd $F; echo x > ../far/./new": "new",
    "exec 3<> $F/pipe": "pipe",
    ignoring_errors("mmap.mmap(os.open(F + '/data', os.O_RDWR), 0)[0] = 65"): "data",
    ignoring_errors("fcntl.lockf(open(F + '/data', 'r+'), fcntl.LOCK_EX)"): "data",
    ignoring_errors("ctypes.CDLL(None).fdopen(os.open(F + '/data', os.O_WRONLY | os.O_APPEND), b'a')"): "data",
    ignoring_errors("os.fchmod(os.open(F + '/data', 0), 0o600)"): "data",
    ignoring_errors("sqlite3.connect(F + '/new.db').execute('create table t (a)')"): "new.db",
    ignoring_errors(
        "sqlite3.connect(F + '/old.db', isolation_level=None).execute('insert into t values (1)')"
    ): "old.db",
    ignoring_errors("import socket; socket.socket(socket.AF_UNIX).bind(F + '/new')"): "new",
}
HARMLESS = [
    "mkdir -p $F/empty; rm -f $F/none; cat $F/data; ! rmdir $F/full; ! touch $F/missing/new",
    "echo x > /dev/null; echo x > /dev/stderr; echo x > /dev/shm/a; mktemp; echo name > /proc/self/comm",
    "mkdir -p a/b; echo x > a/b/c; mv a/b/c d; mv d $TMPDIR; ln $TMPDIR/d $TMPDIR/e; rm -r a",
    "exec 3< $F/data; flock 3",
    py("assert open(F + '/data', 'r+').read() == 'old\\n'"),
    py("assert ctypes.CDLL(None).fdopen(os.open(F + '/data', os.O_RDWR), b'r+')"),
    py("try: os.write(os.open(F + '/data', os.O_RDONLY), b'x')\nexcept OSError: pass"),
    py("assert sqlite3.connect(F + '/old.db').execute('select * from t').fetchall() == []"),
    py("(libc := ctypes.CDLL(None)).tmpfile.restype = ctypes.c_void_p\n"
       "os.ftruncate(libc.fileno(ctypes.c_void_p(libc.tmpfile())), 9)"),
    py("sys.path.append(F); import module"),
    "cd $F/../alias; mkdir -p a/b; echo x > a/b/c; mv a/b/c d; chmod 600 d; touch $TMPDIR/e; mv $TMPDIR/e .; rm -r a",
    "cd $F/..; rm -r loose; mkdir loose; echo x > loose/again",
    "cd $F/..; echo x > job-1.lock; echo y > $TMPDIR/a; mv $TMPDIR/a job-2.lock; rm job-1.lock",
    "cd $F/..; mkdir -p not/there/yet; echo x >> not/there/yet/log",
]  # fmt: skip


class Fenced(Run):
    def __init__(self, top, script, is_read_only=False):
        allowed = unsaved.on_this_host(f"{top}/{name}" for name in ("alias", "*.lock", "not/there/yet/log", "clu*"))
        super().__init__("/bin/sh", "-c", script, env={"F": f"{top}/far"}, job="j1.abc", unsaved=allowed)
        self.settings["reserved"], self.is_read_only = [f"{top}/cluster"], is_read_only

    def _new_setup(self):
        setup = super()._new_setup()
        own = f"{setup.job_folder}/own" if self.is_read_only else setup.job_folder
        os.makedirs(own, exist_ok=True)
        self.setup = structs.replace(setup, writable=[own])
        return self.setup


def state_of(folder):
    found = {path: path.lstat() for path in (folder, *folder.rglob("*"))}
    return {path: (one.st_mode, one.st_mtime_ns, one.st_nlink, one.st_size) for path, one in found.items()}


async def outcomes(scripts, is_read_only=False, has_tracer_fence=True):
    """For each script: its error or else its exit status, and whether the stranger's folder is as it was."""
    if not has_tracer_fence:
        fence.is_closed = lambda *_: False
    found = {}
    for script in scripts:
        with tempfile.TemporaryDirectory(dir="/tmp") as top:
            subprocess.run(LAYOUT, shell=True, cwd=top, check=True)
            before, run = state_of(far := Path(top, "far")), Fenced(top, script, is_read_only)
            if not has_tracer_fence:
                run.settings["unsaved"] = []
            async with run:
                await run.rank.gone
                ending = run.rank.ended.result()
            error = ending.error and str(ending.error).replace(top, "TOP")
            found[script] = error or ending.status, state_of(far) == before
    return found


@pytest.fixture(params=HOSTS)
def host(request, monkeypatch):
    monkeypatch.setenv("TMPDIR", "/tmp")
    return HOSTS[request.param]


def test_a_change_to_a_strangers_file_stops_the_job_beforehand(host):
    for script, (error, is_unchanged) in host.run(outcomes, list(CHANGES)).items():
        assert is_unchanged and f"rank 1 would change TOP/far/{CHANGES[script]}, " in str(error), (script, error)
        assert error.endswith("go on with `ebbtide resume j1 --unsaved TOP/far`")


def test_what_changes_nothing_or_only_the_ranks_own_and_unsaved_files_runs(host):
    scripts = [f"set -e; {script}" for script in HARMLESS]
    assert host.run(outcomes, scripts) == dict.fromkeys(scripts, (0, True))


def test_a_call_that_would_fail_anyway_only_fails(monkeypatch):
    monkeypatch.setenv("TMPDIR", "/tmp")
    scripts = ["! echo x > $F/fixed", "! touch $F/shut/new", "! rm -f $F/shut/kept", "! mv $F/shut/kept $F/shut/new"]
    assert HOSTS["user"].run(outcomes, scripts) == dict.fromkeys(scripts, (0, True))


def test_the_clusters_own_folder_is_closed_though_an_unsaved_path_covers_it(host):
    for error, _ in host.run(outcomes, ["touch $F/../cluster/token", "mkdir $F/../cluster/token"]).values():
        assert error == "rank 1 would change TOP/cluster/token, which is among the cluster's own files"


def test_a_read_only_directory_asks_for_a_shared_folder_or_one_for_each_rank(host):
    ((error, _),) = host.run(outcomes, ["echo x > own/scratch; echo x > out"], True).values()
    assert "'out'" in error and "`stores.shared`" in error and error.endswith("`ebbtide resume j1 --folders each`")


@pytest.mark.parametrize("name", ["it's $(here)", "two\nlines", "[1] *", os.fsdecode(b"caf\xe9")], ids=ascii)
def test_the_command_names_a_path_that_covers_the_file_whatever_its_name(name):
    script = f"touch $F/../{shlex.quote(name)}"
    ((error, _),) = HOSTS["root"].run(outcomes, [script]).values()
    *command, path = shlex.split(error.split("`")[-2])
    assert command == ["ebbtide", "resume", "j1", "--unsaved"] and path != "TOP"
    unsaved.check([path := path.replace("TOP", "/top")])
    assert unsaved.covers(path, f"/top/{name}")


def test_landlock_alone_keeps_contents_and_names_as_they_are(host):
    if syscall("landlock_create_ruleset", 0, 0, 1) < 3:
        pytest.skip("needs Landlock 3")
    scripts = ["touch $F/new", "rm -f $F/data", "rmdir $F/empty", "mv $F/data $F/new"]
    for status, is_unchanged in host.run(outcomes, scripts, False, False).values():
        assert status == 1 and is_unchanged


async def moved_with_open_files():
    with tempfile.TemporaryDirectory(dir="/tmp") as top:
        subprocess.run(LAYOUT, shell=True, cwd=top, check=True)
        script = "mkdir $F/../loose/logs; exec 3<> $F/data 4>> $F/../loose/logs/log; echo ready\n"
        async with Fenced(top, script + "until [ -e $GATE ]; do sleep .01; done; cat <&3; echo late >&4") as run:
            await run.until_printed()
            saved = await run.save()
            subprocess.run(["rm", "-r", f"{top}/loose/logs"], check=True)  # as on another host
            await run.restore(*saved)
            printed, log = await run.finish(), Path(top, "loose/logs/log")
            return printed, log.read_text()


async def restored_after_a_new_input_has_changed():
    with tempfile.TemporaryDirectory(dir="/tmp") as top:
        subprocess.run(LAYOUT, shell=True, cwd=top, check=True)
        script = "echo started; until [ -s $F/late ]; do sleep .01; done; exec 3< $F/late; echo ready; exec sleep 300"
        async with Fenced(top, script) as run:
            await run.until_printed(b"started")
            await asyncio.sleep(0.02)  # longer than a tick of the clock that dates files
            Path(top, "far/late").write_text("first")
            await run.until_printed()
            saved = await run.save()
            Path(top, "far/late").write_text("other")
            with pytest.raises(Unfit, match="far/late"):
                await run.restore(*saved)


def test_an_open_input_is_checked_at_a_restore_even_if_it_is_newer_than_the_job():
    HOSTS["root"].run(restored_after_a_new_input_has_changed)


def test_a_rank_moves_with_an_input_that_it_has_opened_to_write_and_with_an_unsaved_log(host):
    assert host.run(moved_with_open_files) == ("old", "late\n")


@pytest.mark.parametrize(
    ("given", "offered"), [("", "solver.k2Xa"), ("solver.9qLm", "solver.*"), ("sort", "solver.k2Xa")]
)
def test_a_second_random_name_in_a_wide_folder_is_offered_as_a_pattern(tmp_path, given, offered):
    tmp_path.chmod(0o1777)
    paths = [f"{tmp_path}/{given}"] * bool(given)
    setup = Setup(job="j1", number=0, mode=Mode.PLAIN, home="/home", job_folder="/job", given={}, unsaved=paths)
    with pytest.raises(CannotGoOn) as stop:
        fence.refuse(setup, f"{tmp_path}/solver.k2Xa")
    assert shlex.split(str(stop.value).split("`")[-2])[-1] == f"{tmp_path}/{offered}"
    assert ("put * in place of the part that varies" in str(stop.value)) == ("*" not in offered)


def test_a_message_queue_works_within_a_rank_or_stops_it_by_name(host):
    code = """c, name = ctypes.CDLL('librt.so.1'), b'/ebbtide-test-%d' % os.stat(F).st_ino
queue = c.mq_open(name, os.O_RDONLY | os.O_CREAT, 0o600, None)
os.fork() or (c.mq_send(c.mq_open(name, os.O_WRONLY), b'x', 1, 0), os._exit(0))
assert not os.wait()[1] and c.mq_getattr(queue, state := (ctypes.c_long * 8)()) == 0 and state[3] == 1"""
    ((outcome, _),) = host.run(outcomes, [py(code)]).values()
    if host.denied:
        name = outcome.partition("would write to the message queue '")[2].partition("'")[0]
        assert name and not ctypes.CDLL("librt.so.1").mq_unlink(f"/{name}".encode())
    else:
        assert outcome == 0
