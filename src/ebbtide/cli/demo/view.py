"""The demo's live display: a row for each job on a terminal, and a line for each resize in a log."""

import math
import time
from collections import defaultdict
from typing import Self

from rich.console import Console, Group, RenderableType
from rich.live import Live
from rich.table import Table
from rich.text import Text

from ebbtide.cli import output
from ebbtide.cli.demo.plan import SPEED
from ebbtide.cli.demo.run import Turn
from ebbtide.protocol import api

BARS = " ▁▂▃▄▅▆▇█"
TRACE_CELLS = 20  # for as long as the job took under `mpiexec`
LOG_EVERY_S = 5.0


class View:
    """Shows the progress of one `Turn`."""

    def __init__(self, turn: Turn) -> None:
        self._turn = turn
        self._has_told_of_kill = False
        self._live = Live(console=Console(stderr=True), auto_refresh=False) if output.interactive() else None
        self._traces: dict[str, list[float]] = defaultdict(list)  # by job: its cores, over its time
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
            self._live.update(self._draw(self._turn), refresh=True)
            return
        now, turn = time.monotonic(), self._turn
        prefix = f"{now - self._began:5.1f} s "
        if turn.killed_machine and not self._has_told_of_kill:
            self._has_told_of_kill = True
            output.remark(f"{prefix} machine {turn.killed_machine} is killed")
        for job in turn.jobs:
            was, self._sizes[job.id] = self._sizes[job.id], job.workers
            if job.workers and job.workers != was:
                start = "rolls back, and goes on with" if job.rollbacks else "starts with"
                change = f"{'grows' if job.workers > was else 'shrinks'} from {was} to" if was else start
                output.remark(f"{prefix} {job.name} {change} {_size(job)}")
        if now - self._logged >= LOG_EVERY_S:
            self._logged = now
            output.remark(f"{prefix} {'; '.join(f'{job.name}: {_size(job)}' for job in turn.jobs)}; {_pool(turn)}")

    def _draw(self, turn: Turn) -> RenderableType:
        table = Table.grid(padding=(0, 2))
        for solver, job in zip(turn.solvers, turn.jobs, strict=True):
            time_s = job.time_s / SPEED
            trace = self._traces[job.id]
            if job.workers:
                cores = job.claim or job.workers
                trace += [cores] * (int(time_s / turn.references[job.name].time_s * TRACE_CELLS) + 1 - len(trace))
                trace[-1] = cores
            heights = "".join(BARS[math.ceil(min(cores / solver.workers, 1) * (len(BARS) - 1))] for cores in trace)
            table.add_row(f"  {job.name}", f"{time_s:3.0f} s", Text(heights.ljust(TRACE_CELLS), "cyan"), _size(job))
        killed = f"  {turn.killed_machine} was killed" if turn.killed_machine else ""
        return Group(Text.assemble(("\nWith Ebbtide", "bold"), (f"  {_pool(turn)}", "dim"), (killed, "red")), table)


def _size(job: api.JobStatus) -> str:
    if not job.workers:
        return job.state
    cores = "whole cores" if job.claim is None else f"a claim of {job.claim:.1f} cores"
    return f"{output.count(job.workers, 'worker')} on {cores}"


def _pool(turn: Turn) -> str:
    fleet = turn.fleet
    booting = f" ({fleet.booting} booting)" if fleet.booting else ""
    return f"{output.count(fleet.machines, 'machine')}{booting}, {fleet.machine_minutes:.0f} machine-minutes so far"
