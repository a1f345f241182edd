"""The demo's live display: a row for each job on a terminal, and a line for each resize in a log."""

import math
import time
from collections import defaultdict
from typing import Self

from rich.console import Console, Group, RenderableType
from rich.live import Live
from rich.progress_bar import ProgressBar
from rich.table import Table
from rich.text import Text

from ebbtide.cli import output
from ebbtide.cli.demo.run import Plan, PolicyRun
from ebbtide.protocol import api

TITLES = {"adaptive": "With Ebbtide", "fixed": "At fixed size"}
BARS = " ▁▂▃▄▅▆▇█"
TRACE_CELLS = 20
LOG_EVERY_S = 5.0


class View:
    """Shows the progress of one `PolicyRun`."""

    def __init__(self, plan: Plan, policy_run: PolicyRun) -> None:
        self._solvers, self._policy_run = plan.solvers, policy_run
        self._live = Live(console=Console(stderr=True), auto_refresh=False) if output.interactive() else None
        self._traces: dict[str, list[float]] = defaultdict(list)  # by job: its cores, along its progress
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
            self._live.update(self._draw(self._policy_run), refresh=True)
            return
        now, policy_run = time.monotonic(), self._policy_run
        prefix = f"{now - self._began:5.1f} s  {TITLES[policy_run.policy]}:"
        for job in policy_run.jobs:
            was, self._sizes[job.id] = self._sizes[job.id], job.workers
            if job.workers and job.workers != was:
                change = f"{'grows' if job.workers > was else 'shrinks'} from {was} to" if was else "starts with"
                output.remark(f"{prefix} {job.name} {change} {_size(job)}")
        if now - self._logged >= LOG_EVERY_S:
            self._logged = now
            output.remark(
                f"{prefix} {'; '.join(f'{job.name}: {_size(job)}' for job in policy_run.jobs)}; {_pool(policy_run)}"
            )

    def _draw(self, policy_run: PolicyRun) -> RenderableType:
        table = Table.grid(padding=(0, 2))
        for solver, job in zip(self._solvers, policy_run.jobs, strict=True):
            done = 1.0 if job.state == "completed" else min(job.iteration / solver.iterations, 0.99)
            trace = self._traces[job.id]
            if job.workers:
                cores = job.claim or job.workers
                trace += [cores] * (int(done * TRACE_CELLS) + 1 - len(trace))
                trace[-1] = cores
            heights = "".join(BARS[math.ceil(min(cores / solver.workers, 1) * (len(BARS) - 1))] for cores in trace)
            table.add_row(
                f"  {job.name}",
                ProgressBar(1.0, done, width=8, complete_style="cyan", finished_style="green"),
                f"{done:>4.0%}",
                Text(heights.ljust(TRACE_CELLS), "cyan"),
                _size(job),
            )
        return Group(Text.assemble("\n", (TITLES[policy_run.policy], "bold"), (f"  {_pool(policy_run)}", "dim")), table)


def _size(job: api.JobStatus) -> str:
    if not job.workers:
        return job.state
    cores = "whole cores" if job.claim is None else f"a claim of {job.claim:.1f} cores"
    return f"{output.count(job.workers, 'worker')} on {cores}"


def _pool(policy_run: PolicyRun) -> str:
    fleet = policy_run.fleet
    booting = f" ({fleet.booting} booting)" if fleet.booting else ""
    return (
        f"{output.count(fleet.machines, 'machine')}{booting}, {policy_run.machine_minutes:.0f} machine-minutes so far"
    )
