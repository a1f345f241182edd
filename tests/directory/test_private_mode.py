"""Ranks with directories of their own: what works, what counts as needing another's file, and what follows then."""

import fcntl
import os
import socket
import subprocess
import threading
from contextlib import suppress
from pathlib import Path

import pytest

from ebbtide.directory import hard_links
from ebbtide.directory.errors import CannotKeepFiles
from ebbtide.directory.first_makers import NOBODY, FirstMakers, Maker
from ebbtide.directory.sharing import find_clash
from ebbtide.directory.shipped import MIRRORED_AT, SHIPPED_AT
from ebbtide.rank.intentions import IMPORT_FLAG, MODULE_MARK, NAMESPACE_MARK
from ebbtide.snapshot.file_events import Lock, NotYet, Read
from ebbtide.snapshot.stand_in import MISSED
from tests.directory.rig import ANEW, Job


@pytest.fixture
def job(tmp_path):
    return Job(tmp_path, "private", shipped={"input": b"shipped", "mesh": bytes(5 << 20)})


def test_what_the_manual_promises_works_with_no_shared_file_system(tmp_path):
    job = Job(tmp_path, "private", has_shared=False)
    job.ranks[0].mkdir("by-one")
    for rank, calls in job.ranks.items():
        calls.exists("by-all") or calls.mkdir("by-all")
        for name in (f"by-all/{rank}", f"by-one/{rank}", f"../../{rank}"):
            calls.write(name, b"own")
        calls.append("log.txt", b"same\n")
        calls.list(flags=IMPORT_FLAG)
    job.save()
    job.ranks[1].append("log.txt", b"undone\n")
    job.restart()
    job.move(2)
    job.step()
    for calls in job.ranks.values():
        calls.append("log.txt", b"same\n")
    job.save()
    own = {f"{folder}/{rank}": b"own" for folder in ("by-all", "by-one", "_parent/_parent") for rank in range(3)}
    assert job.clash() is None
    assert job.fetch() == own | dict.fromkeys(["log.txt", "log.rank-1.txt", "log.rank-2.txt"], b"same\nsame\n")
    with pytest.raises(CannotKeepFiles, match="no shared file system"):
        job.restart(shares_files=True)


NEEDS = {
    "asks whether it exists": lambda calls: calls.exists("data"),
    "lists its folder": lambda calls: calls.list(),
    "reads a log that both write": lambda calls: (calls.append("data", b"x"), calls.read("data")),
    "opens it to update it": lambda calls: calls.write("data", b"x", os.O_RDWR | os.O_CREAT),
    "writes its own part": lambda calls: calls.write("data", b"x", ANEW, at=100),
    "takes it as a lock": lambda calls: calls.write("data", b"x", ANEW | os.O_EXCL),
    "makes a folder of that name": lambda calls: calls.mkdir("data"),
    "rotates it": lambda calls: (calls.append("data", b"x"), calls.rename("data", "data.1")),
}


@pytest.mark.parametrize("need", NEEDS)
def test_needing_the_file_of_another_rank_is_seen_through_moves_and_restores(job, need):
    job.ranks[0].write("data", b"zero")
    job.save()
    job.restart()
    job.step(lambda: 0)
    NEEDS[need](job.ranks[1])
    job.move(1)
    assert "'data', which rank" in job.clash()
    job.save()
    assert find_clash(tree.uses for tree in job.kept[-1].trees).cause == job.clash()


def test_a_file_may_be_changed_after_others_have_read_it_unless_they_still_have_it_open(job):
    job.step()
    assert job.ranks[1].read("input") == job.ranks[2].read("input")
    with open(Path(job.ranks[2].cwd, "input")):
        job.step()
    job.ranks[0].write("input", b"new")
    assert job.clash() == "rank 2 needs 'input', which rank 0 wrote"


