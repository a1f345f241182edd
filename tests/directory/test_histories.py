"""A listing says what the job has done to each file, whatever saves, moves and rollbacks have come between."""

import os

import pytest

from ebbtide.snapshot.file_events import END, Write
from ebbtide.store.histories import Growth, History, Inherited
from tests.directory.rig import Job

SEEKING = os.O_RDWR | os.O_CREAT  # as Fortran opens a file, whether to append or not
SHIPPED = {"table": b"head\n", "empty": b""}


def seek_and_write(rank, name, data):
    rank.write(name, data, SEEKING, len(rank.read(name)) if rank.exists(name) else 0)


def copy(rank, name):
    """As `cp` does where there is no such file."""
    descriptor = rank.open(name, os.O_WRONLY | os.O_CREAT | os.O_EXCL)
    rank.files.before(Write(f"{rank.cwd}/{name}", f"/proc/self/fd/{descriptor}", 0, END, is_copy=True))
    os.write(descriptor, b"copy"), os.close(descriptor)


def remove_if_there(rank, name):
    with pytest.raises(FileNotFoundError):
        rank.remove(name)


CASES = {
    "append to a shipped file": ("table", lambda rank: rank.append("table", b"a"), Growth.APPENDED, True),
    "append to a new file": ("new", lambda rank: rank.append("new", b"a"), Growth.APPENDED, False),
    "append to an empty file": ("empty", lambda rank: rank.append("empty", b"a"), Growth.APPENDED, True),
    "seek in a shipped file": ("table", lambda rank: seek_and_write(rank, "table", b"a"), Growth.APPENDED, True),
    "fill a new file": ("new", lambda rank: seek_and_write(rank, "new", b"a"), Growth.FILLED, False),
    "copy to a new file": ("new", lambda rank: copy(rank, "new"), Growth.REWRITTEN, False),
    "begin a new file": ("new", lambda rank: rank.write("new", b""), Growth.REWRITTEN, False),
    "empty an empty file": ("empty", lambda rank: rank.write("empty", b""), Growth.REWRITTEN, True),
    "write the same again": ("table", lambda rank: rank.write("table", b"head\n"), Growth.REWRITTEN, True),
    "overwrite": ("table", lambda rank: rank.overwrite("table", b"h"), Growth.REWRITTEN, True),
    "leave a hole": ("table", lambda rank: rank.overwrite("table", b"h", 9), Growth.REWRITTEN, True),
    "remove": ("table", lambda rank: rank.remove("table"), Growth.REWRITTEN, False),
    "rename": ("new", lambda rank: rank.rename("table", "new"), Growth.REWRITTEN, False),
    "link": ("new", lambda rank: rank.link("table", "new"), Growth.REWRITTEN, False),
    "remove in vain": (
        "new",
        lambda rank: (remove_if_there(rank, "new"), rank.append("new", b"a")),
        Growth.REWRITTEN,
        False,
    ),
}
BETWEEN = {
    "nothing": lambda job: None,
    "save": lambda job: job.save(),
    "move": lambda job: job.move(0),
    "two moves": lambda job: (job.move(0), job.move(0)),
    "move during a save": lambda job: (store := job.mark(), job.move(0), store()),
    "rollback": lambda job: (job.save(), job.restart()),
}


def saved_history(job, name):
    job.save()
    entries = job.kept[-1].trees[0].entries(job.store.chunks)
    return next(entry.history for entry in entries if entry.path.endswith(f"/{name}".encode()))


@pytest.fixture(params=["shared", "private"])
def job(tmp_path, request):
    return Job(tmp_path, request.param, ranks=1, shipped=SHIPPED)


@pytest.mark.parametrize("between", BETWEEN)
@pytest.mark.parametrize("case", CASES)
def test_a_later_append_hides_nothing_that_came_before(job, case, between):
    name, act, growth, is_shipped_file = CASES[case]
    act(job.ranks[0])
    BETWEEN[between](job)
    job.ranks[0].append(name, b"later")
    history = saved_history(job, name)
    assert (history.growth, history.is_shipped_file) == (growth, is_shipped_file)


@pytest.mark.parametrize("between", BETWEEN)
def test_the_mark_changes_just_when_another_file_takes_the_name(job, between):
    job.ranks[0].write("restart", b"one")
    first = saved_history(job, "restart").mark
    job.ranks[0].write("restart", b"two")
    BETWEEN[between](job)
    assert saved_history(job, "restart").mark == first
    for _ in range(2):  # the second draft may get the first file's inode
        job.ranks[0].write("draft", b"two")
        job.ranks[0].rename("draft", "restart")
    BETWEEN[between](job)
    assert saved_history(job, "restart").mark not in (0, first)


def test_a_chain_hands_on_whose_each_appended_range_is():
    first = History(7, Growth.APPENDED, True, start=5).handed_on(9)
    assert first.handed_on(9) == first == History(0, Growth.APPENDED, False, 5, (Inherited(7, 9),))
    assert History(7, Growth.REWRITTEN).handed_on(9) == History(0, Growth.APPENDED, False, 9)
