"""The demo command, which runs a solver under `mpiexec` and on a cluster, and compares the two."""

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

POLL_S = 0.5
USUAL_CORES = 4
CANNOT_SAVE = (
    "Not every job can save. One that computes evenly on all its cores has nothing to give back, one that exchanges\n"
    "messages every few milliseconds keeps whole cores, and one of a few minutes is over before it has paid for a move."
)


@click.command()
@click.option(
    "--seconds", type=Number(min=2, max=3600), default=135, show_default=True, help="About how long mpiexec takes."
)
@click.option(
    "--cores", type=click.IntRange(min=2, max=32), help="The most cores to use. [default: 4, or all if fewer]"
)
@json_option
def demo(seconds: float, cores: int | None, as_json: bool) -> None:
    """Watch machines go and come as a real solver's load swings, beside mpiexec."""
    # The cluster's services outlive their starter, so every way of ending must unwind as Ctrl-C does.
    for number in (signal.SIGTERM, signal.SIGHUP):
        signal.signal(number, signal.default_int_handler)
    began = time.monotonic()
    available = len(os.sched_getaffinity(0))
    cores = cores or min(max(available, 2), USUAL_CORES)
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
            f"\n{CANNOT_SAVE}\n\nMeasured just now, in {output.duration(time.monotonic() - began)}; other work on this "
            "host shows in these figures.\nNext: `ebbtide up`, then `ebbtide run -n RANKS -- PROGRAM`."
        )
    sys.exit(0 if comparison.same_bits else 1)


def _measure(cores: int, seconds: float, folder: Path) -> "Comparison":
    from ebbtide.cli.demo.plan import MACHINE_CORES, Plan
    from ebbtide.cli.demo.reference import run_reference
    from ebbtide.cli.demo.run import Run
    from ebbtide.cli.demo.view import View
    from ebbtide.cluster.cluster import up
    from ebbtide.fabric.library import library_folder

    library_folder()  # a fresh checkout compiles it, which would otherwise count in the job's time
    plan = Plan(cores - cores % MACHINE_CORES, seconds)
    output.remark(plan.introduction())
    with Bar("Under mpiexec") as bar:
        bar.show(f"about {output.duration(seconds)}")
        reference = run_reference(plan, folder / "mpiexec")
    with contextlib.ExitStack() as stack:
        with Bar("Starting") as bar:
            cluster = stack.enter_context(up(plan.cluster(folder / "cluster"), bar.show))
            client = stack.enter_context(cluster.client())
            bar.say(f"Live page: {client.dashboard_url()}")
        run = Run(cluster, client, plan, reference)
        with View(run) as view:
            while not run.is_over:
                time.sleep(POLL_S)
                run.poll()
                view.show()
        return run.compare(folder / "fetched")


def print_comparison(comparison: "Comparison") -> None:
    stretch = comparison.time_s / comparison.fixed_time_s
    bill = comparison.machine_minutes / comparison.fixed_machine_minutes
    click.echo()
    output.print_table(
        ["", ">MPIEXEC", ">EBBTIDE", ">RATIO"],
        [
            ["seconds", f"{comparison.fixed_time_s:.1f}", f"{comparison.time_s:.1f}", f"{stretch:.2f}"],
            ["machine-minutes", f"{comparison.fixed_machine_minutes:.1f}", comparison.machine_minutes, f"{bill:.2f}"],
        ],
    )
    loss = "One was killed" if comparison.killed_machine else "No machine was killed, since the job ended too soon"
    click.echo(
        "\nEbbtide's bill has every boot, checkpoint and started minute. That of mpiexec has only its running time.\n"
        f"While the job ran, the pool gave back {output.count(comparison.released_machines, 'machine')} and added "
        f"{comparison.added_machines}. {loss}.\n"
        f"The job had {output.count(comparison.rollbacks, 'rollback')}, and its answer has "
        f"{'the same bits as' if comparison.same_bits else 'DIFFERENT BITS from'} that of mpiexec."
    )
    timing = "was LATE: it took over 1.10 times as long as under mpiexec" if comparison.late else "was on time"
    click.secho(f"Ebbtide cost {abs(bill - 1):.0%} {'MORE' if bill > 1 else 'less'}, and the job {timing}.", bold=True)