def test_ranks_may_use_one_name_for_scratch_unless_a_message_comes_in_between(job):
    received = [0]
    for _ in range(2):
        job.step(lambda: received[0])
        for calls in job.ranks.values():
            calls.exists("scratch")
            calls.write("scratch", b"mine", os.O_RDWR | os.O_CREAT | os.O_TRUNC)
            calls.read("scratch")
            calls.remove("scratch")
    assert job.clash() is None
    for calls in job.ranks.values():
        calls.write("scratch", b"mine")
    received[0] += 1
    job.ranks[1].read("scratch")
    assert job.clash()


def test_a_rank_that_makes_a_file_for_want_of_it_after_a_message_needs_the_other_ranks(job):
    received = [0]
    job.step(lambda: received[0])
    job.ranks[0].write("count", b"1")
    received[0] += 1
    job.ranks[1].exists("count") or job.ranks[1].write("count", b"1")
    assert job.clash() == "rank 1 needs 'count', which rank 0 wrote"


def test_an_import_needs_the_modules_that_other_ranks_write(job):
    job.ranks[0].write("generated.py", b"")
    job.ranks[1].list(flags=IMPORT_FLAG)
    assert job.clash() == "rank 1 needs 'generated.py', which rank 0 wrote"


@pytest.mark.parametrize(
    ("written", "mark", "needed"),
    [
        ("kernel.cpython-311-x86_64-linux-gnu.so", MODULE_MARK, True),
        ("kernel/__init__.py", MODULE_MARK, True),
        ("kernel/table.csv", NAMESPACE_MARK, True),
        ("kernel/table.csv", MODULE_MARK, False),
        ("kernels.py", MODULE_MARK, False),
    ],
)
def test_an_import_needs_what_it_seeks_though_it_lists_nothing(job, written, mark, needed):
    if "/" in written:
        job.ranks[0].mkdir("kernel")
    job.ranks[0].write(written, b"")
    job.ranks[1].exists(f"{mark}kernel")
    assert bool(job.clash()) == needed


def test_a_rank_needs_each_link_that_it_passes(tmp_path):
    (tmp_path / "code").mkdir()
    (tmp_path / "code/latest").symlink_to("input")
    job = Job(tmp_path, "private")
    job.step()
    job.ranks[1].files.before(passing := Read(f"{job.ranks[1].cwd}/latest", opened=False, passed=True))
    job.step()
    job.ranks[0].symlink("mesh", "draft")
    job.ranks[0].rename("draft", "latest")
    assert job.clash() is None
    job.ranks[1].files.before(passing)
    assert job.clash() == "rank 1 needs 'latest', which rank 0 wrote"


@pytest.mark.parametrize("is_restored", [False, True])
def test_a_programs_look_is_a_need_only_once_another_rank_has_made_the_name(tmp_path, is_restored):
    job = Job(tmp_path, "private", has_steps=False)
    assert not job.ranks[1].exists("frames")
    job.ranks[0].write("frames", b"")
    if is_restored:
        job.save()
        job.restart()
    assert job.clash() is None
    job.ranks[1].exists("frames")
    assert job.clash() == "rank 1 needs 'frames', which rank 0 wrote"


def test_a_restore_does_not_order_a_programs_uses(tmp_path):
    job = Job(tmp_path, "private", shipped={"field": b"0"}, has_steps=False)
    job.ranks[1].files.before(Read(f"{job.ranks[1].cwd}/field", opened=True))  # and it keeps the file open
    job.save()
    job.restart()
    job.ranks[0].overwrite("field", b"1")
    assert job.clash() == "rank 1 needs 'field', which rank 0 wrote"


@pytest.mark.parametrize("is_held", [True, False])
def test_a_lock_to_read_counts_for_as_long_as_it_is_held(job, is_held):
    job.ranks[0].files.before(Lock(f"{job.ranks[0].cwd}/input", exclusive=False))
    job.move(0)
    with Path(job.ranks[0].cwd, "input").open() as file:
        fcntl.flock(file, fcntl.LOCK_SH if is_held else fcntl.LOCK_UN)
        job.step()
    job.ranks[1].files.before(Lock(f"{job.ranks[1].cwd}/input", exclusive=True))
    assert bool(job.clash()) == is_held


