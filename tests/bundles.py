"""Packs and loads small jobs in the test's own process."""

import importlib.util
import io

from ebbtide.job.loading import shipping
from ebbtide.job.loading.program import Program, split_target
from ebbtide.job.loading.project import plan


def bundle(target, include=()):
    """The job's files as a zip in memory, and the job's entry within it."""
    chosen = plan(target, include)
    shipping.write(chosen, archive := io.BytesIO())
    return archive.getvalue(), chosen.entry


def load(folder, entry, params):
    """The job object. With no folder, `entry` is FILE.py:Class or installed.module:Class."""
    if folder is None:
        source, name = split_target(entry)
        spec = None if source.endswith(".py") else importlib.util.find_spec(source)
        chosen = plan(f"{spec.origin}:{name}" if spec else entry)
        folder, entry = chosen.root, chosen.entry
    with Program(folder, entry) as program:
        return program.build(params)
