"""A job changes its copy and is rolled back, a user meddles, and syncs are killed. No byte of the user's may go.

`python -m tests.programs.test_drawn_syncs FIRST_SEED END_SEED [appends]` runs more seeds.
"""

import os
import random
import re
import shutil
import stat
import subprocess
import sys
import tempfile
import traceback
from contextlib import suppress
from functools import partial
from itertools import count
from pathlib import Path

import pytest

from ebbtide.client.sync.notes import Notes
from ebbtide.snapshot.setup import Withheld
from tests.programs.sync_rig import Rig, walk

NAMES = ["a", "b", "c.ignored", "d", "e", "d/a", "d/b.ignored", "d/e", "d/e/a", "e/a"]
ACTS = ["write", "write", "append", "append", "mkdir", "remove", "move", "move", "link", "hard link", "chmod"]
SYNCS_OWN = {".ebbtide-kept", ".ebbtide-notes"}
USERS_WRITE = rb"user[0-9a-f]{16}"
CHANGES = {"open", "os.rename", "os.link", "os.symlink", "os.remove", "os.mkdir", "os.rmdir", "os.chmod", "os.utime"}


def change(tops, draw, far, mark):
    """Does one thing in each of these folders. Where a name is a placeholder, it acts as the tracer lets it."""
    name, other_name, act = draw.choice(NAMES), draw.choice(NAMES), draw.choice(ACTS)
    data, target, mode = mark + draw.randbytes(8).hex().encode(), draw.choice([far, far / "a"]), draw.choice([0, 0o55])
    first = tops[0] / name
    is_placeholder = first.is_symlink() and Withheld.parse(os.readlink(first))
    if any(one.parent.resolve() != one.parent for one in (first, tops[0] / other_name)):
        return
    for top in tops:
        path, other = top / name, top / other_name
        with suppress(OSError):
            if act == "write" and is_placeholder:
                path.unlink()
                path.write_bytes(data)
            elif act in ("write", "append") and not first.is_symlink():
                with path.open(act[0] + "b") as file:
                    file.write(data)
            elif act == "mkdir":
                path.mkdir(parents=True)
            elif act == "remove":
                shutil.rmtree(path) if path.is_dir() and not path.is_symlink() else path.unlink()
            elif act == "move":
                path.rename(other)
            elif act == "link":
                path.symlink_to(target)
            elif act == "hard link" and not first.is_symlink() and "ignored" not in name + other_name:
                other.hardlink_to(path)
            elif act == "chmod" and not first.is_symlink():
                path.chmod(0o700 | mode)


def shown(top):
    def describe(path):
        if stat.S_ISREG((found := path.lstat()).st_mode):
            return found.st_mode, path.read_bytes()
        return found.st_mode, path.is_symlink() and os.readlink(path)

    return {str(path.relative_to(top)): describe(path) for path in walk(top) if SYNCS_OWN.isdisjoint(path.parts)}


def files_of(top, by_writes):
    """A file to which the job appends keeps each of the user's writes, but no longer those alone."""
    whole = {(path, path.read_bytes()) for path in walk(top) if stat.S_ISREG(path.lstat().st_mode)}
    if not by_writes:
        return whole
    return {
        (path, one)
        for path, data in whole
        if ".ebbtide-notes" not in path.parts
        for one in re.findall(USERS_WRITE, data)
    }


def sync_until_killed(rig, occasion, calls):
    """In a process that dies, with no clean-up, just before one of its calls on a file, or one of its notes."""
    if not (child := os.fork()):
        left = count(calls, -1)
        sys.addaudithook(lambda event, _: event in {"note", *CHANGES} and not next(left) and os._exit(0))
        update = Notes.update
        Notes.update = lambda *given, **fields: (sys.audit("note"), update(*given, **fields))
        try:
            rig.sync(occasion)
        except BaseException:
            traceback.print_exc()
            os._exit(1)
        os._exit(0)
    assert os.waitpid(child, 0)[1] == 0


