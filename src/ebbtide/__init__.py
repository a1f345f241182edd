"""Ebbtide grows and shrinks the worker pools of running iterative parallel jobs."""

import importlib
from typing import TYPE_CHECKING, Any

from ebbtide.job.api import Block, Job, JobError

if TYPE_CHECKING:
    from ebbtide.client import Client
    from ebbtide.job.graph import Halo, Partition
    from ebbtide.job.grid import Grid
    from ebbtide.job.local import Outcome, run
    from ebbtide.job.native import Callbacks
    from ebbtide.job.sweep import Sweep

__all__ = ["Block", "Callbacks", "Client", "Grid", "Halo", "Job", "JobError", "Outcome", "Partition", "Sweep", "run"]

# Every process of a cluster imports this package, and most need neither NumPy nor an HTTP client.
_LAZY = {
    "Callbacks": "job.native",
    "Client": "client",
    "Grid": "job.grid",
    "Halo": "job.graph",
    "Outcome": "job.local",
    "Partition": "job.graph",
    "Sweep": "job.sweep",
    "run": "job.local",
}


def __getattr__(name: str) -> Any:
    if name not in _LAZY:
        raise AttributeError(f"module 'ebbtide' has no attribute {name!r}")
    return getattr(importlib.import_module(f"ebbtide.{_LAZY[name]}"), name)
