"""Ebbtide grows and shrinks the worker pools of running iterative parallel jobs."""

import importlib
import sys
from typing import TYPE_CHECKING, Any

from ebbtide.base.old_names import OldNameFinder
from ebbtide.job import selection
from ebbtide.job.api import PROC_NULL, Block, Group, Job, JobError, Request

if TYPE_CHECKING:
    from ebbtide.client import Client
    from ebbtide.job.graph import Graph
    from ebbtide.job.grid import Grid
    from ebbtide.job.inputs import Input
    from ebbtide.job.local import run
    from ebbtide.job.outcome import Outcome
    from ebbtide.job.ranks.inventory import scratch
    from ebbtide.job.ranks.native import scratch_library
    from ebbtide.job.ranks.sharing import once
    from ebbtide.job.sharing import shared
    from ebbtide.job.sweep import Sweep

__all__ = [
    "PROC_NULL",
    "Block",
    "Client",
    "Graph",
    "Grid",
    "Group",
    "Input",
    "Job",
    "JobError",
    "Outcome",
    "Request",
    "Sweep",
    "once",
    "run",
    "scratch",
    "scratch_library",
    "shared",
]

sys.meta_path.insert(0, OldNameFinder())

# Every process of a cluster imports this package, and most need neither NumPy nor an HTTP client.
_LAZY = {
    "Client": "client",
    "Graph": "job.graph",
    "Grid": "job.grid",
    "Input": "job.inputs",
    "Outcome": "job.outcome",
    "Sweep": "job.sweep",
    "once": "job.ranks.sharing",
    "run": "job.local",
    "scratch": "job.ranks.inventory",
    "scratch_library": "job.ranks.native",
    "shared": "job.sharing",
}
_WITH_PROCESSES = dict.fromkeys(["once", "scratch", "scratch_library"], "job.sharing") | {"run": "rank.local"}


def __getattr__(name: str) -> Any:
    if name not in _LAZY:
        raise AttributeError(f"module 'ebbtide' has no attribute {name!r}")
    homes = _LAZY | _WITH_PROCESSES if selection.runtime() == "processes" else _LAZY
    return getattr(importlib.import_module(f"ebbtide.{homes[name]}"), name)