def anew(calls, data):
    calls.write("scratch", data)


def by_a_rename(calls, data):
    calls.write(draft := f"draft-{calls.files.rank}", data)
    calls.rename(draft, "scratch")


def under_a_lock(calls, data):
    calls.files.before(Lock(f"{calls.cwd}/input", exclusive=True))
    calls.write("scratch", data)


def as_a_counter(calls, data):
    calls.append("scratch", b"")
    calls.write("scratch", calls.read("scratch") + data)


@pytest.mark.parametrize("write", [anew, by_a_rename, under_a_lock, as_a_counter])
@pytest.mark.parametrize("are_alike", [False, True])
def test_ranks_that_have_come_to_share_a_directory_cannot_race_for_a_scratch_name(job, write, are_alike):
    job.restart(shares_files=True)
    job.step(lambda: 0)
    for rank, calls in job.ranks.items():  # in turn
        write(calls, b"%d" % rank)
        calls.read("scratch")
    job.move(1)
    assert job.clash() is None
    job.step(lambda: 0)
    for rank, calls in job.ranks.items():
        write(calls, b"alike" if are_alike else b"%d" % rank)
    job.ranks[0].read("scratch")
    job.save()
    clash = find_clash(tree.uses for tree in job.kept[-1].trees)
    races = write in (anew, by_a_rename) and not are_alike
    assert bool(clash and "'scratch'" in clash.cause and not clash.is_curable) == races


def test_nor_can_one_empty_the_scratch_file_that_another_is_reading(job):
    job.restart(shares_files=True)
    job.step(lambda: 0)
    anew(job.ranks[0], b"alike")
    job.ranks[0].read("scratch")
    with Path(job.ranks[0].cwd, "scratch").open():
        anew(job.ranks[1], b"alike")
    assert "reads 'scratch' back" in job.clash()


def test_a_folder_that_no_rank_has_made_is_not_taken_for_granted(job):
    with pytest.raises(FileNotFoundError):
        job.ranks[1].write("typo/a", b"")
    assert job.clash() is None
    job.first_makers[bytes(SHIPPED_AT / "typo")] = 0  # as if that rank's call had failed
    job.ranks[1].write("typo/a", b"")
    assert job.clash() == "rank 1 needs to know whether another rank has made 'typo'"


def test_ranks_borrow_a_large_shipped_file_until_they_change_it(job):
    assert len({Path(calls.cwd, "mesh").stat().st_ino for calls in job.ranks.values()}) == 1
    job.ranks[0].overwrite("mesh", b"x")
    assert job.clash() is None
    assert [calls.read("mesh")[:1] for calls in job.ranks.values()] == [b"x", b"\0", b"\0"]


def test_a_job_goes_on_in_one_directory_and_keeps_the_parts_of_its_common_log(job):
    for rank, calls in job.ranks.items():
        calls.exists("out") or calls.mkdir("out")
        calls.write(f"out/{rank}", b"%d" % rank)
        calls.append("log", b"early %d\n" % rank)
    job.save()
    job.restart(shares_files=True)
    for _ in range(3):
        job.move(1)
        job.save()
    job.restart()
    assert [job.ranks[0].read(f"out/{name}") for name in job.ranks[0].list("out")] == [b"0", b"1", b"2"]
    job.ranks[2].append("log", b"late\n")
    job.save()
    logs = {name: data for name, data in job.fetch().items() if name.startswith("log")}
    assert logs == {"log": b"early 0\nlate\n", "log.rank-1": b"early 1\n", "log.rank-2": b"early 2\n"}
    assert job.clash() is None
    job.ranks[0].read("log")
    assert job.clash() == "rank 0 needs 'log', which rank 1 wrote"