def one_run(top, seed, appends=False):
    """`plain` is what the folder would be with no Ebbtide, and no user."""
    files = partial(files_of, by_writes=appends)

    def contents(top):
        return {data for _, data in files(top)}

    draw, meddles, is_killed = random.Random(seed), seed % 2, seed % 4 > 1
    case, plain, far = top / "case", top / "plain", top / "far"
    case.mkdir(), far.mkdir(), (far / "a").write_text("a stranger's")
    for _ in range(14):
        change([case], draw, far, b"user")
    subprocess.run(["cp", "-a", case, plain], check=True)
    rig, users, strangers = Rig(case, "*.ignored", appends), contents(case), shown(far)
    named = files(case)  # each name under which the user has ever put some contents
    history = [[]]  # of each checkpoint, the seeds of the job's changes so far
    subprocess.run(["cp", "-a", case, top / "first"], check=True)
    for occasion in ["save"] * 5 + ["stop"]:
        seeds = [draw.random() for _ in range(4)]
        if draw.random() < 0.2:  # as when a job that has failed is resumed
            del history[draw.randint(1, len(history)) :]
            shutil.rmtree(plain), subprocess.run(["cp", "-a", top / "first", plain], check=True), rig.start_again()
            history.append(seeds := history[-1] + seeds)
        else:
            history.append(history[-1] + seeds)
        for one in seeds:
            change([rig.copy, plain], random.Random(one), far, b"job")
        rig.save()
        for _ in range(2 * meddles):
            before = files(case)
            change([case], draw, far, b"user")
            named |= (after := files(case)) - before
            # What the user has deleted is given up, unless it is still under a name that the user gave it, or is kept.
            # As with no Ebbtide, a job may go on to remove a further name that it has made for the same file itself.
            held = {data for path, data in after if (path, data) in named or ".ebbtide-kept" in path.parts}
            given_up = {data for _, data in before - after} - held
            users = users - given_up | {data for _, data in after} - {data for _, data in before}
        for _ in range(2 * is_killed):
            sync_until_killed(rig, occasion, draw.randrange(40))
            assert users <= contents(case), "a user's bytes went with a sync that was killed"
        outcome = rig.sync(occasion)
        assert users <= contents(case), "a user's bytes are gone"
        assert shown(far) == strangers, "a link was followed"
        assert meddles or (outcome.failures, outcome.waiting, shown(case)) == ([], [], shown(plain))
    rig.sync("fetch")
    found, made = (
        shown(case),
        {name: one for name, one in shown(plain).items() if b"job" in (one[1] or b"" if stat.S_ISREG(one[0]) else b"")},
    )
    if appends and meddles:
        for name, (_, data) in made.items():
            assert all(one in found[name][1] for one in re.findall(rb"job[0-9a-f]{16}", data)), "an append is missing"
    else:
        assert {name: found.get(name) for name in made} == made, "a fetch has left out some of the job's work"


@pytest.mark.parametrize("first", range(0, 400, 100))
def test_a_folder_follows_its_job_and_keeps_all_of_the_users(tmp_path, first):
    for seed in range(first, first + 100):
        (top := tmp_path.resolve() / str(seed)).mkdir()
        one_run(top, seed)


@pytest.mark.parametrize("first", range(0, 200, 100))
def test_so_it_does_where_appends_come_back_as_appends(tmp_path, first):
    for seed in range(first, first + 100):
        (top := tmp_path.resolve() / str(seed)).mkdir()
        one_run(top, seed, appends=True)


def test_a_job_may_remove_its_own_link_to_a_file_that_the_user_has_deleted(tmp_path):
    one_run(tmp_path.resolve(), 3211)


if __name__ == "__main__":
    for seed in range(*map(int, sys.argv[1:3])):
        with tempfile.TemporaryDirectory() as folder:
            try:
                one_run(Path(folder).resolve(), seed, appends="appends" in sys.argv)
            except Exception as error:
                print(seed, traceback.extract_tb(error.__traceback__)[-1].line, repr(error))
