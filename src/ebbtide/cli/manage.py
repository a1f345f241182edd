"""Commands that change a job: scale, pin, unpin, limits, suspend, resume and cancel."""

import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import Any, get_args

import click

from ebbtide.cli import output
from ebbtide.cli.options import (
    WORKERS,
    Number,
    folders_option,
    job_argument,
    json_option,
    max_cost_option,
    max_time_option,
    priority_option,
    reference_iterations_option,
    reference_time_option,
    unsaved_option,
    with_client,
)
from ebbtide.cli.output import Bar
from ebbtide.client import Client, ClientError, RefusedError
from ebbtide.protocol import api

_REQUESTS_AT_ONCE = 32


wait_option = click.option("--wait", is_flag=True, help="Return only once it has happened.")


def _scale(client: Client, job: str, workers: int, key: str | None, wait: bool, as_json: bool) -> None:
    job = client.job(job).id
    request = client.scale(job, workers, key=key)
    if wait and request.state == "queued":
        with Bar(f"Scaling {job} to {workers}") as bar:
            while request.state == "queued":
                bar.show(request.reason)
                request = client.wait_scaled(job, request.key, timeout_s=1.0)
    if request.state == "refused":
        raise ClientError(f"{job} was refused {output.count(workers, 'worker')}: {request.reason}")
    if as_json:
        return output.print_json(request)
    verb = "runs at" if request.state == "granted" else "will go to"
    click.echo(f"{job} {verb} {output.count(workers, 'worker')}, and stays there until `ebbtide unpin {job}`.")


@click.command()
@job_argument
@click.argument("workers", type=WORKERS)
@wait_option
@click.option("--request-id", help="Any name for this request. Repeating it takes no further effect.")
@json_option
@with_client
def scale(client: Client, job: str, workers: int, wait: bool, request_id: str | None, as_json: bool) -> None:
    """Resize a running job, and pin it at that size."""
    _scale(client, job, workers, request_id, wait, as_json)


@click.command()
@job_argument
@json_option
@with_client
def pin(client: Client, job: str, as_json: bool) -> None:
    """Keep a job at the size that it has now."""
    found = client.job(job)
    _scale(client, found.id, found.workers or found.limits.workers, None, False, as_json)


@click.command()
@job_argument
@with_client
def unpin(client: Client, job: str) -> None:
    """Hand a job's size back to its policy."""
    found = client.unpin(job)
    click.echo(f"{found.id} is sized by the {found.policy} policy again.")


@click.command()
@job_argument
@click.option("--min-workers", type=WORKERS, help="The smallest size that it may take.")
@click.option("--max-workers", type=WORKERS, help="The largest size that it may take.")
@click.option("--stretch", type=Number(min=1), help="How much longer than at fixed size it may take, such as 1.10.")
@reference_time_option
@reference_iterations_option
@max_time_option
@max_cost_option
@priority_option
@json_option
@with_client
def limits(client: Client, job: str, as_json: bool, **given: Any) -> None:
    """Show or change the limits and the priority of a job, even while it runs."""
    changes = any(value is not None for value in given.values())
    found = client.set_limits(job, **given) if changes else client.job(job)
    now = found.limits
    if as_json:
        return output.print_json(now)
    click.echo(
        f"{found.id} may have {now.min_workers} to {now.max_workers} workers, "
        f"and take {now.stretch:.2f} times as long as with {now.workers}."
    )
    if now.priority or given["priority"] is not None:
        click.echo(f"Its priority is {now.priority}.")
    if reference := output.reference(now):
        click.echo(f"Its reference time is {reference}.")
    if now.max_time_s is not None:
        held, most = output.duration(found.run_s), output.duration(now.max_time_s)
        click.echo(f"It has held workers for {held}, and is suspended at {most}.")
    if now.max_cost is not None:
        click.echo(f"It has used {found.machine_minutes:.2f} machine-minutes, and is suspended at {now.max_cost:g}.")


def _print_state(job: api.JobStatus) -> None:
    if job.state == "suspending" and job.stop_cause == "cancel":
        click.echo(f"{job.id} is being cancelled: {job.reason}.")
    else:
        click.echo(f"{job.id} is {job.state}" + (f": {job.how_to_resume}." if job.how_to_resume else "."))


