"""The demo command: real solvers on a real cluster, under Ebbtide's control and at fixed size."""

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

if TYPE_CHECKING:
    from ebbtide.cli.demo_run import Findings, Plan, Run

POLL_S = 0.25


@click.command()
@click.option(
    "--seconds", type=Number(min=2, max=3600), default=80, show_default=True, help="About how long to compute."
)
@click.option("--cores", type=click.IntRange(min=2), help="How many to use. [default: three in four, from 2 to 24]")
@json_option
def demo(seconds: float, cores: int | None, as_json: bool) -> None:
    """Watch real solvers grow and shrink, in about two minutes, and see what it saves."""
    from ebbtide.cli import demo_run

    # The cluster's services outlive their starter, so every way of ending must unwind as Ctrl-C does.
    for number in (signal.SIGTERM, signal.SIGHUP):
        signal.signal(number, signal.default_int_handler)
    began = time.monotonic()
    plan = demo_run.make_plan(cores or max(2, min(len(os.sched_getaffinity(0)) * 3 // 4, 24)), seconds)
    output.remark(plan.introduction())
    if (load := os.getloadavg()[0]) > (os.cpu_count() or 1) / 2:
        output.remark(f"This host is busy (load average {load:.0f}), which will blur the times and the bills.")
    rounds = [["adaptive", "fixed"]] if plan.together else [["adaptive"], ["fixed"]]
    findings = demo_run.judge(*(run for policies in rounds for run in _run(plan, policies)))
    if as_json:
        output.print_json(findings)
    else:
        _print(findings)
        click.echo(
            f"\nMeasured just now, in {output.duration(time.monotonic() - began)}; other work on this host shows in "
            "these figures.\nNext: `ebbtide up`, then `ebbtide submit FILE.py:Class --wait`."
        )
    sys.exit(0 if all(job.same_bits and job.accurate for job in findings.jobs) else 1)


def _run(plan: "Plan", policies: list[str]) -> "list[Run]":
    from ebbtide.cli.demo_run import Trial
    from ebbtide.cli.demo_view import View
    from ebbtide.cluster.cluster import up

    with contextlib.ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="ebbtide-demo-")))
        clusters = [stack.enter_context(up(plan.cluster(folder / policy))) for policy in policies]
        clients = [stack.enter_context(cluster.client()) for cluster in clusters]
        output.remark(f"\nLive page: {clients[0].dashboard_url()}")
        trials = [
            Trial(cluster, client, plan, policy)
            for cluster, client, policy in zip(clusters, clients, policies, strict=True)
        ]
        with View(plan, trials) as view:
            while not all(trial.over for trial in trials):
                time.sleep(POLL_S)
                for trial in trials:
                    trial.look()
                view.show()
        return [trial.finish() for trial in trials]


def _print(findings: "Findings") -> None:
    click.echo()
    output.print_table(
        ["JOB", "WORKERS", ">GREW", ">SHRANK", ">TIME", ">FIXED-SIZE", ">RATIO", "ANSWER"],
        (
            [
                job.name,
                f"{job.least_workers}-{job.most_workers} (fixed: {job.fixed_workers})",
                job.grew,
                job.shrank,
                f"{job.time_s:.1f} s",
                f"{job.fixed_time_s:.1f} s",
                f"{job.time_s / job.fixed_time_s:.2f}",
                ("same bits" if job.same_bits else "DIFFERENT BITS")
                + f"; {'' if job.accurate else 'WRONG: '}{job.check}",
            ]
            for job in findings.jobs
        ),
    )
    saving = 1 - findings.machine_minutes / findings.fixed_machine_minutes
    click.secho(
        f"\nThe cloud billed {findings.machine_minutes} machine-minutes, against {findings.fixed_machine_minutes} at "
        f"fixed size: {abs(saving):.0%} {'less' if saving >= 0 else 'more'}.",
        bold=True,
    )
