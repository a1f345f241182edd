"""A call changes the very file that the watcher has heard of, though its path comes to mean another meanwhile."""

import os
import sys
from pathlib import Path

import pytest

from ebbtide.snapshot import procfs
from ebbtide.snapshot.file_events import END, Create, Write
from ebbtide.snapshot.x86_64 import CALL_NUMBERS
from tests.conftest import eventually
from tests.snapshot.hosts import HOSTS
from tests.snapshot.rig import Run
from tests.snapshot.test_file_events import Recorder
from tests.snapshot.test_hosts import TRACED

pytestmark = pytest.mark.parametrize("mode", TRACED)

PRELUDE = """
import ctypes, os, threading, time
for folder in "ab":
    os.mkdir(folder)
    with open(f"{folder}/f", "w") as file: file.write("old")
os.symlink("a", "current")
"""
EMPTYING = [
    'open("{}", "w")',
    'os.open("{}", os.O_WRONLY | os.O_TRUNC)',
    'os.open("{}", os.O_RDONLY | os.O_TRUNC)',
    'assert ctypes.CDLL(None).syscall(85, b"{}", 0o644) > 0',  # creat
    'os.truncate("{}", 0)',
]


class Keeper(Recorder):
    """Keeps what each file holds when it hears that it is to be emptied."""

    def __init__(self):
        super().__init__()
        self.kept = set()

    def before(self, event):
        super().before(event)
        if isinstance(event, Write) and (event.start, event.end) == (0, END):
            self.kept.add((os.stat(event.handle).st_ino, Path(event.handle).read_text()))


def repoint(job):
    (job / "next").symlink_to("b")
    (job / "next").rename(job / "current")


class Rival(Keeper):
    """Acts as another rank, just after it has heard of a change to a name."""

    def __init__(self, name, act):
        super().__init__()
        self.name, self.act, self.is_armed = name, act, False

    def before(self, event):
        super().before(event)
        path = getattr(event, "path", "")
        if self.is_armed and path.endswith(f"/job/{self.name}"):
            self.is_armed = False
            self.act(Path(path.removesuffix(self.name)))
        self.is_armed |= path.endswith("/job/begin")


def run_racing(mode, call, watcher):
    return Run(sys.executable, "-Ic", f"{PRELUDE}os.mkdir('begin')\n{call}", mode=mode, watcher=watcher)


@pytest.mark.parametrize("call", EMPTYING)
@pytest.mark.parametrize("path", ["current/f", "a/f"])
async def test_no_file_is_emptied_unheard(mode, call, path):
    def rename_onto_it(job):
        os.link(job / "b/f", job / "next")
        (job / "next").rename(job / "a/f")

    watcher = Rival("a/f", rename_onto_it if path == "a/f" else repoint)
    async with run_racing(
        mode, f"kept = os.open('a/f', 0); {call.format(path)}; assert not os.read(kept, 9)", watcher
    ) as run:
        await run.finish()
        assert Path(run.setup.job_folder, "b/f").read_text() == "old" and not watcher.is_armed
        assert [text for _, text in watcher.kept] == ["old"]


async def test_the_file_that_was_really_opened_is_told_and_emptied(mode):
    watcher = Rival("a/new", lambda job: (job / "a/new").symlink_to("../b/f"))
    async with run_racing(mode, 'open("a/new", "w")', watcher) as run:
        await run.finish()
        emptied = Path(run.setup.job_folder, "b/f")
        assert not emptied.read_text() and watcher.kept == {(emptied.stat().st_ino, "old")}


@pytest.mark.parametrize("call", ['os.mkdir("current/new")', 'open("current/new", "a")', 'open("current/new", "w")'])
async def test_a_name_is_made_where_it_was_told_while_a_link_is_repointed(mode, call):
    async with run_racing(mode, call, Rival("a/new", repoint)) as run:
        await run.finish()
        assert [path.parent.name for path in Path(run.setup.job_folder).glob("[ab]/new")] == ["a"]


async def test_a_mode_is_set_where_it_was_told_while_a_link_is_repointed(mode):
    async with run_racing(mode, 'os.chmod("current/f", 0o700)', Rival("a/f", repoint)) as run:
        await run.finish()
        assert [os.access(Path(run.setup.job_folder, name), os.X_OK) for name in ("a/f", "b/f")] == [True, False]


