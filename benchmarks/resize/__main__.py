"""Measures resizes, iterations and checkpoints, beside MPI on the same stencil, and checks every answer.

Steps sleep, except in `busy-checkpoints`. All the rows together need the dev extras and about 70 GiB of memory.
With --slow-network each machine is a network namespace behind a rate-limited link. That needs `unshare`, `ip` and `tc`,
and touches none of the host's own interfaces.
"""

import argparse
import contextlib
import itertools
import json
import math
import os
from collections.abc import Callable, Iterator
from dataclasses import asdict
from functools import partial
from statistics import median

import numpy as np
import uvloop

from benchmarks.common import ROOT, add_parts, make_parser, show, warm_cluster
from benchmarks.network import namespaces
from benchmarks.peers.stencil import T
from benchmarks.resize import idle, peers
from benchmarks.resize.drive import JOBS, Outcome, Trial, checked_run, drive, replayed, stencil
from benchmarks.resize.saves import describe_saves, show_saves
from ebbtide.client import Client
from ebbtide.lab.workload.format import Job, load

SLOTS = 16


def heavy_job(index: int, sizes: tuple[int, int], iterations: int) -> Trial:
    workload = load(ROOT / "workloads" / "heavy.json")
    return replayed(workload.jobs[index], workload.seed, sizes, iterations)


