"""Commands that take a job's code, or follow it to its end: submit and wait."""

import contextlib
import logging
import sys
import threading
from collections.abc import Callable, Iterator
from functools import partial
from typing import TYPE_CHECKING, Any, get_args

import click
from msgspec import structs

from ebbtide.cli import output
from ebbtide.cli.options import (
    POSITIVE,
    WORKERS,
    Command,
    Number,
    env_option,
    environment_option,
    folders_option,
    json_option,
    max_cost_option,
    max_time_option,
    own_option,
    params_option,
    policy_options_option,
    priority_option,
    reference_iterations_option,
    reference_time_option,
    unsaved_option,
    with_client,
)
from ebbtide.cli.outages import exiting_if_unreachable, following, holding_up_down
from ebbtide.cli.output import Bar
from ebbtide.cli.outside_locks import LockWarning
from ebbtide.cli.results import remark_on_files, show_short_result
from ebbtide.cli.status import size
from ebbtide.client import Client, ClientError
from ebbtide.protocol import api

if TYPE_CHECKING:
    from ebbtide.client.submission import JobConfig

LOOK_AT_ALL_S = 2.0  # for those that have ended, among several jobs
RESULT_LINES = 20

include_option = click.option(
    "--include", multiple=True, metavar="PATH", help="Ship this file, folder or pattern from FILE's folder. Repeatable."
)
_JOB_OPTIONS = [
    click.option("--min-workers", type=WORKERS, help="The smallest size that it may take. [default: 1]"),
    click.option(
        "--max-workers", type=WORKERS, help="The largest size that it may take. [default: one worker a block or rank]"
    ),
    click.option(
        "--stretch", type=Number(min=1), help="How much longer than at fixed size it may take. [default: 1.10]"
    ),
    click.option(
        "--threads",
        type=WORKERS,
        help="The threads of each rank, and a worker's cores. [default: OMP_NUM_THREADS, or 1]",
    ),
    click.option("--memory", metavar="SIZE", help="The most memory that each rank will take, such as 1.5G."),
    reference_time_option,
    click.option("--policy", help="The policy that decides the job's size. [default: adaptive]"),
    policy_options_option,
    click.option("--name", help="A name for the job. [default: that of the class or program]"),
    click.option("--stall-s", type=POSITIVE, help="An iteration that takes longer counts as hung. [default: 600]"),
    max_time_option,
    max_cost_option,
    priority_option,
    click.option(
        "--preemptible/--no-preemptible",
        default=None,
        help="Let it start on any free cores, be suspended for a job that is ahead of it, and resume by itself.",
    ),
    click.option(
        "--after",
        multiple=True,
        metavar="JOB",
        help="Start once this job has completed, or all that match a pattern. Repeatable.",
    ),
    click.option(
        "--files-from", metavar="JOB", help="Start once this job has completed, with the files that it leaves."
    ),
    click.option("--array", metavar="0-19", help="Submit a job for each of these numbers, which replaces {index}."),
    env_option,
    environment_option,
    folders_option,
    own_option,
    unsaved_option,
    click.option("--submission-id", help="Any name for this submission. Repeating it makes no second job."),
]


def job_options(command: Command) -> Command:
    """Adds the options that both kinds of job have."""
    for option in reversed(_JOB_OPTIONS):
        command = option(command)
    return command


@contextlib.contextmanager
def running_user_code() -> Iterator[None]:
    """Sends the job's own prints to standard error, away from what scripts read, and shows the job's traceback."""
    from ebbtide.job.api import JobError

    try:
        with contextlib.redirect_stdout(sys.stderr):
            yield
    except JobError as error:
        raise ClientError(str(error).rstrip()) from None


