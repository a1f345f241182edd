"""Commands that show jobs: list, status, explain and ranks."""

import shlex
from typing import get_args

import click

from ebbtide.base.text import size_text
from ebbtide.cli import output
from ebbtide.cli.options import job_argument, json_option, with_client
from ebbtide.client import Client, ClientError, UnreachableError
from ebbtide.job.spec import JobSpec
from ebbtide.protocol import api

ENDED_IN_A_TABLE = 1000
_ENDED_PATIENCE_S = 3.0  # the leader has just answered, so a longer wait would be for the checkpoint store


def size(job: api.JobSummary) -> str:
    return (
        str(job.workers) if job.wanted in (0, job.workers) or job.state in api.ENDED else f"{job.workers}->{job.wanted}"
    )


@click.command("list")
@click.option(
    "--state",
    "states",
    multiple=True,
    type=click.Choice(get_args(api.JobState)),
    help="Only jobs in this state. Repeatable.",
)
@click.option("--active", is_flag=True, help="Only jobs that have not ended.")
@click.option(
    "--last", type=click.IntRange(min=1), help=f"Only this many, the newest. [default: {ENDED_IN_A_TABLE} ended jobs]"
)
@click.option("--before", metavar="JOB", help="Only jobs submitted before this one, to page back.")
@click.option("--all", "everything", is_flag=True, help="Every job, however many. --json implies it.")
@json_option
@with_client
def list_jobs(
    client: Client,
    states: tuple[api.JobState, ...],
    active: bool,
    last: int | None,
    before: str | None,
    everything: bool,
    as_json: bool,
) -> None:
    """List jobs, one a line, oldest first."""
    wanted = set(states or get_args(api.JobState)) - (api.ENDED if active else set())
    older = None if before is None else client.job(before)
    if last or everything or as_json:
        jobs = client.jobs(wanted, last=last, before=older)
        return output.print_json(jobs) if as_json else _print_jobs(jobs)
    found = {job.id: job for job in client.jobs(wanted - api.ENDED, before=older)}
    try:
        ended = client.with_patience(_ENDED_PATIENCE_S).jobs(
            wanted & api.ENDED, last=ENDED_IN_A_TABLE + 1, before=older
        )
        found.update((job.id, job) for job in ended[-ENDED_IN_A_TABLE:])
    except UnreachableError as error:
        raise ClientError(f"ended jobs cannot be listed just now: {error}") from None
    finally:  # ended jobs are in the checkpoint store, and the others are worth seeing while that is down
        _print_jobs(sorted(found.values(), key=api.list_position))
    if len(ended) > ENDED_IN_A_TABLE:
        output.remark(f"Older ended jobs are not shown. Add --before {ended[1].id}, or --all.")


def _print_jobs(jobs: list[api.JobSummary]) -> None:
    output.print_table(
        [
            "ID",
            "NAME",
            "STATE",
            ">WORKERS",
            ">CORES",
            ">FIXED",
            ">ITERATION",
            ">TIME",
            ">LOAD",
            ">SLACK",
            ">MACHINE-MIN",
            ">STORED",
            "OWNER",
            "REASON",
        ],
        (
            [
                job.id,
                job.name,
                job.state,
                size(job),
                job.workers if job.claim is None else output.number(job.claim, 1),
                job.limits.workers,
                job.iteration,
                output.duration(job.time_s or None),
                output.number(job.load),
                output.duration(job.slack_s),
                output.number(job.machine_minutes, 1),
                size_text(job.stored_bytes),
                job.owner,
                "; ".join(filter(None, [_short_place(job), job.late, job.reason, job.how_to_resume])),
            ]
            for job in jobs
        ),
    )


def _short_place(job: api.JobSummary) -> str | None:
    if job.place is None:
        return None
    priority = f", priority {job.limits.priority}" if job.limits.priority else ""
    return f"place {job.place.number}{priority}" + ", was preempted" * bool(job.preemptions)


