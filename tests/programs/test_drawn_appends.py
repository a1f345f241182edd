"""Jobs and a user append to one table. Jobs are rolled back and fetched, and their syncs crash. Each line stays once.

`python -m tests.programs.test_drawn_appends FIRST_SEED END_SEED` runs more seeds.
"""

import os
import random
import sys
import tempfile
import traceback
from collections import Counter
from contextlib import closing
from pathlib import Path

import pytest

from tests.job.test_shipping import write
from tests.programs.runs import Disk, Run


def one_run(top, seed):
    """In half of the runs the lines are drawn from two, so that nothing can be told by its contents."""
    draw, head, crashes, are_alike = random.Random(seed), "head\n" * (seed % 2), seed % 4 > 1, seed % 8 > 3
    write(case := top / "user/case", {"table": head} if head else {"mesh": ""})
    users, saved = head.splitlines(True), {}  # for each job, its lines at each of its saves

    def lines_here():
        return Counter((case / "table").read_text().splitlines(True) if (case / "table").exists() else [])

    def bring(run, occasion):
        for _ in range(draw.randrange(3) if crashes else 0):
            with disk.watching(crash_after=draw.randrange(12)):
                run.bring(occasion)
            if draw.random() < 0.5:
                disk.cut_power(survives=lambda _: draw.random() < 0.5)
            if draw.random() < 0.3:  # another job's sync is the first to meet what is left
                run = draw.choice(list(saved))
        with disk.watching():
            outcome = run.bring(occasion)
        assert not outcome.failures
        if crashes:
            disk.cut_power(survives=lambda _: draw.random() < 0.5)
        assert Counter(users + (saved[run][-1] if occasion != "save" else [])) <= lines_here()

    with closing(Disk(top / "user")) as disk:
        disk.flush_all()
        for step in range(24):
            if len(saved) < 2 or (len(saved) < 4 and draw.random() < 0.1):
                with disk.watching():
                    run = Run(case)
                saved[run] = [[]]
            run, act = draw.choice(list(saved)), draw.random()
            line = draw.choice(["x\n", "yy\n"]) if are_alike else f"line {step}\n"
            if act < 0.15:
                line = f"user {step}\n" if crashes else line  # or it could pass for what a killed sync was writing
                with disk.watching(), open(case / "table", "a", buffering=1) as table:
                    table.write(line), os.fsync(table.fileno())
                users.append(line)
                continue
            if act < 0.35 and len(saved[run]) > 1 and (len(run.job.kept) > 1 or len(saved[run]) == 2):
                run.go_back(), saved[run].pop()
            if act > 0.25:
                run.add(line), saved[run].append([*saved[run][-1], line])
            if draw.random() < 0.8:
                bring(run, draw.choice(["save", "stop", "fetch"]))
        crashes = False
        for run in [*saved] * 2:
            bring(run, "fetch")
    assert lines_here() == Counter(users + [line for lines in saved.values() for line in lines[-1]])


@pytest.mark.parametrize("first", range(0, 96, 24))
def test_appends_rollbacks_and_fetches_of_several_jobs_leave_each_line_once(tmp_path, first):
    for seed in range(first, first + 24):
        one_run(tmp_path.resolve() / str(seed), seed)


if __name__ == "__main__":
    for seed in range(*map(int, sys.argv[1:])):
        with tempfile.TemporaryDirectory() as folder:
            os.environ["XDG_STATE_HOME"] = folder
            try:
                one_run(Path(folder).resolve(), seed)
            except Exception as error:
                print(seed, traceback.extract_tb(error.__traceback__)[-1].line, repr(error))
