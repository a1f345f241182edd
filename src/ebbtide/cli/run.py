"""`ebbtide run`, which takes the place of `mpiexec`."""

import logging
import os
import secrets
import sys
from collections.abc import Callable
from contextlib import nullcontext, suppress
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Any

import click
import msgspec
from msgspec import structs

from ebbtide.cli.attach import leave, see_through, status_if_any
from ebbtide.cli.delivery import Delivery
from ebbtide.cli.logs import OWN_PREFIX
from ebbtide.cli.options import WORKERS, json_option, with_client
from ebbtide.cli.outages import UNKNOWN_END
from ebbtide.cli.relay import say
from ebbtide.cli.standard_input import input_for_an_array, may_never_end, standard_input
from ebbtide.cli.stop_signals import Signalled, StopSignals
from ebbtide.cli.submit import job_options, running_user_code, submit_array
from ebbtide.client import Client, UnreachableError
from ebbtide.client.state import taking_turns
from ebbtide.job.spec import Step
from ebbtide.protocol import api

if TYPE_CHECKING:
    from ebbtide.job.loading.whole_folder import Plan


@click.command(context_settings={"allow_interspersed_args": False})
@click.option("-n", "-np", "--ranks", type=WORKERS, required=True, help="The number of ranks, which never changes.")
@click.option(
    "--workers",
    type=WORKERS,
    help="The job's fixed size: the cores that you would give it without Ebbtide. [default: RANKS]",
)
@click.option("--directory", metavar="FOLDER", help="The folder to run in, such as 'case{index}'. [default: this one]")
@click.option("--include", multiple=True, metavar="PATH", help="Ship this even if it is ignored or large. Repeatable.")
@job_options
@click.option("--parsable", is_flag=True, help="Print only the job's id, and return at once.")
@click.option("--step", hidden=True, help="For `srun` alone: the JSON of a `Step`.")
@json_option
@click.argument("command", nargs=-1, required=True, metavar="-- PROGRAM [ARGUMENT]...")
@with_client
def run(
    client: Client, submission_id: str | None, parsable: bool, as_json: bool, step: str | None, **given: Any
) -> None:
    """Run an MPI program unchanged, in place of mpiexec.

    The current directory goes with it, less what .ebbtideignore lists, and the files that it writes come back.
    Standard input goes to rank 0. The exit status is the program's. Ctrl-C cancels the job.
    After a hangup it runs on, and `ebbtide attach` takes it up again.
    With --array it only submits the jobs. Each gets the input, which must be a file.
    """
    from ebbtide.cli.syncing import remember_inputs
    from ebbtide.client.submission import JobConfig, prepare, with_streamed_input

    if logging.lastResort:  # which prints the remarks on a submission
        logging.lastResort.setFormatter(logging.Formatter(f"{OWN_PREFIX}%(message)s"))
        click.get_current_context().call_on_close(partial(logging.lastResort.setFormatter, None))
    if parsable and as_json:
        raise click.UsageError("give --parsable or --json, not both")
    given = {name: value for name, value in given.items() if value is not None}
    if "array" in given:
        with input_for_an_array() as stdin:
            array = JobConfig(stdin=stdin, **given)
            return submit_array(client, array, submission_id, wait=False, parsable=parsable, as_json=as_json)
    key = submission_id or secrets.token_hex(12)  # so that the job has an id even if the reply never comes
    signals, may_have_made_it, inputs = StopSignals(), False, dict[bytes, tuple[int, int]]()
    click.get_current_context().with_resource(signals.handled())
    try:
        streams_input = not parsable and may_never_end()
        turn = taking_turns(root := Path(given.get("directory", ".")).resolve(), is_shipping=True)
        with nullcontext() if streams_input else standard_input() as stdin, turn, running_user_code():
            config = JobConfig(stdin=stdin, **given)
            submission = prepare(config, planning=partial(_noting_versions, root, inputs))
            if step:
                submission = _as_a_step(submission, step)
            may_have_made_it = status_if_any(client, client.job_id(key)) is None
            job = client.send(with_streamed_input(submission) if streams_input else submission, key)
        remember_inputs(job, inputs)
        if parsable:
            return click.echo(job.id)
        may_have_made_it = True
        delivery = Delivery(job, takes_up=False)
        say(f"submitted {job.id}")
        sys.exit(see_through(client, job, delivery, as_json, signals, has_input=streams_input))
    except UnreachableError as error:
        if not may_have_made_it:
            raise
        say(str(error))
        sys.exit(UNKNOWN_END)
    except Signalled:
        with suppress(Signalled):
            if may_have_made_it:
                leave(client, client.job_id(key), signals)
        signals.die()


def _noting_versions(
    root: Path, inputs: dict[bytes, tuple[int, int]], plan: Callable[..., "Plan"], *arguments: Any
) -> "Plan":
    """Notes each file's version before it is read, so that no later edit goes unnoticed."""
    from ebbtide.cli.syncing import versions_of

    chosen = plan(*arguments)
    inputs |= versions_of(root, (os.fsencode(os.path.relpath(path, root)) for path in chosen.others))
    start = os.path.join(root, "")
    for path, seen in chosen.plain.items():
        name = path[len(start) :] if path.startswith(start) else os.path.relpath(path, root)
        inputs[os.fsencode(name)] = seen.size, seen.modified_ns
    return chosen


def _as_a_step(submission: api.Submission, step: str) -> api.Submission:
    assert submission.spec.program
    program = structs.replace(submission.spec.program, step=msgspec.json.decode(step, type=Step))
    return structs.replace(submission, spec=structs.replace(submission.spec, program=program))