def test_only_one_rank_gets_a_folder_that_serves_as_a_lock(job):
    job.ranks[2].mkdir("lock")
    for rank in range(2):
        with pytest.raises(FileExistsError):
            job.ranks[rank].mkdir("lock")
        job.save()
        job.restart()
    assert job.clash() is None
    job.ranks[2].rmdir("lock")
    with pytest.raises(FileExistsError):
        job.ranks[0].mkdir("lock")
    assert "'lock', which rank 2 removed" in job.clash()


@pytest.mark.parametrize("when", ["in the same step", "in a later step", "after a rollback"])
def test_a_rank_finds_the_folder_of_another_before_it_makes_its_own(job, when):
    job.step()
    assert not job.ranks[1].exists("out")
    if when != "in the same step":
        job.step()
    job.ranks[0].mkdir("out")
    job.ranks[1].files.count_received = lambda: 1
    if when == "after a rollback":
        job.save()
        job.restart()
    if when != "in the same step":
        job.step()
    assert job.ranks[1].exists("out") and job.clash() is None


def test_a_rank_finds_the_folder_of_one_that_is_a_step_ahead(job):
    job.step()
    job.ranks[0].files.step(job.iteration + 1)
    job.ranks[0].mkdir("out")
    assert job.ranks[1].exists("out") and job.clash() is None


def test_only_one_rank_wins_a_mkdir_though_both_have_looked_first(job):
    winners = []
    job.step()
    for calls in [calls for calls in job.ranks.values() if not calls.exists("case")]:
        with suppress(FileExistsError):
            winners.append(calls.mkdir("case"))
    assert len(winners) == 1 and job.clash() is None


def test_a_look_waits_for_the_mkdir_of_a_rank_that_has_looked_before(job, monkeypatch):
    for limit in "_MOST_CPU_S", "_LONGEST_S":
        monkeypatch.setattr(f"ebbtide.directory.reservations.{limit}", 1000)
    for calls in job.ranks.values():
        calls.files.pids = lambda: [os.getpid()]
    job.step()
    assert not job.ranks[0].exists("out")
    for _ in range(20):
        with pytest.raises(NotYet):
            job.ranks[1].exists("out")
    job.ranks[0].mkdir("out")
    assert job.ranks[1].exists("out") and job.clash() is None


@pytest.mark.parametrize("is_restored", [False, True])
@pytest.mark.parametrize("change", [lambda calls: calls.mkdir("out"), lambda calls: calls.remove("old")])
def test_a_programs_listing_needs_only_the_changes_that_have_come_before_it(tmp_path, is_restored, change):
    job = Job(tmp_path, "private", shipped={"old": b""}, has_steps=False)
    for calls in job.ranks.values():
        calls.mkdir(f"../{calls.files.rank}")
    job.ranks[1].list()
    if is_restored:
        job.save()
        job.restart()
    change(job.ranks[0])
    assert job.clash() is None
    job.ranks[1].list()
    assert job.clash().startswith("rank 1 needs")


def test_a_rank_that_appends_to_a_shipped_file_needs_another_that_has_emptied_it(job):
    job.step()
    job.ranks[1].append("input", b"new")
    job.ranks[0].files.noter.stamp = lambda: 2  # it has heard from that rank
    job.ranks[0].write("input", b"")
    job.save()
    assert (job.clash(), job.fetch()["input"]) == (None, b"")
    job.step()
    job.ranks[1].append("input", b"new")
    assert job.clash() == "rank 1 needs 'input', which rank 0 wrote"


@pytest.mark.parametrize("is_own", [False, True])
def test_a_rank_may_open_a_large_input_for_updating_while_another_reads_it(job, is_own):
    with Path(job.ranks[0].cwd, "mesh").open(), subprocess.Popen("cat", stdin=subprocess.PIPE) as other:
        job.ranks[1].files.pids = lambda: [os.getpid() if is_own else other.pid]
        os.close(job.ranks[1].open("mesh", os.O_RDWR))
    assert bool(job.clash()) == is_own


def test_a_rank_that_has_ceased_to_ask_about_a_name_clashes_if_it_misses_the_folder(job):
    for _ in range(20):
        job.step()
        job.ranks[1].exists("out")
    job.ranks[0].mkdir("out")
    job.ranks[1].exists("out") or job.ranks[1].mkdir("out")
    assert job.clash() == "rank 1 needs 'out', which rank 0 made"


