"""Jobs run on while no controller answers, so a command that follows one does too."""

import contextlib
import os
import sys
import threading
from collections.abc import Iterator

from ebbtide.cli import output
from ebbtide.client import Client, ClientError, UnreachableError
from ebbtide.protocol import api

OUTAGE_S = 3600.0
AFTER_DOWN_S = 5.0  # the patience with a controller that is being stopped on purpose
STILL_HERE_S = 0.5
UNKNOWN_END = os.EX_TEMPFAIL  # the exit status after a longer outage, which a script can tell from a failed job's


@contextlib.contextmanager
def following(client: Client, job: str | api.JobStatus) -> Iterator[tuple[Client, api.JobStatus]]:
    """Yields a client that waits out an outage, and the job's status."""
    with exiting_if_unreachable(job if isinstance(job, str) else job.id):
        yield client.with_patience(OUTAGE_S), client.job(job) if isinstance(job, str) else job


@contextlib.contextmanager
def exiting_if_unreachable(jobs: str) -> Iterator[None]:
    try:
        yield
    except UnreachableError as error:
        output.remark(f"Error: {error}")
        output.remark(f"{jobs} may still be running. If the cluster is down, start it with `ebbtide up`.")
        sys.exit(UNKNOWN_END)


@contextlib.contextmanager
def holding_up_down(client: Client, job: api.JobStatus) -> Iterator[None]:
    """`down` keeps the controller up, for a while, as long as somebody waits for a job that it has suspended."""

    def keep_waiting() -> None:
        with contextlib.suppress(ClientError):
            while not done.wait(STILL_HERE_S):
                client.job(job.id, wait_s=0.01)

    done = threading.Event()
    if job.stop_cause == "shutdown":
        client.set_patience(AFTER_DOWN_S)
        threading.Thread(target=keep_waiting, daemon=True).start()
    try:
        yield
    finally:
        done.set()