@click.command()
@click.argument("target", metavar="FILE.py:Class|JOB.toml")
@params_option
@click.option("-n", "--workers", type=WORKERS, help="The size that you would run it at without Ebbtide. [default: 8]")
@job_options
@reference_iterations_option
@include_option
@click.option("--python", metavar="PATH", help="Run it in this Python or environment, which every machine must have.")
@click.option("--from", "from_job", metavar="JOB", help="Start from this job's saved state, and keep its parameters.")
@click.option(
    "--keep-iterating/--result-only",
    default=None,
    help="With --from: take more steps, or only compute the result. [default: only the result if JOB had taken its "
    "last step, unless it completed and the parameters are new]",
)
@click.option(
    "--variables",
    metavar="new",
    help="With --from: start from JOB's states and files, even if JOB had also changed variables outside its states.",
)
@click.option("--wait", is_flag=True, help="Follow the job, print its result, and exit with 0 only if it completed.")
@click.option("--parsable", is_flag=True, help="Print only the job's id.")
@json_option
@with_client
def submit(
    client: Client, target: str, submission_id: str | None, wait: bool, parsable: bool, as_json: bool, **given: Any
) -> None:
    """Ship a job's code to the cluster, and run it.

    Options override the keys of a job file. The modules that FILE.py imports from its own folder go with it.
    """
    from ebbtide.client.submission import load_job_config
    from ebbtide.job.process.fresh import IN_COMMAND

    click.get_current_context().call_on_close(partial(IN_COMMAND.reset, IN_COMMAND.set(True)))
    if parsable and as_json:
        raise click.UsageError("give --parsable or --json, not both")
    config = load_job_config(target)
    given["include"] = [*config.include, *given["include"]]
    given["own"] = [*config.own, *given["own"]]
    given["unsaved"] = [*config.unsaved, *given["unsaved"]]
    given["after"] = [*config.after, *given["after"]]
    for table in ("params", "policy_options", "env"):
        given[table] = getattr(config, table) | given[table]
    config = structs.replace(config, **{key: value for key, value in given.items() if value is not None})
    if config.array is not None:
        return submit_array(client, config, submission_id, wait=wait, parsable=parsable, as_json=as_json)
    with running_user_code():
        job = client.submit_config(config, submission_id)
    if parsable:
        click.echo(job.id)
    elif not as_json:
        limits, part = job.limits, "rank" if job.spec.program else "block"
        click.echo(
            f"Submitted {job.id} ({output.one_line(job.name)}): {output.count(job.spec.blocks, part)} on "
            f"{output.count(limits.workers, 'worker')}, free to take {limits.min_workers} to {limits.max_workers}.",
            err=wait,
        )
    if job.origin and not as_json:
        follows = (
            "computes only the result; --keep-iterating would take more steps"
            if job.origin.result_only
            else "iterates on"
        )
        output.remark(f"It starts from iteration {job.origin.iteration} of {job.from_job}, and {follows}.")
        output.remark("It takes that job's states and files, and nothing else.")
    if wait:
        finish(client, job, as_json=as_json, show_result=not parsable)
    elif as_json:
        output.print_json(job)


def submit_array(
    client: Client, config: "JobConfig", submission_id: str | None, *, wait: bool, parsable: bool, as_json: bool
) -> None:
    said = set[str]()

    def is_new(remark: logging.LogRecord) -> bool:
        is_repeated = remark.getMessage() in said
        said.add(remark.getMessage())
        return not is_repeated

    if logging.lastResort:  # which prints the remarks, most of which are the same for every job
        logging.lastResort.addFilter(is_new)
        click.get_current_context().call_on_close(partial(logging.lastResort.removeFilter, is_new))
    with running_user_code():
        jobs = client.submit_array(config, submission_id)
    for job in () if as_json else jobs:
        click.echo(job.id if parsable else f"Submitted {job.id} ({output.one_line(job.name)}).")
    if wait:
        _finish_all(client, jobs, as_json)
    elif as_json:
        output.print_json(jobs)


@click.command()
@click.argument("jobs", metavar="JOB...", nargs=-1, required=True)
@json_option
@with_client
def wait(client: Client, jobs: tuple[str, ...], as_json: bool) -> None:
    """Follow a job to its end, and exit with 0 only if it completed.

    For several jobs, or a pattern such as 'case-*', it prints a line for each, and all must complete.
    """
    with exiting_if_unreachable(", ".join(jobs)):
        chosen = client.select(*jobs)
        if len(jobs) > 1 or chosen != list(jobs):
            return _finish_all(client, [client.job(job) for job in chosen], as_json)
        finish(client, client.job(jobs[0]), as_json=as_json, show_result=True)


