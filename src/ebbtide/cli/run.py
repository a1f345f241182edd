"""`ebbtide run`, which takes the place of `mpiexec`."""

import logging
import operator
import os
import secrets
import sys
import time
from collections.abc import Callable
from contextlib import nullcontext, suppress
from functools import partial
from http import HTTPStatus
from pathlib import Path
from typing import TYPE_CHECKING, Any

import click

from ebbtide.cli import output
from ebbtide.cli.logs import OWN_PREFIX
from ebbtide.cli.options import WORKERS, json_option, with_client
from ebbtide.cli.outages import UNKNOWN_END, following, holding_up_down
from ebbtide.cli.relay import Relay, say
from ebbtide.cli.standard_input import Forwarder, may_never_end, standard_input
from ebbtide.cli.stop_signals import Signalled, StopSignals
from ebbtide.cli.submit import job_options, running_user_code, submit_array
from ebbtide.client import Client, ClientError, RefusedError, UnreachableError
from ebbtide.protocol import api

if TYPE_CHECKING:
    from ebbtide.job.loading.whole_folder import Plan

INCOMPLETE = os.EX_IOERR  # the program succeeded, but some of its output or files did not arrive
LOOK_EVERY_S = 0.5  # at whether the output can still be written
EXPLAIN_WAIT_S = 20.0  # a job that is still queued by then says why, and again each time that its wait has tripled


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

    The current directory goes with it, less what .ebbtideignore lists, and the files that it writes come back.
    Standard input goes to rank 0. The exit status is the program's. Ctrl-C cancels the job.
    With --array it only submits the jobs, and reads no input.
    """
    from ebbtide.client.submission import JobConfig, prepare, with_streamed_input

    if logging.lastResort:  # which prints the remarks on a submission
        logging.lastResort.setFormatter(logging.Formatter(f"{OWN_PREFIX}%(message)s"))
        click.get_current_context().call_on_close(partial(logging.lastResort.setFormatter, None))
    if parsable and as_json:
        raise click.UsageError("give --parsable or --json, not both")
    given = {name: value for name, value in given.items() if value is not None}
    if "array" in given:
        return submit_array(client, JobConfig(**given), submission_id, wait=False, parsable=parsable, as_json=as_json)
    key = submission_id or secrets.token_hex(12)  # so that the job has an id even if the reply never comes
    signals, may_have_made_it, inputs = StopSignals(), False, dict[bytes, tuple[int, int]]()
    click.get_current_context().with_resource(signals.handled())
    try:
        streams_input = not parsable and may_never_end()
        with nullcontext() if streams_input else standard_input() as stdin, running_user_code():
            config = JobConfig(stdin=stdin, **given)
            submission = prepare(config, planning=operator.call if parsable else partial(_noting_versions, inputs))
            may_have_made_it = _status(client, client.job_id(key)) is None
            job = client.send(with_streamed_input(submission) if streams_input else submission, key)
        if parsable:
            return click.echo(job.id)
        may_have_made_it = True
        sys.exit(_see_through(client, job, inputs, as_json, signals))
    except UnreachableError as error:
        if not may_have_made_it:
            raise
        say(str(error))
        sys.exit(UNKNOWN_END)
    except Signalled:
        with suppress(Signalled):
            if may_have_made_it:
                _cancel(client, client.job_id(key))
        signals.die()


def _noting_versions(inputs: dict[bytes, tuple[int, int]], plan: Callable[..., "Plan"], *arguments: Any) -> "Plan":
    """Notes each file's version before it is read, so that no later edit goes unnoticed."""
    from ebbtide.cli.syncing import versions_of
    from ebbtide.client.own_output import output_files

    paths, root = set((chosen := plan(*arguments)).files) - output_files(), Path.cwd()
    inputs |= versions_of(root, (os.fsencode(os.path.relpath(path, root)) for path in paths))
    return chosen


def _see_through(
    client: Client, job: api.JobStatus, inputs: dict[bytes, tuple[int, int]], as_json: bool, signals: StopSignals
) -> int:
    """Follows the job until it stops, brings its files back, and returns the exit status."""
    from ebbtide.cli.syncing import Syncer

    say(f"submitted {job.id}")
    submitted_at, explain_after_s = time.monotonic(), EXPLAIN_WAIT_S
    with following(client, job) as (patient, _):
        relay = Relay(patient, job.id, all_to_stderr=as_json)
        forwarder = Forwarder(patient, job.id, signals.has_come)
        syncer = Syncer(patient, job.id, Path.cwd(), inputs)
        with suppress(Signalled):
            if job.spec.program and job.spec.program.stdin_stream:
                forwarder.start()
            while not (job.has_stopped or relay.write_error or forwarder.error):
                syncer.follow(job)
                job = patient.job(job.id, wait_s=LOOK_EVERY_S)
                if job.state == "queued" and (waited_s := time.monotonic() - submitted_at) > explain_after_s:
                    say(f"{job.id} is queued: {job.reason}")
                    explain_after_s = 3 * waited_s
            signals.first_interrupts = False
        input_error = None if job.has_stopped else forwarder.error
        if not job.has_stopped:
            job = _cancel(client, job.id) or job
        if input_error and job.exit_status is None:
            say(f"its standard input could not be passed on: {input_error}")
        on_input = [] if job.state == "completed" else forwarder.cut()
        if not job.has_stopped:
            return signals.die() if signals.first else UNKNOWN_END
        with holding_up_down(patient, job):
            # The files come first, since the job can be resumed while a slow reader holds the output up.
            failures = syncer.finish() + relay.finish(job.state in api.ENDED)
    with suppress(ClientError):
        if job.how_to_resume and client.with_patience(0).job(job.id).term != job.term:
            failures.append(f"{job.id} has been resumed meanwhile, so some of its output or files may be from then")
    on_end = _remarks_on_end(job)
    for remark in *failures, *(on_input if on_end else ()), *on_end:
        say(remark)
    if signals.first or isinstance(relay.write_error, BrokenPipeError):
        signals.die()
    if as_json:
        output.print_json(job)
    if job.state == "completed":
        return INCOMPLETE if failures else 0
    return job.exit_status or (1 if job.state in api.ENDED else UNKNOWN_END)


def _status(client: Client, job: str) -> api.JobStatus | None:
    try:
        return client.job(job)
    except RefusedError as error:
        if error.status != HTTPStatus.NOT_FOUND:
            raise
        return None


def _cancel(client: Client, job: str) -> api.JobStatus | None:
    """None if the job was never made, or may still run. In the second case it says so."""
    try:
        if (status := _status(client, job)) is None or status.has_stopped:
            return status
        say(f"cancelling {job}, which saves its work first")
        return client.cancel(job)
    except (ClientError, Signalled):
        say(f"{job} may still be running, and billed. End it with `ebbtide cancel {job}`")
        return None


def _remarks_on_end(job: api.JobStatus) -> list[str]:
    """A program's own exit is named in its log, and needs a remark only if there is saved work to go back to."""
    if not job.how_to_resume:
        return []
    if job.exit_status:
        return [job.how_to_resume] if job.saved else []
    cause = (job.error or job.reason).rstrip()
    return [f"{job.id} {job.state}" + (f": {cause}" if cause else ""), job.how_to_resume]
