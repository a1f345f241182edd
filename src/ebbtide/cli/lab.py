"""Commands that work on workloads and histories: simulate, replay, compare, export and audit."""

import contextlib
import shutil
import sys
import tempfile
from collections.abc import Callable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any, get_args

import click
import msgspec

from ebbtide.base import userfiles
from ebbtide.base.tomlfile import ConfigError
from ebbtide.cli import output
from ebbtide.cli.options import (
    IN_FILE,
    Command,
    Number,
    OutFile,
    cluster_option,
    json_option,
    policy_options_option,
    replicated_option,
)
from ebbtide.cli.output import Bar
from ebbtide.client import Client
from ebbtide.client.access import find_cluster
from ebbtide.lab import audit as auditing
from ebbtide.lab.workload import format as workloads
from ebbtide.lab.workload import report as reports
from ebbtide.lab.workload.report import WorkloadReport

workload_argument = click.argument("path", metavar="WORKLOAD.json", type=click.Path(path_type=Path))
page_option = click.option("--page", type=OutFile(), help="Write a self-contained HTML page of plots.")


def _run_options(command: Command) -> Command:
    policy = click.option(
        "--policy",
        "policies",
        multiple=True,
        help="The policy to use. Repeat it to compare several. [default: adaptive]",
    )
    report = click.option("--report", type=OutFile(), help="Write the report; with several policies, OUT-POLICY.json.")
    return workload_argument(policy(policy_options_option(report(page_option(json_option(command))))))


@contextlib.contextmanager
def _bad_input() -> Iterator[None]:
    try:
        yield
    except ValueError as error:
        raise ConfigError(str(error)) from None


def _run_all(
    run: Callable[[workloads.Workload, str, Bar], WorkloadReport],
    path: Path,
    policies: Sequence[str],
    options: Mapping[str, float],
    report: Path | None,
    page: Path | None,
    as_json: bool,
) -> None:
    from ebbtide.autoscale.registry import DEFAULT_POLICY, make_policy

    policies = list(dict.fromkeys(policies)) or [DEFAULT_POLICY]
    with _bad_input():
        workload = workloads.load(path)
        for policy in policies:
            make_policy(policy, options)
    found = []
    for policy in policies:
        with Bar(f"{workload.name}, {policy}") as bar:
            found.append(run(workload, policy, bar))
        if report:
            file = report if len(policies) == 1 else report.with_stem(f"{report.stem}-{policy}")
            reports.write(found[-1], file)
            output.remark(f"Wrote {file}")
    if as_json:
        output.print_json(found if len(found) > 1 else found[0])
    _show(workload, found, page, table=not as_json)
    if failures := [f"{each.policy}: {failure}" for each in found for failure in _failures(each)]:
        output.remark("\n".join(map(output.one_line, failures)))
        sys.exit(1)


def _failures(report: WorkloadReport) -> Iterator[str]:
    for job in report.jobs:
        if job.finished_s is None:
            yield f"{job.name} did not finish"
        elif job.answer_ok is False:
            yield f"{job.name} gave a wrong answer"
    if report.machines_left:
        yield f"{output.count(report.machines_left, 'machine')} left running"
    if report.audit_ok is False:
        yield from (f"audit: {complaint}" for complaint in report.details["audit"]["complaints"])


def _show(workload: workloads.Workload, found: Sequence[WorkloadReport], page: Path | None, *, table: bool) -> None:
    from ebbtide.lab.workload import compare as comparing

    with _bad_input():
        comparison = comparing.compare(workload, found)
    if page:
        userfiles.write_bytes(page, comparing.page(comparison).encode())
        output.remark(f"Wrote {page}")
    if not table:
        return
    rows = []
    for run, report in zip(comparison.runs, found, strict=True):
        row = {
            "POLICY": run.label,
            ">MACHINE-MINUTES": f"{run.machine_minutes:.0f}",
            ">FINISHED": f"{run.finished}/{len(report.jobs)}",
            ">RESIZES": run.resizes,
            ">MOVES": run.moves,
            ">ROLLBACKS": run.rollbacks,
            ">FAULTS": f"{report.faults_fired}/{len(workload.faults)}",
        }
        if any(each.mode == "replay" for each in found):
            row[">RIGHT"] = sum(job.answer_ok is True for job in report.jobs) if report.mode == "replay" else None
        if len(found) > 1:
            row[f">BILL/{comparison.baseline.upper()}"] = output.number(run.bill_ratio, 3)
            row[f">WORST-TIME/{comparison.baseline.upper()}"] = output.number(max(run.time_ratios, default=None), 3)
        rows.append(row)
    output.print_table(list(rows[0]), (list(row.values()) for row in rows))


