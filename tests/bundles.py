"""Packs small jobs in the test's own process."""

import io

from ebbtide.job.loading import shipping
from ebbtide.job.loading.project import plan


def bundle(target, include=()):
    """The job's files as a zip in memory, and the job's entry within it."""
    chosen = plan(target, include)
    shipping.write(chosen, archive := io.BytesIO())
    return archive.getvalue(), chosen.entry
