"""Ranks and workers that are killed in the middle of a capture, a move or a restore, on a real cluster."""

import contextlib
import itertools
import os
import random
import signal
import time
from pathlib import Path

from ebbtide.base import linux
from tests.conftest import eventually
from tests.launcher.rig import Outcome, steps_of, under_mpiexec

HABITS, RANKS = "large,async_io,both_streams", 2
MOMENTS = "hold", "took", "restoring"  # the history's notes of a capture, an arrival and a restore
VICTIMS = "rank", "worker"


def noted(history, moment):
    return sum(path.read_bytes().count(b'"e":"%s"' % moment.encode()) for path in history.glob("[wc]o[ro]*"))


def kill_one(workers, victim, draw):
    """A rank is any process below a worker, since one that is being restored does not look like the program yet."""
    deadline = time.monotonic() + 40
    while not (busy := [family for pid in workers() if len(family := list(linux.with_descendants(pid))) > 2]):
        assert time.monotonic() < deadline
    time.sleep(draw.uniform(0, 0.02))
    family = draw.choice(busy)
    with contextlib.suppress(ProcessLookupError):
        os.kill(family[0] if victim == "worker" else family[-1], signal.SIGKILL)


def survive(cluster, history: Path, seams: Path, stop: Path, blows, seed=0):
    """Returns how many rollbacks there were, after checking the program's output and files."""
    draw, sizes = random.Random(seed), itertools.cycle([1, RANKS])
    with cluster.client() as client:
        job = client.run(["./seams", HABITS], RANKS, directory=str(seams), policy="fixed").id

        def workers():
            return [seat.pid for seat in client.seats(job) if seat.role == "worker" and seat.pid]

        def await_progress():
            before = client.job(job).saved or 0
            eventually(lambda: (now := client.job(job)).state == "running" and (now.saved or 0) > before, 120)

        for moment, victim in blows:
            await_progress()
            before = noted(history, moment)
            if moment == "restoring":
                kill_one(workers, "worker", draw)
            else:
                client.scale(job, next(size for size in sizes if size != len(workers())))
            deadline = time.monotonic() + 120
            while noted(history, moment) == before:
                assert time.monotonic() < deadline
                time.sleep(0.002)
            kill_one(workers, victim, draw)
        await_progress()
        stop.touch()
        ended = client.wait(job)
        assert ended.state == "completed", ended
        printed = {}
        for line in client.logs(job):
            if line.rank is not None:
                printed[line.rank, line.stream] = printed.get((line.rank, line.stream), b"") + line.data
        client.save_files(job, fetched := stop.with_name("fetched"))
    outcome = Outcome(0, None, printed, {path.name: path.read_bytes() for path in fetched.iterdir()})
    assert outcome == under_mpiexec(["./seams", HABITS, steps_of(outcome)], RANKS, seams)
    return ended.rollbacks


def test_a_kill_in_a_capture_a_move_or_a_restore_costs_only_a_rollback(start_cluster, seams, stop, tmp_path):
    cluster = start_cluster(history=str(tmp_path / "history"), tuning={"save_every_s": 0.1})
    blows = [("hold", "rank"), ("took", "worker"), ("restoring", "rank")]
    assert survive(cluster, tmp_path / "history", seams, stop, blows) >= 1
