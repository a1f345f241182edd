"""`ebbtide run`, which takes the place of `mpiexec`."""

import contextlib
import os
import shutil
import sys
import tempfile
import threading
from collections.abc import Iterator
from typing import Any

import click

from ebbtide.cli import output
from ebbtide.cli.options import WORKERS, json_option, with_client
from ebbtide.cli.submit import finish, job_options, running_user_code
from ebbtide.client import Client

SLOW_INPUT_S = 2.0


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

    with _standard_input() as stdin, running_user_code():
        config = JobConfig(stdin=stdin, **{key: value for key, value in given.items() if value is not None})
        job = client.submit_config(config, submission_id)
    if parsable:
        click.echo(job.id)
    else:
        finish(client, job, as_json=as_json, show_result=False)


@contextlib.contextmanager
def _standard_input() -> Iterator[str | None]:
    """Yields a file with all of it, since a rank that is rolled back reads a part of it again."""
    if sys.stdin is None or sys.stdin.isatty():
        yield None
        return
    waiting = "ebbtide: waiting for the end of standard input. If the program reads none, add `< /dev/null`."
    (remark := threading.Timer(SLOW_INPUT_S, output.remark, [waiting])).start()
    with tempfile.NamedTemporaryFile(prefix="ebbtide-stdin-") as copy:
        try:
            shutil.copyfileobj(sys.stdin.buffer, copy)
        finally:
            remark.cancel()
        copy.flush()
        yield copy.name if os.path.getsize(copy.name) else None
