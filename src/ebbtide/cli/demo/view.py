"""The demo's live display: traces of the load and the machines on a terminal, and a line for each change in a log."""

import math
import time
from typing import Self

from rich.console import Console, Group, RenderableType
from rich.live import Live
from rich.table import Table
from rich.text import Text

from ebbtide.cli import output
from ebbtide.cli.demo.plan import MACHINE_CORES
from ebbtide.cli.demo.run import Run

BARS = " ▁▂▃▄▅▆▇█"
TRACE_CELLS = 50  # for the whole of the job's work
LOG_EVERY_S = 10.0


class View:
    """Shows the progress of a `Run`."""

    def __init__(self, run: Run) -> None:
        self._run = run
        self._live = Live(console=Console(stderr=True), auto_refresh=False) if output.interactive() else None
        self._traces: dict[str, list[float]] = {"cores needed": [], "cores held": []}
        self._logged: tuple[object, ...] = ()
        self._began = self._logged_at = time.monotonic()

    def __enter__(self) -> Self:
        if self._live:
            self._live.start()
        return self

    def __exit__(self, *_: object) -> None:
        if self._live:
            self._live.stop()

    def show(self) -> None:
        if self._live:
            self._live.update(self._draw(), refresh=True)
            return
        run, now = self._run, time.monotonic()
        shown = run.fleet.machines, run.job.state, run.killed_machine
        if shown != self._logged or now - self._logged_at >= LOG_EVERY_S:
            self._logged, self._logged_at = shown, now
            output.remark(f"{now - self._began:5.1f} s  {_pool(run)}; {_job(run)}")

    def _draw(self) -> RenderableType:
        run, table = self._run, Table.grid(padding=(0, 2))
        cells = min(int(run.progress * TRACE_CELLS) + 1, TRACE_CELLS)
        present = run.job.claim or run.job.workers, run.fleet.machines * MACHINE_CORES
        for (name, trace), cores in zip(self._traces.items(), present, strict=True):
            if run.job.workers:
                trace[cells - 1 :] = [cores] * max(cells - len(trace), 1)
            heights = "".join(BARS[math.ceil(min(cores / run.plan.cores, 1) * (len(BARS) - 1))] for cores in trace)
            table.add_row(f"  {name}", Text(heights.ljust(TRACE_CELLS), "cyan"))
        return Group(Text.assemble(("\nWith Ebbtide", "bold"), f"  {_pool(run)}"), table, Text(f"  {_job(run)}", "dim"))


def _job(run: Run) -> str:
    job = run.job
    if not job.workers:
        return f"the job is {job.state}"
    cores = "keeps whole cores" if job.claim is None else f"needs {job.claim:.1f} cores"
    return f"the job is {run.progress:.0%} done, and {cores}"


def _pool(run: Run) -> str:
    fleet = run.fleet
    booting = f" ({fleet.booting} booting)" if fleet.booting else ""
    killed = ", one killed" if run.killed_machine else ""
    return f"{output.count(fleet.machines, 'machine')}{booting}{killed}, {fleet.machine_minutes:.0f} machine-minutes"