def test_a_late_answer_to_a_lookup_is_not_taken_for_that_to_a_mkdir():
    makers, maker = FirstMakers(), Maker(rank=3, iteration=7)
    answers = iter([NOBODY, maker.number])
    makers.ask = lambda _, name: makers.answer(name, next(answers))
    assert makers.of(b"lock", maker) == maker


def test_two_ranks_that_are_both_told_that_they_came_first_clash(job):
    job.ranks[0].mkdir("lock")
    job.first_makers.clear()
    job.ranks[1].mkdir("lock")
    assert job.clash() == "rank 0 needs 'lock', which rank 1 made first"


def set_up(job, write):
    """Every rank writes before its first step. `write` gets a call that stands for a message's arrival."""
    received = []
    for calls in job.ranks.values():
        calls.files.step(-1, lambda: len(received))
        write(calls, lambda: received.append(1))
    job.save()
    job.restart()
    job.step()


def test_a_file_that_all_ranks_set_up_alike_is_one_file_which_one_of_them_may_change(job):
    set_up(job, lambda calls, hear: (calls.exists("deck"), calls.write("deck", b"a"), hear(), calls.read("deck")))
    assert [calls.read("deck") for calls in job.ranks.values()] == [b"a"] * 3
    assert (job.clash(), job.fetch()) == (None, {"deck": b"a"})
    job.step()
    job.ranks[2].append("deck", b"b")
    job.move(2)
    job.ranks[2].read("deck")
    job.save()
    assert (job.clash(), job.fetch()) == (None, {"deck": b"ab"})
    job.ranks[0].read("deck")
    assert job.clash() == "rank 0 needs 'deck', which rank 2 wrote"
    job.restart(shares_files=True)
    assert (job.ranks[0].read("deck"), job.clash()) == (b"ab", None)


def test_a_compiler_that_has_looked_often_for_its_output_is_not_judged_halfway(job):
    for rank, calls in job.ranks.items():
        calls.files.step(-1, lambda: 0)
        assert not any(calls.exists("one.so") for _ in range(10))
        calls.write("one.so", b"whole"[: 5 - rank], os.O_RDWR | os.O_CREAT | os.O_TRUNC)
    assert find_clash((worker.uses() for worker in job.workers), in_mid_step=True) is None


NOT_ALIKE = {
    "other contents": lambda calls, hear: calls.write("input", b"%d" % calls.files.rank),
    "appended": lambda calls, hear: calls.append("input", b"a"),
    "read first": lambda calls, hear: (calls.read("input"), calls.write("input", b"a")),
    "read before a message": lambda calls, hear: (calls.read("input"), hear(), calls.write("input", b"a")),
    "in two goes": lambda calls, hear: (calls.write("input", b"b"), hear(), calls.write("input", b"a")),
}


@pytest.mark.parametrize("how", NOT_ALIKE)
def test_a_file_that_ranks_have_set_up_in_any_other_way_is_still_needed(job, how):
    set_up(job, NOT_ALIKE[how])
    job.ranks[1].read("input")
    assert "needs 'input'" in job.clash()


def test_removing_a_file_that_all_ranks_have_set_up_is_a_need(job):
    set_up(job, lambda calls, hear: calls.write("deck", b"a"))
    job.ranks[1].remove("deck")
    assert "needs 'deck'" in job.clash()


@pytest.mark.parametrize("has_steps", [False, True])
@pytest.mark.parametrize("use", ["a write", "a failed rename"])
def test_a_common_folder_keeps_the_mode_that_one_rank_has_given_it(tmp_path, has_steps, use):
    job = Job(tmp_path, "private", shipped={"out/old": b""}, has_steps=has_steps)
    job.ranks[1].chmod("out", 0o700)
    with suppress(FileNotFoundError):
        job.ranks[0].write("out/part", b"") if use == "a write" else job.ranks[0].rename("missing", "out")
    job.save()
    job.restart(shares_files=True)
    assert Path(job.ranks[0].cwd, "out").stat().st_mode & 0o777 == 0o700


