"""The command that sends changed files to a job."""

import click

from ebbtide.cli import output
from ebbtide.cli.manage import wait_option
from ebbtide.cli.options import job_argument, json_option, with_client
from ebbtide.cli.output import Bar
from ebbtide.client import Client, ClientError


@click.command()
@job_argument
@click.argument("files", metavar="FILE...", nargs=-1, required=True)
@click.option("--as", "name", metavar="NAME", help="The one FILE's name in the job's directory, if that is another.")
@wait_option
@click.option("--request-id", help="Any name for this request. Repeating it takes no further effect.")
@json_option
@with_client
def put(
    client: Client,
    job: str,
    files: tuple[str, ...],
    name: str | None,
    wait: bool,
    request_id: str | None,
    as_json: bool,
) -> None:
    """Send changed or new files to a job, to steer it.

    The job has a copy of its directory, so it does not see your edits until you put them. All its ranks get the
    files together, at the next boundary; or, if it is not running, when it starts or is resumed. They stay in force
    after a rollback. A folder stands for all the files in it.
    """
    if name is not None and files[1:]:
        raise click.UsageError("--as names one file or folder")
    job = client.job(job).id
    edit = client.put(job, files if name is None else {name: files[0]}, key=request_id)
    if wait:
        with Bar(f"Waiting for {job} to take edit {edit.number}"):
            edit = client.wait_edited(job, edit.number)
        if edit.state not in ("taken", "unsaved") or edit.is_early:
            found = client.job(job)
            raise ClientError(f"{job} is {found.state}, and edit {output.edit(edit)}")
    if as_json:
        return output.print_json(edit)
    click.echo(f"{job}: edit {output.edit(edit)}.")