def _as_they_stop(client: Client, jobs: list[api.JobStatus]) -> Iterator[api.JobStatus]:
    """Watches them all at once, since the cluster may delete one that has ended while another still runs."""
    waited = {job.id: job for job in jobs}
    while waited:
        yield from (waited.pop(job.id) for job in list(waited.values()) if job.has_stopped)
        if first := next(iter(waited.values()), None):
            with following(client, first) as (patient, _):
                with contextlib.suppress(TimeoutError):
                    waited[first.id] = patient.wait(first.id, LOOK_AT_ALL_S)
                going = {job.id for job in patient.jobs(set(get_args(api.JobState)) - api.ENDED) if not job.has_stopped}
                stopped = [job.id for job in waited.values() if not (job.has_stopped or job.id in going)]
                waited |= {id: patient.job(id, wait_s=0.01) for id in stopped}  # a wait holds up `down`


def _finish_all(client: Client, jobs: list[api.JobStatus], as_json: bool) -> None:
    ended = {}
    for job in _as_they_stop(client, jobs):
        ended[job.id], cause = job, f": {job.reason}" if job.reason else "."
        output.remark(output.one_line(f"{job.id} ({job.name}) {job.state}{cause}"))
    jobs = [ended[job.id] for job in jobs]
    if as_json:
        output.print_json(jobs)
    completed = sum(job.state == "completed" for job in jobs)
    output.remark(f"{completed} of {output.count(len(jobs), 'job')} completed.")
    if completed < len(jobs):
        sys.exit(1)


def finish(client: Client, job: api.JobStatus, *, as_json: bool, show_result: bool) -> None:
    try:
        with following(client, job) as (patient, _):
            job = _follow(patient, job)
    except KeyboardInterrupt:
        output.remark(
            f"{job.id} runs on. Follow it with `ebbtide wait {job.id}`, or end it with `ebbtide cancel {job.id}`."
        )
        sys.exit(output.INTERRUPTED)
    if as_json:
        output.print_json(job)
    remark_on_files(client, job.id)
    if job.late:
        output.remark(f"{job.id} was {job.late}")
    if job.state != "completed":
        cause = (job.error or job.reason).rstrip()
        output.remark(f"{job.id} {job.state} after {output.duration(job.time_s)}" + (f": {cause}" if cause else "."))
        output.remark(f"{job.id}: {job.how_to_resume}")
        sys.exit(job.exit_status or 1)
    output.remark(
        f"{job.id} completed {output.count(job.iteration, 'iteration')} in {output.duration(job.time_s)}, with "
        f"{output.count(job.resizes, 'change')} of workers or blocks and {output.count(job.rollbacks, 'rollback')}."
    )
    if show_result and not as_json and not job.spec.program:
        try:
            show_short_result(client, job.id, RESULT_LINES)
        except ClientError as error:  # the exit status says how the job ended
            output.remark(f"Its result could not be fetched: {error}. Try `ebbtide result {job.id}`.")


def _follow(client: Client, job: api.JobStatus) -> api.JobStatus:
    def follows() -> bool:
        """The log of a job that is only suspended has no end."""
        return job.state in api.ENDED or not job.has_stopped

    with Bar(job.name) as bar:
        relay = threading.Thread(target=_print_logs, args=(client, job.id, bar, follows), daemon=True)
        relay.start()
        lock_warning = LockWarning(lambda remark: bar.say(f"ebbtide: {remark}"))
        while not job.has_stopped:
            lock_warning.follow(job)
            running = f"iteration {job.iteration}, {size(job)} workers, load {output.number(job.load)}"
            running += f"; {job.late}" if job.late else ""
            bar.show(running if job.state == "running" else f"{job.state}: {job.reason}")
            job = client.job(job.id, wait_s=0.5)
        with holding_up_down(client, job):
            relay.join()
    return job


def _print_logs(client: Client, job: str, bar: Bar, follows: Callable[[], bool]) -> None:
    try:
        for entry in client.logs(job, follow=follows):
            text = output.plain(entry.text.removesuffix("\n"))
            bar.say(text if entry.seat is not None else "ebbtide: " + text.partition("\n")[0])
    except ClientError as error:
        bar.say(f"ebbtide: some of its log is missing: {error}")