def _place(job: api.JobSummary) -> str | None:
    if (place := job.place) is None:
        return None
    ahead = {
        "of higher priority": place.higher,
        "of other owners, by fair share": place.number - 1 - place.higher - place.own,
        f"that {job.owner} submitted earlier": place.own,
    }
    behind = "".join(f"; behind {output.count(count, 'job')} {why}" for why, count in ahead.items() if count)
    use = "under 0.01" if 0 < place.use < 0.01 else f"{place.use:.2f}"  # however little, it counts for more than none
    return f"{place.number} of {place.of} in the queue{behind}; {job.owner}'s recent use is {use} cores"


def _priority(job: api.JobSummary) -> str | None:
    if job.limits.preemptible:
        return f"{job.limits.priority}, preemptible ({output.count(job.preemptions, 'preemption')} so far)"
    return str(job.limits.priority) if job.limits.priority or job.place else None


def _cores(job: api.JobSummary) -> str | None:
    if job.claim is not None:
        return f"it needs {job.claim:.1f} to keep pace; it shares them with other jobs, and may use any that are idle"
    each = job.width if job.width > 1 else "one"
    return f"{job.workers * job.width}, {each} for each worker" if job.workers else None


def _load(job: api.JobSummary) -> str | None:
    if not job.load:  # it has not been measured
        return None
    figures = f"{job.load:.2f} (lower threshold {output.number(job.lower)}, upper {output.number(job.upper)})"
    return figures if job.claim is None else f"{figures}: the share of its machines that their jobs need to keep pace"


def _needs(spec: JobSpec) -> str:
    threads = f"{spec.threads} threads" if spec.threads > 1 else None
    memory = f"up to {size_text(spec.rank_bytes)}" if spec.rank_bytes else None
    shipped = spec.environment and f"{spec.environment.roots[0]} (shipped, {spec.environment.sha256[:12]})"
    return ", ".join(filter(None, [threads, memory, shipped or (spec.python.path if spec.python else None)]))


def _parameters(spec: JobSpec) -> str:
    params = spec.params
    if spec.exact_params:
        from ebbtide.job.params import unpack  # here, since it imports NumPy

        params = unpack(spec)
    return ", ".join(f"{key}={value!r}" for key, value in params.items())


def _print_status(job: api.JobStatus) -> None:
    limits, request = job.limits, job.request
    pinned = "" if job.pinned is None else f", pinned at {job.pinned}"
    slowed = f"every {job.slowed_save_s:.0f} s, as the checkpoint store's room allows" if job.slowed_save_s else None
    baseline = f"its fixed-size time is estimated at {output.duration(job.shadow_s)}"
    if limits.reference_iterations or (limits.reference_s and job.state == "completed"):
        baseline = f"its fixed-size time is {output.duration(job.shadow_s)}, by its reference"
    baseline += "; it is too short to judge its lateness or saving" if job.is_too_short else ""
    code = f"{output.one_line(job.spec.code)}, {output.count(job.spec.blocks, job.spec.part)}"
    saving = None if job.is_too_short else output.saving(job.machine_minutes, job.fixed_machine_minutes)
    compared = f" ({job.fixed_machine_minutes:.2f} at fixed size, a saving of {saving})" if saving else ""
    output.print_fields(
        [
            ("Job", f"{job.id} ({job.name})"),
            ("Owner", job.owner),
            ("Shared with", ", ".join(f"{user} ({allow})" for user, allow in job.shared_with.items())),
            ("State", job.state),
            ("Reason", job.reason),
            ("Place", _place(job)),
            ("Priority", _priority(job)),
            ("To resume", job.how_to_resume),
            ("Code", "not shared with you" if job.is_outline else code),
            ("Parameters", _parameters(job.spec)[:300]),
            ("Files from", job.files_from),
            ("From", f"{job.from_job}, iteration {job.origin.iteration}" if job.origin else None),
            ("Policy", f"{job.policy}, allowed stretch {limits.stretch:.2f}"),
            (
                "Workers",
                f"{size(job)} (fixed size {limits.workers}, limits {limits.min_workers}-{limits.max_workers}{pinned})",
            ),
            ("Cores", _cores(job)),
            (f"Each {job.spec.part}", _needs(job.spec)),
            ("Machines", ", ".join(f"{machine} ({workers})" for machine, workers in job.machines.items())),
            ("Request", f"{request.workers} workers, {request.state}: {request.reason}" if request else None),
            ("Last edit", output.edit(job.edit) if job.edit else None),
            (
                "Iterations",
                f"{job.iteration} done, {job.saved or 0} saved" + f", {job.copied} copied" * bool(job.copied),
            ),
            ("Saving", f"delayed: {job.save_trouble}" if job.save_trouble else slowed),
            ("Fast copies", job.copy_trouble and f"none, so a crash may lose all unsaved work: {job.copy_trouble}"),
            ("Load", _load(job)),
            ("Slack", None if job.slack_s is None else output.duration(job.slack_s)),
            ("Changes", f"{job.resizes} (resizes and moves), {output.count(job.rollbacks, 'rollback')}"),
            ("Submitted", output.moment(job.submitted_at)),
            ("Started", output.moment(job.started_at)),
            ("Ended", output.moment(job.finished_at)),
            ("Time", f"{output.duration(job.time_s)} ({baseline})" if job.time_s else None),
            ("Reference", output.reference(limits)),
            ("Lateness", job.late),
            ("Folders", job.spec.folders or ("read-only: the cluster has no shared one" if job.is_read_only else None)),
            ("Unsaved", shlex.join(job.spec.unsaved) or None),
            ("Time limit", None if limits.max_time_s is None else output.duration(limits.max_time_s)),
            ("Cost limit", None if limits.max_cost is None else f"{limits.max_cost:g} machine-minutes"),
            ("Cost", f"{job.machine_minutes:.2f} machine-minutes{compared}"),
            ("Stored", None if job.stored_bytes is None else size_text(job.stored_bytes)),
        ]
    )
    if job.error:
        click.echo("\n" + output.plain(job.error.rstrip()))


