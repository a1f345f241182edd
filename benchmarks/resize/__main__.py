"""Measures Ebbtide and its peers on the same stencil, and checks every answer: `python -m benchmarks.resize`."""

import argparse
import contextlib
import json
import subprocess
import sys
import tempfile
from collections.abc import Callable, Iterator, Sequence
from dataclasses import asdict
from functools import partial
from pathlib import Path
from statistics import median

import numpy as np

from benchmarks.peers.stencil import SHAPES, T, initial, span
from benchmarks.resize import mpi
from benchmarks.resize.drive import Outcome, Trial, drive, replayed, stencil
from ebbtide.client import Client
from ebbtide.cluster import CloudConfig, ClusterConfig, up
from ebbtide.cluster.config import PoolConfig
from ebbtide.workload.format import load

ROOT = Path(__file__).parent.parent.parent
SLOTS = 16


def show(what: str, seconds: Sequence[float], remark: str = "") -> None:
    if len(seconds):
        figures = " / ".join(f"{figure * 1e3:.1f}" for figure in np.percentile(seconds, [50, 99, 100]))
        print(f"  {what}: {figures} (n={len(seconds)}){remark}", flush=True)


class Table:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options

    def resize(self, size: str, blocks: int, small: int, big: int) -> None:
        self._pauses(stencil(size, blocks, (small, big), self.options.iterations))
        peers = {"prespawn": ("MPI, ranks started", {})}
        if self.options.restart:
            peers["restart"] = "MPI restart", {}
        if self.options.torchrun:
            peers["torch"] = "torchrun, tuned", mpi.TORCH
        for kind, (name, settings) in peers.items():
            logs = self._peer(kind, size, small, big, settings)
            show(f"{name} {small}->{big}", mpi.pauses_s(logs, growing=True))
            show(f"{name} {big}->{small}", mpi.pauses_s(logs, growing=False))

    def heavy(self, index: int) -> None:
        workload = load(ROOT / "workloads" / "heavy.json")
        job = workload.jobs[index]
        self._pauses(replayed(job, workload.seed, (job.workers, job.workers * 3 // 2), self.options.iterations))

    def overhead(self) -> None:
        self._steady(stencil("8M", 960, (120, 120), self.options.iterations // 4))
        show("MPI over TCP", mpi.overheads_s(self._peer("sleep", "8M", 120, 120, mpi.TCP)))

    def solver(self, sweeps: int) -> None:
        outcome = self._steady(stencil("8M", 256, (32, 32), self.options.iterations // 4, sweeps, 50))
        settings = {**mpi.TCP, "SWEEPS": str(sweeps), "REDUCTIONS": "50"}
        if theirs := mpi.overheads_s(self._peer("solver", "8M", 32, 32, settings)):
            ratio = median(one.wall_s for one in outcome.iterations) / (T + median(theirs))
            show("MPI over TCP", theirs, f"; Ebbtide takes {ratio:.3f}x its time")

    def checkpoints(self) -> None:
        outcome = self._steady(stencil("2G", 256, (8, 8), self.options.iterations))
        run, (rows, cols) = outcome.iterations, SHAPES["2G"]
        usual_s = median(one.overhead_s for one in run)
        share = sum(one.overhead_s - usual_s for one in run) / sum(one.wall_s for one in run)
        assert outcome.peak_bytes
        peak = outcome.peak_bytes / (32 * initial(*span(rows, 256, 0), cols).nbytes)
        print(f"  {outcome.checkpoints} saved; all above the median: {share:.2%} of the time; peak memory {peak:.2f}x")

    def idle(self) -> None:
        subprocess.run([sys.executable, "-m", "benchmarks.agent"], cwd=ROOT, check=True)

    def _steady(self, trial: Trial) -> Outcome:
        outcome = self._run(trial)
        run = outcome.iterations[1:]
        overheads = [one.overhead_s for one in run]
        share, cpu_ms = median(overheads) / median(one.wall_s for one in run), median(one.cpu_s for one in run) * 1e3
        show("Ebbtide's overhead", overheads, f"; {share:.1%} of an iteration; a worker's CPU {cpu_ms:.1f}")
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
        if self.options.cluster:
            with Client.connect(self.options.cluster) as client:
                yield client
            return
        # Spare machines, since a simulated boot would take this host's cores from the job, and a real one would not.
        machines = -(-max(trial.sizes) // SLOTS)
        cloud = CloudConfig(slots_per_machine=SLOTS, boot_s=(0, 0))
        pool = PoolConfig(max_machines=machines, spare_machines=machines)
        with (
            tempfile.TemporaryDirectory() as folder,
            up(ClusterConfig(directory=folder + "/cluster", cloud=cloud, pool=pool)) as cluster,
            cluster.client() as client,
        ):
            yield client

    def _peer(self, kind: str, size: str, small: int, big: int, settings: dict[str, str]) -> list[mpi.Log]:
        runs = 0 if self.options.cluster else self.options.peer_runs
        return mpi.run(kind, size, small, big, runs, settings) if runs else []


ROWS: dict[str, tuple[str, Callable[[Table], None]]] = {
    "small": ("96 <-> 120 workers, 8 MiB", partial(Table.resize, size="8M", blocks=960, small=96, big=120)),
    "large": ("8 <-> 16 workers, 1 GiB", partial(Table.resize, size="1G", blocks=128, small=8, big=16)),
    "heavy-0": ("heavy.json's first job, 16 <-> 24 workers, 4 GiB", partial(Table.heavy, index=0)),
    "heavy-1": ("heavy.json's second job, 32 <-> 48 workers, 8 GiB", partial(Table.heavy, index=1)),
    "overhead": ("120 workers, 8 blocks each", Table.overhead),
    "reductions": ("32 workers, 50 reductions and 1 exchange an iteration", partial(Table.solver, sweeps=1)),
    "krylov": ("32 workers, 50 reductions and 25 exchanges an iteration", partial(Table.solver, sweeps=25)),
    "checkpoints": ("8 workers, 256 MiB each", Table.checkpoints),
    "idle": ("idle workers", Table.idle),
}


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.resize", description=__doc__)
    parser.add_argument("rows", nargs="*", metavar="ROW", help=f"any of {', '.join(ROWS)}; by default all")
    parser.add_argument("--iterations", type=int, default=200, help="of a job; a quarter of it where nothing changes")
    parser.add_argument("--quiet", type=int, default=20, help="iterations between one resize and the next request")
    parser.add_argument("--peer-runs", type=int, default=3, help="0 leaves the peers out")
    parser.add_argument("--restart", action="store_true", help="also resize MPI by restarting it")
    parser.add_argument("--torchrun", action="store_true", help="also torchrun, which needs torch")
    parser.add_argument("--cluster", help="the directory or client.json of a cluster that is up; no peers run")
    parser.add_argument("--out", help="append every iteration and pause to this file, as JSON lines")
    options = parser.parse_args()
    if unknown := set(options.rows) - ROWS.keys():
        parser.error(f"there is no row {min(unknown)!r}")
    if options.quiet < 3 or options.iterations < 16:
        parser.error("it takes --quiet 3 and --iterations 16 at the least")
    print("ms, as median / p99 / worst")
    for name in options.rows or ROWS:
        title, measure = ROWS[name]
        print(f"{name}: {title}", flush=True)
        measure(Table(options))


if __name__ == "__main__":
    main()