def _wait_while(client: Client, job: api.JobStatus, states: set[api.JobState], title: str) -> api.JobStatus:
    with Bar(f"{title} {job.id}") as bar:
        while job.state in states:
            bar.show(job.reason)
            time.sleep(0.2)
            job = client.job(job.id)
    return job


@click.command()
@job_argument
@wait_option
@with_client
def suspend(client: Client, job: str, wait: bool) -> None:
    """Save a job and free its workers, until it is resumed."""
    found = client.suspend(job)
    if wait:
        found = _wait_while(client, found, {"suspending"}, "Suspending")
        if found.state not in ("suspended", "completed"):
            raise ClientError(f"{found.id} was not suspended; it is {found.state}: {found.reason}")
    _print_state(found)


def _each(
    jobs: Sequence[str], request: Callable[[str], api.JobStatus], in_order: bool = False
) -> Iterator[api.JobStatus]:
    """Makes the requests side by side. One mistyped name must not hold up the other jobs, so refusals come last."""
    refusals = []
    with ThreadPoolExecutor(1 if in_order else _REQUESTS_AT_ONCE) as pool:
        for answer in [pool.submit(request, job) for job in jobs]:
            try:
                yield answer.result()
            except RefusedError as error:
                refusals.append(str(error))
    if refusals:
        raise ClientError("; ".join(refusals))


@click.command()
@click.argument("jobs", metavar="JOB...", nargs=-1)
@click.option("--all", "all_stopped", is_flag=True, help="Every job that `ebbtide down` suspended.")
@max_time_option
@max_cost_option
@folders_option
@unsaved_option
@click.option(
    "--new-arithmetic",
    is_flag=True,
    help="Let the job go on with machines that compute differently from those that saved its state. "
    "Its last digits may change.",
)
@wait_option
@with_client
def resume(client: Client, jobs: tuple[str, ...], all_stopped: bool, wait: bool, **change: Any) -> None:
    """Continue suspended, failed or cancelled jobs from where they were saved."""
    if bool(jobs) == all_stopped:
        raise click.UsageError("name the jobs to resume, or give --all")
    chosen = jobs or [job.id for job in client.fleet().jobs if job.stop_cause == "shutdown"]
    if not chosen:
        click.echo("No job is left that `ebbtide down` suspended.")
    # A cancelled job can be resumed only after those that it awaits.
    for found in _each(chosen, lambda job: client.resume(job, **change), in_order=bool(jobs)):
        if found.state == "recovering" and found.reason:  # it was not stopped, so the resume may give something up
            output.remark(f"{found.id}: {found.reason}.")
        if wait:
            found = _wait_while(client, found, {"queued", "starting", "recovering"}, "Resuming")
            if found.state not in ("running", "completed"):
                raise ClientError(f"{found.id} did not resume; it is {found.state}: {found.reason}")
        _print_state(found)
        if any(change.values()) and found.spec.program:  # it had stopped for that option, and so had its `run`
            output.remark(f"`ebbtide attach {found.id}` takes up its output and files.")


@click.command()
@click.argument("jobs", metavar="JOB...", nargs=-1, required=True)
@click.option("--now", is_flag=True, help="Do not wait for running jobs to save. They keep their last checkpoints.")
@with_client
def cancel(client: Client, jobs: tuple[str, ...], now: bool) -> None:
    """End jobs, and free their workers.

    A running job saves first, however long that takes. It keeps its checkpoints, and `ebbtide resume` continues it.
    A pattern, such as 'case-*', means all your unfinished jobs whose names match.
    """
    unfinished = set(get_args(api.JobState)) - api.ENDED
    chosen = client.select(*jobs, states=unfinished, older=True)
    for found in _each(chosen, partial(client.cancel, now=now, wait=False)):
        is_saving = found.stop_cause == "cancel"
        if is_saving:
            output.remark(f"{found.id} is still saving. `ebbtide cancel --now {found.id}` gives that work up.")
        _print_state(_wait_while(client, found, {"suspending"}, "Cancelling") if is_saving else found)
