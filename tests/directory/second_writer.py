"""A job changes one file outside its directory, perhaps beside a second writer, and is killed within a call.

Every byte of the second writer's must survive, and the file must be as it was saved, or be named as stale.
With no second writer and no lost journal, a job that only appends or only overwrites must go on.

python -m tests.directory.second_writer FIRST_SEED END_SEED
"""

import os
import random
import sys
import tempfile
from collections import Counter
from pathlib import Path

from ebbtide.base.folders import remove_tree
from ebbtide.directory.pages import PAGE_BYTES
from ebbtide.snapshot.file_events import Write
from tests.directory.rig import Job

FOREIGN = b"<a second writer's row>"
SIZES = 1, 90, PAGE_BYTES, 3 * PAGE_BYTES + 5, 1_100_000


def write(calls, path, data, at, meanwhile=lambda: None, cut=None):
    """With no `at`, it appends. With `cut`, the rank is killed once it has filled that many pages."""
    start = path.stat().st_size if at is None else at
    after = calls.files.before(Write(str(path), str(path), start, start + len(data), at is None, data=lambda: [data]))
    with path.open("r+b") as file:
        file.seek(start)
        file.write(data if cut is None else data[: max(cut * PAGE_BYTES - start % PAGE_BYTES, 0)])
    meanwhile()
    if cut is None:
        after(len(data))


def run(top, seed):
    job, rng, path = Job(top), random.Random(seed), top / "table"
    habit, ranks = rng.choice(["appends", "overwrites", "does anything"]), rng.choice([[0], [0, 1, 2]])
    when = rng.choice(["never", "never", "between calls", "within a call", "after the kill"])
    if when == "within a call" and (habit == "does anything" or (habit == "overwrites" and ranks[1:])):
        when = "between calls"  # `overlap` draws those

    def intrude():
        with path.open("r+b") as file:
            file.seek(rng.randrange(path.stat().st_size) if habit == "overwrites" else path.stat().st_size)
            file.write(FOREIGN)

    def change(**how):
        calls, data = job.ranks[rng.choice(ranks)], rng.randbytes(rng.choice(SIZES))
        at = None if habit == "appends" or (habit == "does anything" and rng.random() < 0.5) else rng.choice(SIZES) - 1
        if habit == "does anything" and not how and rng.random() < 0.5:
            rng.choice([lambda: calls.write(path, data), lambda: calls.truncate(path, len(data))])()
        else:
            write(calls, path, data, at, **how)

    path.write_bytes(rng.randbytes(rng.choice(SIZES)))
    change()
    job.save()
    saved, count = path.read_bytes(), rng.randrange(1, 5)
    for number in rng.sample(range(count), count):
        change(**{"meanwhile": intrude} if when == "within a call" and not number else {})
        if when == "between calls" and not number:
            intrude()
    change(cut=rng.choice([0, 1, 2, 1000]))
    if when == "after the kill":
        intrude()
    if is_lost := rng.random() < 0.15:
        remove_tree(top / "shared/job")
    had_foreign = FOREIGN in path.read_bytes()
    job.restart()
    job.close()
    case, stale = f"seed {seed}: {habit}, {when}", [worker.stale_files() for worker in job.workers]
    assert (FOREIGN in path.read_bytes()) == had_foreign, case
    assert path.read_bytes() == saved or all(stale), case
    assert is_lost or when != "never" or habit == "does anything" or not any(stale), case
    return "stale" if any(stale) else "undone"


def overlap(top, seed):
    """Ranks' calls overlap each other, and one may overlap the second writer's. Their values recur."""
    job, rng, path = Job(top), random.Random(seed), top / "table"
    habit, has_company = rng.choice(["appends", "fills rows", "takes turns"]), rng.random() < 0.5
    path.write_bytes(saved := rng.randbytes(rng.choice(SIZES[:4])))

    def call(rank):
        data, size = rng.choice([b"a", b"b", b"\0c"]) * rng.choice([1, 40, 700]), path.stat().st_size
        at = {"appends": None, "fills rows": rank * 1500}.get(habit, rng.choice([None, rng.randrange(size + 9)]))
        start = size if at is None else at
        is_spliced = habit == "takes turns" and at is not None and not has_company and rng.random() < 0.2
        known = None if is_spliced else lambda: [data]
        after = job.ranks[rank].files.before(
            Write(str(path), str(path), start, start + len(data), at is None, data=known)
        )
        yield
        with path.open("ab" if at is None else "r+b") as file:
            os.pwrite(file.fileno(), data, start)
        yield
        after(len(data))

    for rank in job.ranks:
        job.move(rank)  # to a worker of its own
    if habit == "fills rows":
        write(job.ranks[0], path, b"-" * 5000, 0)
    rounds = rng.randrange(1, 8)
    intrudes_in = rng.randrange(rounds) if has_company else None
    for number in range(rounds):
        if rng.random() < 0.2:
            job.ranks[0].rename(path, path := top / f"table.{number}")
        calls = [call(rank) for rank in rng.sample(range(3), 1 if habit == "takes turns" else 3)]
        turns = rng.sample(calls * 3, 3 * len(calls))
        is_killed = number == rounds - 1 and habit != "takes turns"
        for index, one in enumerate(turns[: rng.randrange(2, 10)] if is_killed else turns):
            next(one, None)
            if number == intrudes_in and index == 1:
                with path.open("r+b") as file:
                    os.pwrite(file.fileno(), FOREIGN, rng.choice([size := path.stat().st_size, rng.randrange(size)]))
    had_foreign = FOREIGN in path.read_bytes()
    job.restart()
    job.close()
    case, stale = f"seed {seed}: {habit}", job.workers[0].stale_files()
    assert not had_foreign or any(FOREIGN in one.read_bytes() for one in top.glob("table*")), case
    assert has_company or (not stale and (top / "table").read_bytes() == saved), case
    return "stale" if stale else "undone"


if __name__ == "__main__":
    outcomes = Counter()
    for number in range(int(sys.argv[1]), int(sys.argv[2])):
        with tempfile.TemporaryDirectory() as folder:
            for draw in run, overlap:
                outcomes[draw(Path(folder, draw.__name__).resolve(), number)] += 1
    print(dict(outcomes))
