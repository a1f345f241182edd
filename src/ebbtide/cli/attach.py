"""`ebbtide attach`, and what it shares with `run`: following a job to its stop, with its output and its files."""

import os
import signal
import sys
import time
from contextlib import suppress
from http import HTTPStatus

import click

from ebbtide.cli import output
from ebbtide.cli.delivery import Delivery
from ebbtide.cli.options import job_argument, json_option, with_client
from ebbtide.cli.outages import UNKNOWN_END, exiting_if_unreachable, following, holding_up_down
from ebbtide.cli.outside_locks import LockWarning
from ebbtide.cli.relay import Relay, say
from ebbtide.cli.standard_input import Forwarder
from ebbtide.cli.stop_signals import Signalled, StopSignals
from ebbtide.client import Client, ClientError, RefusedError
from ebbtide.protocol import api

INCOMPLETE = os.EX_IOERR  # the program has ended, but some of its output or files did not arrive
LOOK_EVERY_S = 0.5  # at whether the output can still be written
EXPLAIN_WAIT_S = 20.0  # a job that is still queued by then says why, and again each time that its wait has tripled


@click.command()
@job_argument
@json_option
@with_client
def attach(client: Client, job: str, as_json: bool) -> None:
    """Take up a job's output, files and exit status again.

    The output goes on from where your last `run` or `attach` stopped. The files come to the directory from which the
    job was submitted, wherever you give this command. Ctrl-C cancels the job, and a hangup leaves it running.
    """
    with exiting_if_unreachable(job):
        status = client.job(job)
    if status.owner != api.token_holder(client.access.token):
        raise ClientError(f"{status.id} is {status.owner}'s; `ebbtide logs -f` and `ebbtide result --files` read it")
    if not status.spec.directory_names:
        raise ClientError(f"{status.id} has no directory to come back to; use `ebbtide wait` and `ebbtide result`")
    delivery = Delivery(status, takes_up=True)
    with (signals := StopSignals()).handled():
        try:
            anew = ", whose output begins at its start, since you have had none of it here" * delivery.is_first
            say(f"attached to {status.id}{anew}")
            sys.exit(see_through(client, status, delivery, as_json, signals))
        except Signalled:
            with suppress(Signalled):
                leave(client, status.id, signals)
            signals.die()


def see_through(
    client: Client, job: api.JobStatus, delivery: Delivery, as_json: bool, signals: StopSignals, has_input: bool = False
) -> int:
    """Follows the job until it stops, and returns the exit status."""
    from ebbtide.cli.syncing import Syncer

    began, explain_after_s = time.monotonic(), EXPLAIN_WAIT_S
    lock_warning = LockWarning(say)
    with following(client, job) as (patient, _):
        relay = Relay(patient, job.id, delivery, all_to_stderr=as_json)
        forwarder, syncer = Forwarder(patient, job.id, signals.has_come), Syncer(patient, job)
        with suppress(Signalled):
            if has_input:
                forwarder.start()
            while not (job.has_stopped or relay.write_error or forwarder.error):
                syncer.follow(job)
                job = patient.job(job.id, wait_s=LOOK_EVERY_S)
                lock_warning.follow(job)
                if job.state == "queued" and (waited_s := time.monotonic() - began) > explain_after_s:
                    say(f"{job.id} is queued: {job.reason}")
                    explain_after_s = 3 * waited_s
            signals.first_interrupts = False
        input_error = None if job.has_stopped else forwarder.error
        if not job.has_stopped:
            job = leave(client, job.id, signals, relay.has_hung_up) or job
        if input_error and job.exit_status is None:
            say(f"its standard input could not be passed on: {input_error}")
        on_input = [] if job.state == "completed" else forwarder.cut()
        if not job.has_stopped:
            for remark in on_input:
                say(remark)
            return signals.die() if signals.first else UNKNOWN_END
        with holding_up_down(patient, job):
            # The files come first, since the job can be resumed while a slow reader holds the output up.
            failures = [] if delivery.has_files else syncer.finish(job.exit_status)
            if not failures and job.state == "completed":
                delivery.note_files(job)
                syncer.forget()
            failures += relay.finish(job)
    delivery.close()
    is_incomplete = bool(failures)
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
    if job.state == "completed" or job.exit_status:
        return INCOMPLETE if is_incomplete else job.exit_status or 0
    return 1 if job.state in api.ENDED else UNKNOWN_END


def status_if_any(client: Client, job: str) -> api.JobStatus | None:
    try:
        return client.job(job)
    except RefusedError as error:
        if error.status != HTTPStatus.NOT_FOUND:
            raise
        return None


def leave(client: Client, job: str, signals: StopSignals, has_hung_up: bool = False) -> api.JobStatus | None:
    """Cancels the job, unless the terminal has gone. None if the job was never made, or may still run."""
    if signals.first == signal.SIGHUP or (has_hung_up and not signals.first):
        with suppress(ClientError):
            if status_if_any(client.with_patience(0), job) is None:
                return None
        say(f"detached from {job}, which runs on. Take it up with `ebbtide attach {job}`")
        return None
    try:
        if (status := status_if_any(client, job)) is None or status.has_stopped:
            return status
        return _cancel(client, job)
    except (ClientError, Signalled):
        say(f"{job} may still be running, and billed. End it with `ebbtide cancel {job}`")
        return None


def _cancel(client: Client, job: str) -> api.JobStatus:
    """Only Ctrl-C gives the save up. After any other signal the job goes on saving, and is then cancelled."""
    say(f"cancelling {job}, which saves its work first")
    try:
        return client.cancel(job)
    except Signalled as signalled:
        if signalled.number != signal.SIGINT:
            raise
    say(f"giving up the save of {job}, which keeps its last checkpoint")
    return client.with_patience(0).cancel(job, now=True)


def _remarks_on_end(job: api.JobStatus) -> list[str]:
    """A program's own exit is named in its log, and needs a remark only if there is saved work to go back to."""
    if not job.how_to_resume:
        return []
    if job.exit_status:
        return [job.how_to_resume] if job.saved else []
    cause = (job.error or job.reason).rstrip()
    return [f"{job.id} {job.state}" + (f": {cause}" if cause else ""), job.how_to_resume]
