"""Random file operations, with checkpoints, moves, rollbacks, zombies and crashes, against an undisturbed run.

python -m tests.directory.random_runs FIRST_SEED END_SEED [shared] [private]
"""

import os
import random
import shutil
import sys
import tempfile
from collections import Counter
from contextlib import suppress
from functools import partial
from pathlib import Path

from ebbtide.base.folders import remove_tree
from ebbtide.directory.errors import DirectoryError
from ebbtide.directory.shipped import SHIPPED_AT
from ebbtide.store.trees import PIECE_BYTES
from tests.directory.rig import Calls, Job, contents

RANKS, STEPS = 3, 30
SHIPPED = {"a": b"shipped" * 200_000, "d/b": b"input", "big": b"large" * 900_000}
NAMES = ["a", "b", "c", "big", "d", "e", "d/a", "d/b", "d/e", "e/a", "e/b", "d/e/a", "../up"]
_FILE_CALLS = frozenset({"open", "os.link", "os.rename", "os.mkdir", "os.remove", "os.rmdir", "os.chmod"})
_calls_left = []


class Crash(BaseException):
    pass


def _crash_when_due(event, _):
    """Once it is due, every call fails, so that no clean-up runs which a killed process would miss."""
    if _calls_left and event in _FILE_CALLS:
        _calls_left[0] -= 1
        if _calls_left[0] < 0:
            raise Crash


sys.addaudithook(_crash_when_due)


def operate(calls, rng):
    """Returns what the rank would learn from one random operation."""
    name, other = rng.choice(NAMES), rng.choice(NAMES)
    size, at = (rng.choice([1, 100, 5000, PIECE_BYTES, PIECE_BYTES + 7]) for _ in range(2))
    data = (rng.randbytes(101) * (size // 101 + 1))[:size]
    operations = [
        *[(calls.write, name, data), (calls.append, name, data), (calls.overwrite, name, data, at - 1)] * 3,
        *[(calls.rename, name, other), (calls.remove, name), (calls.mkdir, rng.choice(["d", "e", "d/e"]))] * 2,
        (calls.truncate, name, at - 1),
        (calls.write_after_removing, name, data),
        (calls.rmdir, name),
        (calls.link, name, other),
        (calls.symlink, rng.choice("abde"), name),
        (calls.chmod, name, rng.choice([0o700, 0o755])),
        (calls.read, name),
    ]
    operation, *arguments = rng.choice(operations)
    try:
        return hash(operation(*arguments))
    except OSError as error:
        return error.errno


def run_step(seed, step, ranks):
    rng = random.Random(f"{seed} {step}")
    return [operate(ranks[rng.randrange(RANKS)], rng) for _ in range(12)]


def trees_of(ranks):
    folders = sorted({calls.cwd: rank for rank, calls in ranks.items()}.items(), key=lambda pair: pair[1])
    return [contents(cwd.removesuffix(str(SHIPPED_AT))) for cwd, _ in folders]


def undisturbed(top, seed, mode):
    ranks = {}
    for rank in range(RANKS):
        cwd = top / "plain" / str(rank if mode == "private" else 0) / SHIPPED_AT
        shutil.copytree(top / "code", cwd, dirs_exist_ok=True)
        ranks[rank] = Calls(cwd)
    return [(trees_of(ranks), run_step(seed, step, ranks)) for step in range(STEPS + 1)]


def roll_back(job, rng, how, done):
    old, late, held = list(job.ranks.values()), [], []
    for name in NAMES if how == "zombies" else ():
        with suppress(OSError):
            held.append(old[0].open(name, os.O_WRONLY))
    for calls in old * 3 if how == "zombies" else ():
        calls.late = late
        operate(calls, rng)
        calls.late = None
    if how == "lost directory":
        remove_tree(job.top / "shared/job")
    if how == "power cut":  # which empties some files that were not yet on the disk
        for path in sorted((job.top / "shared").rglob("*")):
            if path.is_file() and not path.is_symlink() and rng.random() < 0.3:
                before = path.stat()
                path.write_bytes(bytes(rng.choice([0, before.st_size])))
                os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))
    for _ in range(2 if how == "crashes" else 0):
        _calls_left.append(rng.randrange(150))
        try:
            job.restart(zombies=True)
        except Crash:
            done["cut short"] += 1
        finally:
            _calls_left.clear()
    job.restart(back=2 if how == "back two" and job.kept[1:] else 1, zombies=how == "zombies")
    for call in late:
        with suppress(OSError):
            call()
            done["late calls"] += 1
    for descriptor in held:
        with suppress(DirectoryError):
            old[0].change(descriptor, 0, 6, partial(os.write, descriptor, b"zombie"))
    for calls in old * 5 if how == "zombies" else ():
        with suppress(DirectoryError):
            operate(calls, rng)


def run(top, seed, mode):
    job, rng, done = Job(top, mode, RANKS, SHIPPED), random.Random(seed), Counter()
    expected, step, saved_steps, finish = undisturbed(top, seed, mode), 0, {}, None
    while step < STEPS:
        trees, outcomes = expected[step]
        assert trees_of(job.ranks) == trees, f"seed {seed}, before step {step}"
        assert run_step(seed, step, job.ranks) == outcomes, f"seed {seed}, in step {step}"
        step += 1
        if finish and rng.random() < 0.7:  # a checkpoint is stored after the ranks have run on
            finish = finish()
        if not finish and rng.random() < 0.5:
            finish = job.mark()
            saved_steps[job.iteration] = step
        if rng.random() < 0.25:
            job.move(rng.randrange(RANKS))
            done["moves"] += 1
        if rng.random() < 0.15:
            how = rng.choice(["plain", "back two", "zombies", "zombies", "lost directory", "power cut", "crashes"])
            roll_back(job, rng, how, done)
            step, finish = saved_steps[job.iteration] if job.kept else 0, None
            done[how] += 1
    finish and finish()
    job.save()
    roll_back(job, rng, "lost directory", done)
    assert trees_of(job.ranks) == expected[STEPS][0], f"seed {seed}, from the store"
    assert {name: (top / "code" / name).read_bytes() for name in SHIPPED} == SHIPPED
    return done


if __name__ == "__main__":
    total = Counter()
    for number in range(int(sys.argv[1]), int(sys.argv[2])):
        for each in sys.argv[3:] or ("shared", "private"):
            with tempfile.TemporaryDirectory() as folder:
                place = Path(folder).resolve()
                total += run(place, number, each)
    print(dict(total))
