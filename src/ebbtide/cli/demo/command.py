"""The demo command, which times a pilot run, runs the jobs under both policies, and prints the comparison."""

import contextlib
import os
import signal
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import TYPE_CHECKING

import click

from ebbtide.cli import output
from ebbtide.cli.options import Number, json_option
from ebbtide.cli.output import Bar

if TYPE_CHECKING:
    from ebbtide.cli.demo.run import Comparison, PolicyRun, Run

POLL_S = 0.25


@click.command()
@click.option(
    "--seconds", type=Number(min=2, max=3600), default=90, show_default=True, help="About how long to compute."
)
@click.option("--cores", type=click.IntRange(min=2), help="How many to use. [default: three in four, from 4 to 24]")
@json_option
def demo(seconds: float, cores: int | None, as_json: bool) -> None:
    """Watch real solvers grow and shrink, in about two minutes."""
    # The cluster's services outlive their starter, so every way of ending must unwind as Ctrl-C does.
    for number in (signal.SIGTERM, signal.SIGHUP):
        signal.signal(number, signal.default_int_handler)
    began = time.monotonic()
    available = len(os.sched_getaffinity(0))
    comparison = _measure(cores or min(max(available * 3 // 4, 4), max(available, 2), 24), seconds)
    if as_json:
        output.print_json(comparison)
    else:
        _print(comparison)
        click.echo(
            f"\nMeasured just now, in {output.duration(time.monotonic() - began)}; other work on this host shows in "
            "these figures.\nNext: `ebbtide up`, then `ebbtide submit FILE.py:Class --wait`."
        )
    sys.exit(0 if all(job.same_bits and job.accurate for job in comparison.jobs) else 1)


def _measure(cores: int, seconds: float) -> "Comparison":
    from ebbtide.cli.demo import run as demo_run
    from ebbtide.cli.demo.view import View
    from ebbtide.cluster.cluster import up

    pilot = demo_run.make_plan(cores, {})
    output.remark(pilot.introduction())
    if (load := os.getloadavg()[0]) > (os.cpu_count() or 1) / 2:
        output.remark(f"This host is busy (load average {load:.0f}), which will blur the times and the bills.")
    with contextlib.ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="ebbtide-demo-")))
        with Bar("Starting") as bar:
            cluster = stack.enter_context(up(pilot.cluster(folder / "cluster"), bar.show))
            client = stack.enter_context(cluster.client())
            bar.say(f"Live page: {client.dashboard_url()}")
            policy_run = demo_run.PolicyRun(cluster, client, pilot, "fixed")
            timed = _follow(policy_run, lambda: bar.show("timing the solvers on this host"))
        plan = demo_run.make_plan(cores, demo_run.iterations_for(timed, seconds / 2))
        runs = []
        for policy in ("adaptive", "fixed"):
            policy_run = demo_run.PolicyRun(cluster, client, plan, policy)
            with View(plan, policy_run) as view:
                runs.append(_follow(policy_run, view.show))
    return demo_run.compare(*runs)


def _follow(policy_run: "PolicyRun", show: Callable[[], None]) -> "Run":
    while not policy_run.over:
        time.sleep(POLL_S)
        policy_run.poll()
        show()
    return policy_run.finish()


def _print(comparison: "Comparison") -> None:
    click.echo()
    output.print_table(
        ["JOB", "WORKERS", ">GREW", ">SHRANK", ">TIME", ">FIXED-SIZE", ">RATIO", ">CORE TIME", "ANSWER"],
        (
            [
                job.name,
                f"{job.least_workers}-{job.most_workers} (fixed: {job.fixed_workers})",
                job.grew,
                job.shrank,
                f"{job.time_s:.1f} s",
                f"{job.fixed_time_s:.1f} s",
                f"{job.time_s / job.fixed_time_s:.2f}",
                f"{job.worker_time - 1:+.0%}",
                ("same bits" if job.same_bits else "DIFFERENT BITS")
                + f"; {'' if job.accurate else 'WRONG: '}{job.check}",
            ]
            for job in comparison.jobs
        ),
    )
    saving = 1 - comparison.machine_minutes / comparison.fixed_machine_minutes
    click.secho(
        f"\nThe cloud billed {comparison.machine_minutes} machine-minutes, against {comparison.fixed_machine_minutes} "
        f"at fixed size: {abs(saving):.0%} {'less' if saving >= 0 else 'more'}.",
        bold=True,
    )