@click.command()
@_run_options
@click.option(
    "--speed-spread",
    type=Number(min=0, max=10),
    default=0,
    help="Make the machines uneven: with 0.3, the fastest is up to 30% faster than the slowest.",
)
@click.option("--trace", is_flag=True, help="Print each decision and its reason.")
def simulate(policy_options: dict[str, float], speed_spread: float, trace: bool, **common: Any) -> None:
    """Run a workload in virtual time, through the real policies."""
    from ebbtide.lab.simulate.charges import Charges
    from ebbtide.lab.simulate.run import simulate as run_simulation

    def run(workload: workloads.Workload, policy: str, bar: Bar) -> WorkloadReport:
        def tell(now_s: float, subject: str, text: str) -> None:
            bar.say(output.one_line(f"{now_s:.0f} s {subject}: {text}"))

        def show(now_s: float, finished: int) -> None:
            jobs = len(workload.jobs)
            bar.show(f"at {output.duration(now_s)}: {finished}/{jobs} jobs done", finished / jobs)

        charges = Charges(speed_spread=speed_spread)
        return run_simulation(
            workload, policy, policy_options, charges=charges, trace=tell if trace else None, on_progress=show
        )

    _run_all(run, options=policy_options, **common)


@click.command()
@_run_options
@click.option("--speed", type=Number(min=0.01, max=1000), help="Shorten all of the workload's times this many times.")
@click.option(
    "--compute",
    type=click.Choice(["sleep", "real"]),
    default="sleep",
    show_default=True,
    help="Whether jobs sleep or compute for their stated costs. Computing needs a core for each slot of each machine.",
)
@click.option(
    "--programs",
    type=Number(min=0, max=1),
    default=0,
    metavar="SHARE",
    help="With --compute real: run this share of the jobs as unchanged MPI programs, with one rank a worker.",
)
@click.option(
    "--ranks-per-worker",
    type=click.IntRange(min=1),
    default=workloads.RANKS_PER_WORKER,
    show_default=True,
    help="Group a job's blocks into at most this many processes for each worker of its fixed size.",
)
@replicated_option
@click.option(
    "--directory",
    type=click.Path(file_okay=False, path_type=Path),
    help="Keep the cluster's logs and history here. [default: a temporary one, kept only if the replay fails]",
)
@click.option(
    "-C",
    "--cluster",
    "place",
    type=click.Path(path_type=Path),
    help="Use this cluster, which is already up, instead of starting one. The workload's faults are injected into it.",
)
def replay(
    policy_options: dict[str, float],
    speed: float | None,
    compute: str,
    programs: float,
    ranks_per_worker: int,
    replicated: bool,
    directory: Path | None,
    place: Path | None,
    **common: Any,
) -> None:
    """Run a workload on real processes, and check every answer."""
    from ebbtide.cluster.cluster import attach
    from ebbtide.lab.replay.driver import Progress
    from ebbtide.lab.replay.run import replay as run_replay

    cluster = attach(find_cluster(place)) if place else None
    if cluster and (replicated or speed not in (None, cluster.config.speed)):
        raise click.UsageError(
            "a cluster that is already up keeps its own speed and stores; drop --speed and --replicated"
        )

    def run(workload: workloads.Workload, policy: str, bar: Bar) -> WorkloadReport:
        def show(now: Progress) -> None:
            bar.show(
                f"{now.phase} at {output.duration(now.now_s)}: {now.finished}/{now.jobs} jobs done, "
                f"{now.checked} answers known, {now.workers} workers on "
                f"{now.machines} machines, {now.faults_fired} faults",
                now.done,
            )

        folder = directory or Path(tempfile.mkdtemp(prefix="ebbtide-replay-"))
        clean = False
        try:
            report = run_replay(
                workload,
                policy,
                options=policy_options,
                speed=cluster.config.speed if cluster else speed or 1.0,
                real=compute == "real",
                programs=programs,
                ranks_per_worker=ranks_per_worker,
                directory=folder / policy if len(common["policies"]) > 1 else folder,
                replicated=replicated,
                cluster=cluster,
                on_progress=show,
            )
            clean = not any(_failures(report))
        finally:
            if directory is None and (clean or not any(folder.iterdir())):
                shutil.rmtree(folder)
            elif directory is None:
                bar.say(f"Logs and history are in {folder}")
        return report

    _run_all(run, options=policy_options, **common)


