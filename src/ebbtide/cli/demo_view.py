"""The demo's live display: a row for each job on a terminal, and a line for each change of size in a log."""

import time
from collections import defaultdict
from typing import Self

from rich.console import Console, Group, RenderableType
from rich.live import Live
from rich.progress_bar import ProgressBar
from rich.table import Table
from rich.text import Text

from ebbtide.cli import output
from ebbtide.cli.demo_run import Plan, Trial

TITLES = {"adaptive": "With Ebbtide", "fixed": "At fixed size"}
BARS = " ▁▂▃▄▅▆▇█"
TRACE_CELLS = 28
LOG_EVERY_S = 10.0


class View:
    def __init__(self, plan: Plan, trials: list[Trial]) -> None:
        self._solvers, self._trials = plan.solvers, trials
        self._live = Live(console=Console(stderr=True), auto_refresh=False) if output.interactive() else None
        self._traces: dict[str, list[int]] = defaultdict(list)  # by job: its workers, along its progress
        self._sizes: dict[str, int] = defaultdict(int)
        self._began = self._logged = time.monotonic()

    def __enter__(self) -> Self:
        if self._live:
            self._live.start()
        return self

    def __exit__(self, *_: object) -> None:
        if self._live:
            self._live.stop()

    def show(self) -> None:
        if self._live:
            self._live.update(Group(*map(self._draw, self._trials)), refresh=True)
            return
        now = time.monotonic()
        for trial in self._trials:
            self._log(trial, f"{now - self._began:5.1f} s  {TITLES[trial.policy]}:", now - self._logged >= LOG_EVERY_S)
        if now - self._logged >= LOG_EVERY_S:
            self._logged = now

    def _draw(self, trial: Trial) -> RenderableType:
        table = Table.grid(padding=(0, 2))
        for solver, job in zip(self._solvers, trial.jobs, strict=True):
            done = 1.0 if job.state == "completed" else min(job.iteration / solver.iterations, 0.99)
            trace = self._traces[job.id]
            if job.workers:
                trace += [job.workers] * (int(done * TRACE_CELLS) + 1 - len(trace))
                trace[-1] = job.workers
            heights = "".join(BARS[-(-workers * (len(BARS) - 1) // solver.workers)] for workers in trace)
            table.add_row(
                f"  {job.name}",
                ProgressBar(1.0, done, width=14, complete_style="cyan", finished_style="green"),
                f"{done:>4.0%}",
                Text(heights.ljust(TRACE_CELLS), "cyan"),
                output.count(job.workers, "worker") if job.state == "running" else job.state,
            )
        return Group(Text.assemble("\n", (TITLES[trial.policy], "bold"), (f"  {_pool(trial)}", "dim")), table)

    def _log(self, trial: Trial, prefix: str, summary: bool) -> None:
        for job in trial.jobs:
            was, self._sizes[job.id] = self._sizes[job.id], job.workers
            if job.workers and job.workers != was:
                change = f"{'grows' if job.workers > was else 'shrinks'} from {was} to" if was else "starts on"
                output.remark(f"{prefix} {job.name} {change} {output.count(job.workers, 'worker')}")
        if summary:
            progress = ", ".join(f"{job.name} at iteration {job.iteration}" for job in trial.jobs)
            output.remark(f"{prefix} {progress}; {_pool(trial)}")


def _pool(trial: Trial) -> str:
    fleet = trial.fleet
    booting = f" ({fleet.booting} booting)" if fleet.booting else ""
    return f"{output.count(fleet.machines, 'machine')}{booting}, {trial.machine_minutes:.0f} machine-minutes so far"
