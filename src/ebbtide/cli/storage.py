"""Commands for what jobs keep in the checkpoint store: storage and delete."""

import sys

import click

from ebbtide.base.text import size_text
from ebbtide.cli import output
from ebbtide.cli.options import json_option, with_client
from ebbtide.client import Client, RefusedError
from ebbtide.protocol import api

_NAMED_JOBS = 5


@click.command()
@click.option("--largest", type=click.IntRange(0, api.MAX_PAGE), default=10, help="How many ended jobs to name.")
@json_option
@with_client
def storage(client: Client, largest: int, as_json: bool) -> None:
    """Show how full the checkpoint store is, and which ended jobs and environments store the most."""
    use = client.storage(largest)
    if as_json:
        return output.print_json(use)
    unknown = "unknown; state `tuning.store_capacity_gib`, so that room is kept for running jobs"
    output.print_fields(
        [
            ("Stored", size_text(use.used_bytes)),
            ("Shared", f"{size_text(use.shared_bytes)} of that, in libraries and environments"),
            (
                "Unfinished",
                f"{size_text(use.unfinished_bytes)} in writes and uploads; abandoned ones go within an hour",
            ),
            ("Free", unknown if use.free_bytes is None else size_text(use.free_bytes)),
            ("Reserved", f"{size_text(use.reserved_bytes)} for running jobs; with less free, new jobs are refused"),
        ]
    )
    if use.largest:
        click.echo()
        output.print_table(
            ["ID", "NAME", "STATE", ">STORED", "ENDED"],
            (
                [job.id, job.name, job.state, size_text(job.stored_bytes), output.moment(job.finished_at)]
                for job in use.largest
            ),
        )
    if use.environments:
        click.echo()
        output.print_table(
            [">ENVIRONMENT", "KEPT FOR"], ([size_text(one.stored_bytes), _some(one.jobs)] for one in use.environments)
        )


def _some(jobs: list[str]) -> str:
    more = f" and {len(jobs) - _NAMED_JOBS} more" if len(jobs) > _NAMED_JOBS else ""
    return ", ".join(jobs[:_NAMED_JOBS]) + more


@click.command()
@click.argument("jobs", metavar="JOB...", nargs=-1, required=True)
@click.option("-y", "--yes", is_flag=True, help="Do not ask before deleting the jobs that a pattern matches.")
@with_client
def delete(client: Client, jobs: tuple[str, ...], yes: bool) -> None:
    """Delete ended jobs for good, with their results, checkpoints and logs.

    A pattern, such as 'case-*', means all your ended jobs whose names match.
    """
    chosen = client.select(*jobs, states=api.ENDED, older=True)
    if not yes and set(chosen) != set(jobs):
        amount = output.count(len(chosen), "job")
        if not sys.stdin.isatty():
            raise click.UsageError(f"that would delete {amount} for good; add --yes")
        click.confirm(f"Delete {amount} for good?", abort=True, err=True)
    refused = False
    for job in client.ids_of(*chosen):
        try:
            (deletion,) = client.delete(job)
        except RefusedError as error:
            refused = True
            output.remark(f"Error: {error}")
        else:
            if deletion.denial:
                refused = True
                output.remark(
                    f"Error: {deletion.job} is off the list, but its data stays until this is mended: {deletion.denial}"
                )
                continue
            later = "" if deletion.erased else ". Its space will be freed as soon as the checkpoint store allows"
            output.remark(f"Deleted {deletion.job}{later}.")
    if refused:
        sys.exit(1)