@click.command()
@workload_argument
@click.argument("paths", metavar="REPORT.json...", type=IN_FILE, nargs=-1, required=True)
@page_option
@json_option
def compare(path: Path, paths: tuple[Path, ...], page: Path | None, as_json: bool) -> None:
    """Compare the reports of earlier runs of one workload."""
    from ebbtide.lab.workload.compare import compare as comparison

    with _bad_input():
        workload, found = workloads.load(path), list(map(_read_report, paths))
    _show(workload, found, page, table=not as_json)
    if as_json:
        output.print_json(comparison(workload, found))


def _read_report(path: Path) -> WorkloadReport:
    try:
        return msgspec.json.decode(path.read_bytes(), type=WorkloadReport)
    except msgspec.DecodeError as error:
        raise ValueError(f"{path} is not a report of simulate or replay: {error}") from None


@click.command()
@click.argument("jobs", metavar="JOB...", nargs=-1, required=True)
@click.option(
    "--kind", type=click.Choice(get_args(workloads.Kind)), default="stencil", help="How their blocks exchange."
)
@click.option("--save", type=OutFile(), help="Write it to this file, instead of printing it.")
@click.option("--json", is_flag=True, expose_value=False, help="Changes nothing: a workload is always JSON.")
@cluster_option
def export(jobs: tuple[str, ...], kind: workloads.Kind, save: Path | None, place: Path | None) -> None:
    """Write the measured load of completed jobs as a workload."""
    from ebbtide.cluster.config import CloudConfig
    from ebbtide.cluster.deployment import read_deployment
    from ebbtide.lab.workload.export import export as export_jobs

    deployment = read_deployment(find_cluster(place))
    config = deployment.config.cloud if deployment else CloudConfig()
    cloud = workloads.Cloud(config.slots_per_machine, config.boot_s, [(0.0, config.quota)])
    with Client.connect(place) as client, _bad_input():
        workload = export_jobs(client, jobs, cloud, kind)
    if save is None:
        return output.print_json(workload)
    workloads.save(workload, save)
    output.remark(f"Wrote {save}")


@click.command()
@click.argument("directory", metavar="DIR", type=click.Path(path_type=Path))
@click.option(
    "--skip",
    multiple=True,
    metavar="CHECK",
    type=click.Choice(list(auditing.CHECKS)),
    help="Do not count this check, such as no-leak on a cloud that keeps no history. May be repeated.",
)
@json_option
def audit(directory: Path, skip: tuple[str, ...], as_json: bool) -> None:
    """Check a recorded history against the promises.

    DIR holds the history of every host, in any subfolders. Exits with 1 if a promise is broken or evidence is missing.
    """
    try:
        verdict = auditing.audit(directory, skip)
    except auditing.HistoryError as error:
        raise ConfigError(str(error)) from None
    if as_json:
        output.print_json(verdict)
    else:
        rows = [(c.promise or None, c.name, f"{c.facts:,}", _outcome(c), c.demands) for c in verdict.checks]
        output.print_table([">PROMISE", "CHECK", ">FACTS", "RESULT", "DEMANDS"], rows)
        click.echo(
            f"\n{verdict.lines:,} lines in {verdict.files:,} files, of {output.count(verdict.jobs, 'job')}. "
            f"{output.count(verdict.faults.struck, 'injected fault')}, {verdict.faults.in_handoff} in mid-handoff. "
            f"The longest leak was {verdict.longest_leak_s:.1f} s."
        )
        click.echo("\n".join(map(output.one_line, verdict.complaints)) or "No promise was broken.")
    sys.exit(0 if verdict.ok else 1)


def _outcome(check: auditing.Check) -> str:
    if check.skipped:
        return "skipped"
    return f"{check.broken} BROKEN" if check.broken else "kept" if check.facts else "not tried"
