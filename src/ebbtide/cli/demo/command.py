"""The demo command, which times a pilot, runs the solvers under `mpiexec` and on a cluster, and compares the two."""

import contextlib
import os
import signal
import sys
import tempfile
import time
from pathlib import Path
from typing import TYPE_CHECKING

import click

from ebbtide.cli import output
from ebbtide.cli.options import Number, json_option
from ebbtide.cli.output import Bar

if TYPE_CHECKING:
    from ebbtide.cli.demo.run import Comparison

POLL_S = 0.25


@click.command()
@click.option(
    "--seconds", type=Number(min=2, max=3600), default=60, show_default=True, help="About how long each job computes."
)
@click.option("--cores", type=click.IntRange(min=2), help="The most to use. [default: three in four, from 4 to 24]")
@json_option
def demo(seconds: float, cores: int | None, as_json: bool) -> None:
    """Watch real solvers grow, shrink and lose a machine, beside mpiexec."""
    # The cluster's services outlive their starter, so every way of ending must unwind as Ctrl-C does.
    for number in (signal.SIGTERM, signal.SIGHUP):
        signal.signal(number, signal.default_int_handler)
    began = time.monotonic()
    available = len(os.sched_getaffinity(0))
    cores = cores or min(max(available * 3 // 4, 4), max(available, 2))
    if cores > available:
        output.remark(f"With only {output.count(available, 'core')}, mpiexec's ranks spin, which flatters Ebbtide.")
    if (load := os.getloadavg()[0]) > (os.cpu_count() or 1) / 2:
        output.remark(f"This host is busy (load average {load:.0f}), which will blur the times and the bills.")
    with tempfile.TemporaryDirectory(prefix="ebbtide-demo-") as folder:
        comparison = _measure(cores, seconds, Path(folder))
    if as_json:
        output.print_json(comparison)
    else:
        print_comparison(comparison)
        click.echo(
            f"\nMeasured just now, in {output.duration(time.monotonic() - began)}; other work on this host shows in "
            "these figures.\nNext: `ebbtide up`, then `ebbtide run -n RANKS -- PROGRAM`."
        )
    sys.exit(0 if all(job.same_bits for job in comparison.jobs) else 1)


def _measure(cores: int, seconds: float, folder: Path) -> "Comparison":
    from ebbtide.cli.demo.reference import plan_for, run_references
    from ebbtide.cli.demo.run import Turn, compare
    from ebbtide.cli.demo.view import View
    from ebbtide.cluster.cluster import up

    with Bar("Timing this host") as bar:
        plan = plan_for(cores, seconds, folder / "pilot", bar.show)
    output.remark(plan.introduction())
    with Bar("Under mpiexec") as bar:
        references = run_references(plan, folder / "mpiexec", bar.show)
    with contextlib.ExitStack() as stack:
        with Bar("Starting") as bar:
            cluster = stack.enter_context(up(plan.cluster(folder / "cluster"), bar.show))
            client = stack.enter_context(cluster.client())
            bar.say(f"Live page: {client.dashboard_url()}")
        turns = []
        for solvers in plan.turns:
            turns.append(turn := Turn(cluster, client, solvers, references))
            with View(turn) as view:
                while not turn.over:
                    time.sleep(POLL_S)
                    turn.poll()
                    view.show()
        return compare(cluster, plan, turns, folder / "fetched")


def print_comparison(comparison: "Comparison") -> None:
    click.echo()
    output.print_table(
        ["JOB", "WORKERS", ">GREW", ">SHRANK", ">ROLLBACKS", ">TIME", ">MPIEXEC", ">RATIO", "ANSWER"],
        (
            [
                job.name,
                f"{job.least_workers}-{job.most_workers} (fixed: {job.fixed_workers})",
                job.grew,
                job.shrank,
                job.rollbacks,
                f"{job.time_s:.1f} s",
                f"{job.fixed_time_s:.1f} s",
                f"{job.time_s / job.fixed_time_s:.2f}",
                "same bits" if job.same_bits else "DIFFERENT BITS",
            ]
            for job in comparison.jobs
        ),
    )
    click.echo()
    if not comparison.killed_machine:
        click.echo("No machine was killed, since the job ended too soon.")
    for job in comparison.jobs:
        if job.late:
            crash = " It rolled back, which its run under mpiexec did not have to." if job.rollbacks else ""
            click.echo(f"{job.name} was LATE: it took over 1.10 times as long as under mpiexec.{crash}")
    change = comparison.machine_minutes / comparison.fixed_machine_minutes - 1
    verdict = f"{abs(change):.0%} {'MORE' if change > 0 else 'less'}" if change else "the same"
    click.secho(
        f"The cloud billed {comparison.machine_minutes} machine-minutes. Machines for mpiexec's times, with average "
        f"boots, would cost {comparison.fixed_machine_minutes}. So Ebbtide cost {verdict}.",
        bold=True,
    )
