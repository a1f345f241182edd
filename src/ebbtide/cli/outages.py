"""Jobs run on while no controller answers, so a command that follows one does too."""

import contextlib
import os
import sys
from collections.abc import Iterator

from ebbtide.cli import output
from ebbtide.client import Client, UnreachableError
from ebbtide.protocol import api

OUTAGE_S = 3600.0
UNKNOWN_END = os.EX_TEMPFAIL  # the exit status after a longer outage, which a script can tell from a failed job's


@contextlib.contextmanager
def following(client: Client, job: str | api.JobStatus) -> Iterator[tuple[Client, api.JobStatus]]:
    """Yields a client that waits out an outage, and the job's status."""
    name = job if isinstance(job, str) else job.id
    try:
        yield client.with_patience(OUTAGE_S), client.job(job) if isinstance(job, str) else job
    except UnreachableError as error:
        output.remark(f"Error: {error}")
        output.remark(f"{name} may still be running. If the cluster is down, start it with `ebbtide up`.")
        sys.exit(UNKNOWN_END)
