"""A slash or a dot at the end of a path means to a rank what it means to the kernel."""

import subprocess
import sys

import pytest

from ebbtide.snapshot.setup import Mode
from tests.snapshot.rig import Run
from tests.snapshot.test_file_events import Recorder
from tests.snapshot.test_hosts import TRACED

PRELUDE = """
import errno, os, shutil, stat
here = os.getcwd()
def lay_out(top):
    os.makedirs(f"{top}/dir/sub"), os.mkdir(f"{top}/empty"), open(f"{top}/file", "w").close()
    for name in "dir", "empty", "file", "absent":
        os.symlink(f"{top}/{name}", f"{top}/to-{name}")
"""
EVERY_CALL = """
def kind(descriptor):
    return stat.S_IFMT(os.fstat(descriptor).st_mode)
def opening(flags):
    return lambda path: kind(os.open(path, flags))
calls = {
    "lstat": lambda path: stat.S_IFMT(os.lstat(path).st_mode), "readlink": lambda path: bool(os.readlink(path)),
    "nofollow": opening(os.O_NOFOLLOW), "excl": opening(os.O_EXCL), "anew": opening(os.O_CREAT | os.O_EXCL),
    "path": opening(os.O_PATH | os.O_CREAT | os.O_EXCL), "lchown": lambda path: os.lchown(path, -1, -1),
    "utime": lambda path: os.utime(path, follow_symlinks=False), "mkdir": os.mkdir, "rmdir": os.rmdir,
    "unlink": os.unlink, "from": lambda path: os.rename(path, "top/new"), "to": lambda path: os.rename("top/dir", path),
    "symlink": lambda path: os.symlink("x", path), "link": lambda path: os.link(path, "top/new"),
}
for name, call in calls.items():
    for path in "to-dir/ to-dir to-empty// to-file/ to-file to-absent/ empty/./ to-empty/. dir/sub/..".split():
        lay_out(f"{here}/top")
        try:
            result = call(f"{here}/top/{path}")
        except OSError as error:
            result = errno.errorcode[error.errno]
        print(name, path, result, sorted(os.listdir("top")))
        shutil.rmtree("top")
"""


@pytest.mark.parametrize("mode", TRACED)
async def test_each_call_ends_as_it_does_untraced(mode: Mode, tmp_path):
    command = sys.executable, "-Ic", PRELUDE + EVERY_CALL
    untraced = subprocess.run(command, cwd=tmp_path, check=True, capture_output=True, text=True).stdout
    async with Run(*command, mode=mode, watcher=Recorder()) as run:
        assert (await run.finish()).splitlines() == untraced.splitlines()


@pytest.mark.parametrize("mode", TRACED)
async def test_the_watcher_hears_of_the_folder_and_not_of_the_link(mode: Mode):
    program = PRELUDE + 'lay_out(here), os.utime("to-dir/", follow_symlinks=False), os.lchown("to-empty/", -1, -1)'
    async with Run(sys.executable, "-Ic", program, mode=mode, watcher=(watcher := Recorder())) as run:
        await run.finish()
    assert watcher.lines[-2:] == ["SetAttributes dir", "SetAttributes empty"]
