"""`ebbtide run`, which takes the place of `mpiexec`."""

from typing import Any

import click

from ebbtide.cli.options import WORKERS, json_option, with_client
from ebbtide.cli.standard_input import standard_input
from ebbtide.cli.submit import finish, job_options, running_user_code
from ebbtide.client import Client


@click.command(context_settings={"allow_interspersed_args": False})
@click.option("-n", "-np", "--ranks", "workers", type=WORKERS, required=True, help="Its ranks, and its fixed size.")
@click.option("--include", multiple=True, metavar="PATH", help="Ship this even if it is ignored or large. Repeatable.")
@job_options
@click.option("--parsable", is_flag=True, help="Print only the job's id, and return at once.")
@json_option
@click.argument("command", nargs=-1, required=True, metavar="-- PROGRAM [ARGUMENT]...")
@with_client
def run(client: Client, submission_id: str | None, parsable: bool, as_json: bool, **given: Any) -> None:
    """Run an MPI program unchanged, in place of mpiexec.

    The current directory goes with it, less what .ebbtideignore lists. Standard input goes to rank 0.
    """
    from ebbtide.client.submission import JobConfig

    with standard_input() as stdin, running_user_code():
        config = JobConfig(stdin=stdin, **{key: value for key, value in given.items() if value is not None})
        job = client.submit_config(config, submission_id)
    if parsable:
        click.echo(job.id)
    else:
        finish(client, job, as_json=as_json, show_result=False)
