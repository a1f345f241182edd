"""Commands that change a job: scale, pin, unpin, limits, suspend, resume and cancel."""

import time

import click

from ebbtide.cli import output
from ebbtide.cli.options import WORKERS, Number, job_argument, json_option, with_client
from ebbtide.client import Client, ClientError, RefusedError
from ebbtide.protocol import api

wait_option = click.option("--wait", is_flag=True, help="Return only once it has happened.")


def _scale(client: Client, job: str, workers: int, key: str | None, wait: bool, as_json: bool) -> None:
    job = client.job(job).id
    request = client.scale(job, workers, key=key)
    if wait and request.state == "queued":
        from ebbtide.cli.progress import Bar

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
@click.option("--max-workers", type=WORKERS, help="The largest.")
@click.option("--stretch", type=Number(min=1), help="How much longer than at fixed size it may take, such as 1.10.")
@json_option
@with_client
def limits(
    client: Client, job: str, min_workers: int | None, max_workers: int | None, stretch: float | None, as_json: bool
) -> None:
    """Show or change the limits of a job, even while it runs."""
    if min_workers or max_workers or stretch:
        found = client.set_limits(job, min_workers=min_workers, max_workers=max_workers, stretch=stretch)
    else:
        found = client.job(job)
    now = found.limits
    if as_json:
        return output.print_json(now)
    click.echo(
        f"{found.id} may have {now.min_workers} to {now.max_workers} workers, "
        f"and take {now.stretch:.2f} times as long as with {now.workers}."
    )


def _wait_while(client: Client, job: api.JobStatus, states: set[api.JobState], title: str) -> api.JobStatus:
    from ebbtide.cli.progress import Bar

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
    click.echo(f"{found.id} is {found.state}, with {output.count(found.saved or 0, 'iteration')} saved.")


@click.command()
@job_argument
@wait_option
@with_client
def resume(client: Client, job: str, wait: bool) -> None:
    """Continue a suspended job from where it was saved."""
    found = client.resume(job)
    if wait:
        found = _wait_while(client, found, {"queued", "starting", "recovering"}, "Resuming")
        if found.state not in ("running", "completed"):
            raise ClientError(f"{found.id} did not resume; it is {found.state}: {found.reason}")
    click.echo(f"{found.id} is {found.state}.")


@click.command()
@click.argument("jobs", metavar="JOB...", nargs=-1, required=True)
@with_client
def cancel(client: Client, jobs: tuple[str, ...]) -> None:
    """End jobs, and free their workers."""
    refusals = []
    for job in jobs:
        try:
            found = client.cancel(job)
        except RefusedError as error:  # one mistyped name must not leave the other jobs running
            refusals.append(str(error))
        else:
            click.echo(f"{found.id} is {found.state}.")
    if refusals:
        raise ClientError("; ".join(refusals))