def test_a_rank_reserves_every_level_of_a_deep_makedirs(job, monkeypatch):
    for limit in "_MOST_CPU_S", "_LONGEST_S":
        monkeypatch.setattr(f"ebbtide.directory.reservations.{limit}", 1000)
    monkeypatch.setattr("ebbtide.base.linux.is_asleep", lambda _: False)
    levels, rounds = ["/".join("abcdefgh"[:depth]) for depth in range(1, 9)], threading.Semaphore(0)
    for calls in job.ranks.values():
        calls.files.pids = lambda: [os.getpid()]
    job.step()
    assert not any(map(job.ranks[0].exists, reversed(levels)))
    monkeypatch.setattr("ebbtide.base.linux.is_asleep", lambda _: rounds.release())
    assert rounds.acquire(timeout=60) and rounds.acquire(timeout=60)  # its reservations have been reviewed since
    with pytest.raises(NotYet):
        job.ranks[1].exists(levels[-1])
    for level in levels:
        job.ranks[0].mkdir(level)
    assert job.ranks[1].exists(levels[-1]) and job.clash() is None


def test_a_program_may_rewrite_a_file_that_its_other_ranks_have_read_long_before(tmp_path):
    job = Job(tmp_path, "private", shipped={"restart": b"1"}, has_steps=False)
    job.ranks[1].read("restart")
    job.save()
    job.ranks[0].write("restart", b"2")
    assert job.clash() is None
    job.ranks[1].read("restart")
    assert job.clash() == "rank 1 needs 'restart', which rank 0 wrote"


@pytest.mark.parametrize("holder", ["O_PATH", "a message", "nothing"])
def test_a_file_that_a_program_holds_in_a_rare_way_is_not_taken_for_closed(tmp_path, holder):
    job = Job(tmp_path, "private", shipped={"restart": b"1"}, has_steps=False)
    job.ranks[1].files.pids = lambda: [os.getpid()]
    held = os.open(Path(job.ranks[1].cwd, "restart"), os.O_PATH if holder == "O_PATH" else os.O_RDONLY)
    sender, receiver = socket.socketpair()
    with sender, receiver:
        socket.send_fds(sender, [b"x"], [held] * (holder == "a message"))
        holder == "O_PATH" or os.close(held)
        job.ranks[1].read("restart")
        holder == "O_PATH" and os.close(held)
    job.ranks[0].write("restart", b"2")
    assert job.clash() == (None if holder == "nothing" else "rank 1 needs 'restart', which rank 0 wrote")


def test_a_rank_needs_a_file_that_another_has_written_through_a_new_link(tmp_path):
    job = Job(tmp_path, "private", shipped={"field": b"old"}, has_steps=False)
    job.ranks[0].link("field", "alias")
    job.ranks[0].overwrite("alias", b"new")
    assert job.ranks[1].read("field") == b"new" or job.clash()


def go_on(job, how):
    if how == "restored":
        job.save()
        job.restart()
    elif how == "moved":
        job.move(0)
    job.step()


@pytest.mark.parametrize("how", ["stepped", "restored", "moved"])
@pytest.mark.parametrize("name", ["input", "mesh"])
@pytest.mark.parametrize("writer", [0, 1])
def test_a_write_by_one_name_of_a_file_is_needed_by_a_later_reader_of_another(job, writer, name, how):
    job.ranks[0].mkdir("draft")
    job.ranks[0].link(name, "draft/alias")
    job.ranks[0].rename("draft", "done")
    go_on(job, how)
    assert job.clash() is None
    job.ranks[writer].overwrite(name if writer else "done/alias", b"new")
    job.ranks[1 - writer].read("done/alias" if writer else name)
    assert name in job.clash()


