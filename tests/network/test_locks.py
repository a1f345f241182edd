"""A rank keeps just the locks that it had through a move, though /proc shows none on a FUSE file system."""

import fcntl
import struct

import pytest

from tests.conftest import eventually
from tests.network.test_ranks import move, rank

OPENS = "import fcntl, struct, subprocess, sys; file = open('file', 'r+b')\n"
OF_OPEN_FILE = "fcntl.fcntl(file, fcntl.F_OFD_SETLK, struct.pack('hh4xqq8x', fcntl.{}, 0, {}, {}))"
LOCKS = "fcntl.lockf(file, fcntl.LOCK_EX, 3)\n"
# The rest of the program runs after the exec, with the descriptor that it is given.
EXECS = """
if len(sys.argv) == 1:
    fcntl.lockf(file, fcntl.LOCK_EX, 3); os.set_inheritable(file.fileno(), {})
    os.execv(sys.executable, [*sys.orig_argv, 'again'])
"""


def locks_on(path):
    """The lock that another host finds on each of the first bytes. To the server, `flock` locks the whole file."""
    with open(path, "r+b") as file:
        asked = (struct.pack("hh4xqq8x", fcntl.F_WRLCK, 0, at, 1) for at in range(4))
        kinds = (struct.unpack_from("h", fcntl.fcntl(file, fcntl.F_GETLK, one))[0] for one in asked)
        return "".join({fcntl.F_WRLCK: "w", fcntl.F_RDLCK: "r", fcntl.F_UNLCK: "-"}[kind] for kind in kinds)


CASES = {
    "a range": (LOCKS, "www-"),
    "a split range": (
        LOCKS + "fcntl.lockf(file, fcntl.LOCK_SH, 1, 1); fcntl.lockf(file, fcntl.LOCK_UN, 1, 0)",
        "-rw-",
    ),
    "from the position on": ("file.seek(2); fcntl.lockf(file, fcntl.LOCK_SH, 0, 0, os.SEEK_CUR)", "--rr"),
    "freed by any close": (LOCKS + "open('file').close()", "----"),
    "freed by dup2": (LOCKS + "os.dup2(0, os.open('file', os.O_RDONLY))", "----"),
    "kept through a child's close": (LOCKS + "subprocess.run('true')", "www-"),
    "kept through an exec": (EXECS.format(True), "www-"),
    "freed by an exec": (EXECS.format(False), "----"),
    "of an open file": (OF_OPEN_FILE.format("F_WRLCK", 1, 2) + "; other = os.dup(file.fileno())", "-ww-"),
    "flock": ("fcntl.flock(file, fcntl.LOCK_EX); open('file').close()", "wwww"),
    "flock given up": ("fcntl.flock(file, fcntl.LOCK_EX); fcntl.flock(file, fcntl.LOCK_UN)", "----"),
    "flock among many that were closed": (
        "fcntl.flock(file, fcntl.LOCK_SH)\nfor _ in range(150): fcntl.flock(open('file'), fcntl.LOCK_SH)",
        "rrrr",
    ),
}


@pytest.mark.parametrize(("code", "held"), CASES.values(), ids=CASES)
async def test_locks_outlast_two_moves(views, code, held):
    (views[0] / "file").write_text("data")
    async with rank(views[0], OPENS + code) as run:
        for view in views[1], views[0]:
            await move(run, view)
            eventually(lambda: locks_on(views[2] / "file") == held)  # the server frees a closed file's a moment later
        await run.finish()


async def test_a_moved_rank_that_closes_a_locked_file_has_no_lock_after_its_next_move(views):
    (views[0] / "file").write_text("data")
    waits = "print('locked', flush=True)\nwhile not os.path.exists('moved'): time.sleep(0.01)\nopen('file').close()"
    async with rank(views[0], "", OPENS + LOCKS + waits + "; print('closed', flush=True); time.sleep(600)") as run:
        (run.folder / "gate").touch()
        await run.until_printed(b"locked")
        await move(run, views[1])
        (views[2] / "moved").touch()
        await run.until_printed(b"closed")
        await move(run, views[0])
        eventually(lambda: locks_on(views[2] / "file") == "----")