class Table:
    """Has a method for each kind of row, which runs it and prints its figures."""

    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options

    def resize(self, size: str, blocks: int, small: int, big: int) -> None:
        self._pauses(stencil(size, blocks, (small, big), self.options.iterations))
        kinds = {"prespawn": ("MPI, ranks started", {})}
        if self.options.restart:
            kinds["restart"] = "MPI restart", {}
        if self.options.torchrun:
            kinds["torch"] = "torchrun, tuned", peers.TORCH
        for kind, (name, settings) in kinds.items():
            logs = self._peer(kind, size, small, big, settings)
            show(f"{name} {small}->{big}", peers.pauses_s(logs, growing=True))
            show(f"{name} {big}->{small}", peers.pauses_s(logs, growing=False))

    def heavy(self, index: int, sizes: tuple[int, int]) -> None:
        self._pauses(heavy_job(index, sizes, self.options.iterations))

    def overhead(self) -> None:
        self._steady(stencil("8M", 960, (120, 120), self.options.iterations // 4))
        show("MPI over TCP", peers.overheads_s(self._peer("sleep", "8M", 120, 120, peers.TCP)))

    def solver(self, sweeps: int) -> None:
        outcome = self._steady(stencil("8M", 256, (32, 32), self.options.iterations // 4, sweeps, 50))
        settings = {**peers.TCP, "SWEEPS": str(sweeps), "REDUCTIONS": "50"}
        if theirs := peers.overheads_s(self._peer("solver", "8M", 32, 32, settings)):
            ratio = median(one.wall_s for one in outcome.iterations) / (T + median(theirs))
            show("MPI over TCP", theirs, f"; Ebbtide takes {ratio:.3f}x its time")

    def checkpoints(self) -> None:
        outcome = self._steady(stencil("2G", 64, (8, 8), self.options.iterations))
        run = outcome.iterations
        usual_s = median(one.overhead_s for one in run)
        share = sum(one.overhead_s - usual_s for one in run) / sum(one.wall_s for one in run)
        print(f"  {outcome.checkpoints} saved; all above the median: {share:.2%} of the time")

    def saves(self, make_trial: Callable[[int], Trial]) -> None:
        show_saves(self._run(make_trial(self.options.iterations)))

    def busy_checkpoints(self) -> None:
        """The whole cluster is kept to 8 cores and then to 16, and iterations are filled with arithmetic."""
        usable, trial = sorted(os.sched_getaffinity(0)), stencil("2G", 64, (8, 8), self.options.iterations)
        trial.entry = "Busy"
        for cores in (cores for cores in (8, 16) if cores <= len(usable)):
            os.sched_setaffinity(0, usable[:cores])
            with warm_cluster(1, 8, history=True) as cluster, cluster.client() as client:
                drive(client, trial, 0)
                (path,) = cluster.history.glob("coordinator-*.jsonl")
                print(f"  on {cores} cores: {describe_saves(list(map(json.loads, path.read_text().splitlines())))}")
        os.sched_setaffinity(0, usable)

    def wide(self) -> None:
        """On whole cores the job fills its machines. Left to `adaptive`, it shares cores on four times as many."""
        iterations = self.options.iterations * 3 // 10
        for workers, policy in itertools.product((120, 240), ("balanced", "adaptive")):
            sizes = {"workers": workers, "min_workers": workers, "max_workers": workers}
            costs = {"block_bytes": 4096, "work_s": [(0, 0.6 * workers)], "serial_s": 0.4}
            spec = Job("wide", "stencil", 0, iterations=iterations, blocks=4 * workers, **sizes, **costs)
            trial = replayed(spec, 1, (workers, workers), iterations)
            machines = math.ceil(workers * (4 if policy == "adaptive" else 1) / SLOTS)
            with warm_cluster(machines, SLOTS) as cluster, cluster.client() as client:
                job = client.submit(f"{JOBS}:{trial.entry}", trial.params, policy=policy, stretch=2.0, **sizes).id
                while not (status := client.job(job, 1.0)).has_stopped and status.iteration < iterations * 3 // 4:
                    pass
                run = checked_run(client, job, trial)
            steady = [one for one in run[iterations // 2 :] if not one.moved]
            cores = "whole cores" if status.claim is None else f"a need of {status.claim:.0f} shared cores"
            what = f"{workers} workers on {len(status.machines)} machines, {cores}"
            cpu_ms = median(one.cpu_s for one in steady) * 1e3
            show(what, [one.overhead_s for one in steady], f"; a rank's CPU {cpu_ms:.1f}")

    def _steady(self, trial: Trial) -> Outcome:
        outcome = self._run(trial)
        run = outcome.iterations[1:]
        overheads = [one.overhead_s for one in run]
        share, cpu_ms = median(overheads) / median(one.wall_s for one in run), median(one.cpu_s for one in run) * 1e3
        show("Ebbtide's overhead", overheads, f"; {share:.1%} of an iteration; a rank's CPU {cpu_ms:.1f}")
        return outcome

    def _pauses(self, trial: Trial) -> None:
        outcome = self._run(trial)
        for sizes in (trial.sizes, trial.sizes[::-1]):
            if pauses := [pause for pause in outcome.pauses if pause.sizes == sizes]:
                name = f"Ebbtide {sizes[0]}->{sizes[1]}"
                course = f"{median(one.boundaries for one in pauses):g} boundaries"
                course += f", {median(one.took_s for one in pauses):.1f} s"
                show(f"{name}, longest", [pause.longest_s for pause in pauses], f"; {course}")
                iteration_s = median(pause.iteration_s for pause in pauses)
                show(f"{name}, total", [pause.total_s for pause in pauses], f"; iterations of {iteration_s:.2f} s")
                if any(pause.copied for pause in pauses):
                    show(f"{name}, total, with no checkpoint's copy", [one.total_s for one in pauses if not one.copied])
                stages_ms = np.median([pause.stages_s for pause in pauses], axis=0) * 1e3
                print("    medians before, in and after the moves:", ", ".join(f"{ms:.1f}" for ms in stages_ms))
        steady = [(at + 1 in outcome.saved_at, one) for at, one in enumerate(outcome.iterations) if not one.moved]
        for size in trial.sizes:
            for copying, what in ((False, "no move or copy"), (True, "a copy")):
                overheads = [one.overhead_s for copied, one in steady if one.workers == size and copied == copying]
                show(f"Ebbtide's overhead at {size}, with {what}", overheads)

    def _run(self, trial: Trial) -> Outcome:
        with self._client(trial) as client:
            outcome = drive(client, trial, self.options.quiet)
        if self.options.out:
            with open(self.options.out, "a") as file:
                print(json.dumps({"sizes": trial.sizes, **asdict(outcome)}), file=file)
        return outcome

    @contextlib.contextmanager
    def _client(self, trial: Trial) -> Iterator[Client]:
        options = self.options
        if options.cluster:
            with Client.connect(options.cluster) as client:
                yield client
            return
        if options.slow_network:
            links = namespaces.Links(options.mbit, options.queue_ms, options.congestion, options.mtu)
            starting = namespaces.cluster(math.ceil(max(trial.sizes) / namespaces.SLOTS), links)
        else:
            starting = warm_cluster(math.ceil(max(trial.sizes) / SLOTS), SLOTS)
        with starting as cluster, cluster.client() as client:
            yield client

    def _peer(self, kind: str, size: str, small: int, big: int, settings: dict[str, str]) -> list[peers.Log]:
        runs = 0 if self.options.cluster or self.options.slow_network else self.options.peer_runs
        return peers.run(kind, size, small, big, runs, settings) if runs else []


ROWS: dict[str, tuple[str, Callable[[Table], None]]] = {
    "small": ("96 <-> 120 workers, 8 MiB", partial(Table.resize, size="8M", blocks=960, small=96, big=120)),
    "few": ("96 <-> 120 workers, 120 blocks", partial(Table.resize, size="8M", blocks=120, small=96, big=120)),
    "narrow": ("16 <-> 20 workers, 80 blocks", partial(Table.resize, size="8M", blocks=80, small=16, big=20)),
    "large": ("8 <-> 16 workers, 1 GiB", partial(Table.resize, size="1G", blocks=128, small=8, big=16)),
    "heavy-0": ("heavy.json's first job, 16 <-> 24 workers, 4 GiB", partial(Table.heavy, index=0, sizes=(16, 24))),
    "heavy-1": ("heavy.json's second job, 32 <-> 48 workers, 8 GiB", partial(Table.heavy, index=1, sizes=(32, 48))),
    "overhead": ("120 workers, 8 blocks each", Table.overhead),
    "reductions": ("32 workers, 50 reductions and 1 exchange an iteration", partial(Table.solver, sweeps=1)),
    "krylov": ("32 workers, 50 reductions and 25 exchanges an iteration", partial(Table.solver, sweeps=25)),
    "checkpoints": ("8 workers, 256 MiB each", Table.checkpoints),
    "busy-checkpoints": ("8 workers, 256 MiB each, computing for real", Table.busy_checkpoints),
    "large-saves": ("16 workers, 1 GiB", lambda table: table.saves(partial(stencil, "1G", 128, (16, 16)))),
    "heavy-saves": ("16 workers, 4 GiB", lambda table: table.saves(partial(heavy_job, 0, (16, 16)))),
    "solver-saves": (
        "16 workers, 1 GiB, 50 reductions an iteration",
        lambda table: table.saves(partial(stencil, "1G", 128, (16, 16), reductions=50)),
    ),
    "wide": ("120 and 240 workers, on whole and on shared cores", Table.wide),
    "idle": ("idle workers", lambda _: uvloop.run(idle.measure())),
}
OWN_CLUSTER = {"busy-checkpoints", "wide", "idle"}


def main() -> None:
    parser = make_parser("resize", __doc__)
    add_parts(parser, ROWS, "ROW")
    parser.add_argument("--iterations", type=int, default=200, help="of a job; fewer in rows where nothing changes")
    parser.add_argument("--quiet", type=int, default=20, help="iterations between one resize and the next request")
    parser.add_argument("--peer-runs", type=int, default=3, help="0 leaves the peers out")
    parser.add_argument("--restart", action="store_true", help="also resize MPI by restarting it")
    parser.add_argument("--torchrun", action="store_true", help="also torchrun, which needs torch")
    parser.add_argument("--out", help="append every iteration and pause to this file, as JSON lines")
    place = parser.add_mutually_exclusive_group()
    place.add_argument("--cluster", help="the directory or client.json of a cluster that is up; no peers run")
    place.add_argument("--slow-network", action="store_true", help="machines of 8 cores on slow links; no peers run")
    links = parser.add_argument_group("with --slow-network")
    links.add_argument("--mbit", type=float, default=1000, help="of each machine's link, each way")
    links.add_argument("--queue-ms", type=float, default=50, help="that a link holds before it drops packets")
    links.add_argument("--congestion", default="cubic", help="TCP's congestion control")
    links.add_argument("--mtu", type=int, default=9000)
    options = parser.parse_args()
    if options.quiet < 3 or options.iterations < 16:
        parser.error("it takes --quiet 3 and --iterations 16 at the least")
    if (options.cluster or options.slow_network) and (local := OWN_CLUSTER.intersection(options.parts)):
        parser.error(f"name the rows to run: {min(local)} goes with neither --cluster nor --slow-network")
    if options.slow_network:
        namespaces.isolate()
    print("ms, as median / p99 / worst")
    for name in options.parts:
        title, measure = ROWS[name]
        print(f"{name}: {title}", flush=True)
        measure(Table(options))


if __name__ == "__main__":
    main()