@pytest.mark.parametrize("size", [1, 5 << 20])
def test_so_is_a_write_to_a_file_that_was_shipped_with_two_names(tmp_path, size):
    (tmp_path / "code").mkdir()
    (tmp_path / "code/field").write_bytes(bytes(size))
    os.link(tmp_path / "code/field", tmp_path / "code/alias")
    job = Job(tmp_path, "private", has_steps=False, shipped_at=MIRRORED_AT)
    job.ranks[1].read("field")
    job.ranks[0].overwrite("alias", b"new")
    assert job.clash() is None
    job.ranks[1].read("field")
    assert "field" in job.clash()


@pytest.mark.parametrize("how", ["stepped", "restored", "moved"])
def test_links_are_no_need_once_they_are_parted_or_while_nobody_writes(job, how):
    for rank, calls in job.ranks.items():
        calls.link("mesh", f"mesh-{rank}")
        calls.write(f"own-{rank}", b"own")
        calls.link(f"own-{rank}", f"latest-{rank}")
    job.ranks[0].link("input", "backup")
    go_on(job, how)
    job.ranks[0].remove("backup")
    job.step()
    job.ranks[0].write("backup", b"another file")
    job.ranks[1].overwrite("input", b"new")
    for rank, calls in job.ranks.items():
        calls.read(f"mesh-{rank}")
        calls.append(f"latest-{rank}", b"more")
    job.step()
    job.ranks[2].remove("mesh")
    assert job.clash() is None


def test_a_program_needs_a_file_that_another_rank_has_written_anew_after_it_though_no_message_has_come(tmp_path):
    job = Job(tmp_path, "private", has_steps=False)
    for calls in job.ranks.values():
        calls.write("turn", b"%d" % calls.files.rank)
    assert job.ranks[0].read("turn") == b"2" or job.clash()


@pytest.mark.parametrize("use", ["exists", "list", "write"])
def test_a_programs_short_lived_file_is_needed_by_a_rank_that_may_meet_it(tmp_path, use):
    owner, other, _ = (job := Job(tmp_path, "private", has_steps=False)).ranks.values()
    owner.write("busy", b"")
    {"exists": lambda: other.exists("busy"), "list": other.list, "write": lambda: other.write("busy", b"kept")}[use]()
    owner.remove("busy")
    assert "busy" in job.clash()


def test_many_links_to_one_file_take_no_more_looks_each_and_a_write_still_counts_for_all(tmp_path, monkeypatch):
    looks, real = [], hard_links._linked_inode
    monkeypatch.setattr(hard_links, "_linked_inode", lambda path: looks.append(path) or real(path))
    job = Job(tmp_path, "private", shipped={"frame": b"old"}, has_steps=False)
    for number in range(200):
        job.ranks[0].link("frame", f"{number}")
    for number in range(200):
        job.ranks[0].overwrite(f"{number}", b"new")
    for number in range(200):
        job.ranks[0].remove(f"{number}")
    for number in range(200, 400):
        job.ranks[0].link("frame", f"{number}")
        job.ranks[0].remove(f"{number}")
    job.ranks[1].read("frame")
    assert len(looks) < 50 * 200 and "frame" in job.clash()


@pytest.mark.parametrize("is_written_first", [False, True])
@pytest.mark.parametrize("how", ["renamed over", "removed"])
def test_a_link_does_not_need_another_file_that_takes_its_first_name(job, how, is_written_first):
    job.ranks[0].link("input", "original")
    job.step()
    if is_written_first:
        job.ranks[1].overwrite("input", b"new")
    if how == "removed":
        job.ranks[1].remove("input")
    job.ranks[1].write("draft", b"new")
    job.ranks[1].rename("draft", "input")
    job.ranks[1].append("input", b"more")
    job.ranks[0].read("original")
    assert bool(job.clash()) == is_written_first


def test_the_tracers_own_notes_are_no_need(tmp_path):
    job = Job(tmp_path, "private", has_steps=False)
    for calls in job.ranks.values():
        calls.symlink("/dev/null/none", f"{MISSED}removed-0123")
    assert job.clash() is None
