"""The command that continues a job which has stopped for want of an option."""

import shlex

from ebbtide.base.job_ids import plain_id

LOCAL_JOB = "1.local"  # the full id of a job that runs on the caller's computer, where nothing can be resumed


def resume_command(job: str) -> str:
    return f"ebbtide resume {plain_id(job)}"


def go_on_with(job: str, *options: str) -> str:
    """A clause for an error. `job` is a full id, or empty if the job has not been submitted."""
    words = shlex.join(options)
    return f"give `{words}`" if job in ("", LOCAL_JOB) else f"go on with `{resume_command(job)} {words}`"