async def test_a_new_file_keeps_what_another_rank_appends_as_soon_as_it_is_there(mode):
    class Appender(Recorder):
        def before(self, event):
            if isinstance(event, Create) and event.path.endswith("/log"):
                return lambda _: Path(event.path).write_text("first line")

    async with run_racing(mode, 'open("log", "w")', Appender()) as run:
        await run.finish()
        assert Path(run.setup.job_folder, "log").read_text() == "first line"


async def test_emptying_an_empty_file_gives_it_a_new_time(mode):
    call = 'open("e", "w"), os.utime("e", (1, 1)), open("e", "w"); assert os.path.getmtime("e") > 1'
    async with run_racing(mode, call, Recorder()) as run:
        await run.finish()


BESIDE_A_THREAD = """
gate = os.mkfifo("gate") or os.open("gate", os.O_RDWR)
threading.Thread(target=lambda: (os.read(gate, 1), {change}, os.read(gate, 1)), daemon=True).start()
"""
CHANGING = tuple(f"{CALL_NUMBERS[name]} " for name in ("chdir", "fchdir", "dup2"))


async def race_with_a_thread(mode, code, name, link):
    """While the watcher hears of `name`, a thread points its `link` in /proc into b. Returns the files' contents."""

    def has_tried():
        (thread,) = set(map(int, os.listdir(f"/proc/{run.rank.pid}/task"))) - {run.rank.pid}
        has_changed = "/job/b" in os.readlink(f"/proc/{thread}/{link}")
        return has_changed or procfs.read(f"/proc/{thread}/syscall").startswith(CHANGING)

    def let_it_try(job):
        (job / "gate").write_text("x")
        eventually(has_tried)

    async with Run(sys.executable, "-Ic", PRELUDE + code, mode=mode, watcher=Rival(name, let_it_try)) as run:
        await run.finish()
        job = Path(run.setup.job_folder)
        return {str(path.relative_to(job)): path.read_text() for path in job.glob("[ab]/*")}


@pytest.mark.parametrize("change", ['os.chdir("../b")', "os.fchdir(other)"])
async def test_a_thread_changes_the_directory_only_once_anothers_call_has_run(mode, change):
    code = f"other = os.open('b', 0){BESIDE_A_THREAD.format(change=change)}"
    code += "os.mkdir('begin'), os.chdir('a'), open('new', 'w')"
    assert await race_with_a_thread(mode, code, "a/new", "cwd") == {"a/f": "old", "b/f": "old", "a/new": ""}


async def test_a_thread_replaces_a_descriptor_only_once_anothers_write_has_run(mode):
    code = "os.dup2(os.open('a/f', os.O_WRONLY), 9); other = os.open('b/f', os.O_WRONLY)"
    code += f"{BESIDE_A_THREAD.format(change='os.dup2(other, 9)')}os.mkdir('begin'), os.write(9, b'new')"
    assert await race_with_a_thread(mode, code, "a/f", "fd/9") == {"a/f": "new", "b/f": "old"}


async def test_a_thread_that_waits_to_open_a_pipe_keeps_it_though_another_changes_the_directory(mode):
    code = """os.mkfifo("pipe")
(writer := threading.Thread(target=lambda: open("pipe", "w").write("sent"))).start()
def read(name): return open(f"/proc/self/task/{writer.native_id}/{name}").read()
while not (read("syscall").startswith("257 ") and "(sleeping)" in read("status")): time.sleep(0.01)
os.chdir("a"); pipe = os.open("../pipe", os.O_NONBLOCK); writer.join(); print(os.read(pipe, 9), os.listdir())"""
    async with run_racing(mode, code, Recorder()) as run:
        assert await run.finish() == "b'sent' ['f']"


async def makes_a_read_only_file_through_a_link(mode):
    async with Run("/bin/sh", "-ec", "ln -s /dev/shm/f link; umask 222; echo new > link; cat link", mode=mode) as run:
        return await run.finish()


def test_an_ordinary_user_makes_a_read_only_file_through_a_link(mode):
    assert HOSTS["user"].run(makes_a_read_only_file_through_a_link, mode) == "new"