@click.command()
@job_argument
@json_option
@with_client
def status(client: Client, job: str, as_json: bool) -> None:
    """Show one job, named by its id or its name."""
    found = client.job(job)
    if as_json:
        return output.print_json(found)
    _print_status(found)


@click.command()
@job_argument
@json_option
@with_client
def explain(client: Client, job: str, as_json: bool) -> None:
    """Say why a job has its size, and is not growing or shrinking."""
    why = client.explain(job)
    if as_json:
        return output.print_json(why)
    _print_status(why.job)
    if why.job.is_outline:
        return None
    click.echo()
    output.print_fields([("Size", why.size), ("Growing", why.not_growing), ("Shrinking", why.not_shrinking)])
    click.echo()
    output.print_table(
        ["EVENT", "AGE", "MESSAGE"],
        (
            [decision.kind, output.age(decision.last_at) + _repeats(decision), decision.message]
            for decision in why.decisions
        ),
    )


@click.command()
@job_argument
@json_option
@with_client
def ranks(client: Client, job: str, as_json: bool) -> None:
    """Show each rank's CPU, memory and waits. The slowest, which waits least, comes first."""
    found = client.ranks(job)
    if as_json:
        return output.print_json(found)
    if not found.ranks:
        return output.remark(f"{job} has no figures. A running job has them once it has iterated for a few seconds.")
    output.print_table(
        [">RANK", "MACHINE", ">WORKER", ">CPU", ">WAITS-FOR-RANKS", ">WAITS-FOR-CORE", ">MEMORY"],
        (
            [
                one.rank,
                one.machine,
                one.seat,
                *(f"{part:.0%}" for part in (one.cpu, one.waiting, one.core_wait)),
                size_text(one.memory_bytes),
            ]
            for one in sorted(found.ranks, key=lambda one: (round(one.waiting, 2), -one.cpu))
        ),
    )
    output.remark(f"The figures are {output.duration(found.age_s)} old.")


def _repeats(decision: api.Decision) -> str:
    span = output.duration(decision.last_at - decision.first_at)
    return f" (x{decision.count} over {span})" if decision.count > 1 else ""
