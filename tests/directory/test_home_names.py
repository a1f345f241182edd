"""A rank from whose TMPDIR or /dev/shm a cleaner has taken a file is not saved, and does not end well."""

import os
import sys

import pytest

from ebbtide.directory.errors import DirectoryError
from tests.directory.rig import Job
from tests.snapshot.rig import Run
from tests.snapshot.test_hosts import TRACED
from tests.snapshot.test_starting import UNTIL_THE_GATE_OPENS

pytestmark = pytest.mark.parametrize("mode", TRACED)

PRELUDE = """
import os, shutil, socket, tempfile, threading, time
job = os.getcwd()
os.chdir(os.environ["TMPDIR"])
def make(name): open(name, "a").close()
"""
ORIGINS = {
    "made": "os.mkdir('in'); make('in/table')",
    "renamed with its folder": "os.mkdir('draft'); make('draft/table'); os.rename('draft', 'in')",
    "moved in": "os.mkdir(job + '/in'); make(job + '/in/table'); os.rename(job + '/in', 'in')",
    "made before a kill within a call": """
os.mkdir('in'); make('in/table'); os.mkfifo('pipe')
(child := os.fork()) or make('pipe')
while 'wait_for_partner' not in open(f'/proc/{child}/wchan').read() and time.process_time() < 2: pass
os.kill(child, 9); os.wait()""",
    "restored": "os.mkdir('in'); make('in/table')",
}
OWN_REMOVALS = """
def work(folder):
    for turn in range(60):
        os.close(os.open(f"{turn}", os.O_CREAT, dir_fd=folder))
        os.rename(f"{turn}", "last", src_dir_fd=folder, dst_dir_fd=folder)
        turn % 2 or os.unlink("last", dir_fd=folder)
    os.close(folder)
os.mkdir("a")
(thread := threading.Thread(target=work, args=[os.open("a", 0)])).start()
while thread.is_alive(): os.rename("a", "b"), os.rename("b", "a")
os.rename("a", job + "/a"), make("a"), os.link("a", "b"), os.remove("a"), os.symlink("nowhere", "a")
with tempfile.TemporaryDirectory() as own, socket.socket(socket.AF_UNIX) as one:
    make(own + "/x"), one.bind("socket"), make("/dev/shm/y"), os.rename("/dev/shm/y", own + "/y")
"""


def run_of(code, tmp_path, mode):
    watcher = Job(tmp_path).ranks[0].files
    return Run(sys.executable, "-Ic", PRELUDE + code, mode=mode, watcher=watcher, before_process_end=lambda _: None)


async def move(run, tmp_path):
    run.settings["watcher"] = Job(tmp_path / "next").ranks[0].files
    await run.move()


@pytest.mark.parametrize(
    ("origin", "then"), [*((one, "is saved") for one in ORIGINS), ("made", "pass"), ("made", "make('in/table')")]
)
async def test_a_cleaner_is_noticed(tmp_path, mode, origin, then):
    async with run_of(ORIGINS[origin] + UNTIL_THE_GATE_OPENS + then.replace("is saved", ""), tmp_path, mode) as run:
        await run.until_printed()
        if origin == "restored":
            await move(run, tmp_path)
        os.unlink(f"{run.setup.home}/tmp/in/table")
        if then == "is saved":
            with pytest.raises(DirectoryError):
                await run.save()
        (run.folder / "gate").touch()
        assert "in/table was removed while the job ran" in str((await run.rank.ended).error)


async def test_a_ranks_own_calls_are_not_taken_for_a_cleaners(tmp_path, mode):
    async with run_of(OWN_REMOVALS + UNTIL_THE_GATE_OPENS + "os.remove('b')", tmp_path, mode) as run:
        await run.until_printed()
        await move(run, tmp_path)
        assert await run.finish() == ""
