"""`ebbtide check` for blocks that are greenlets. `runs` compares a plain run with one whose blocks move."""

from ebbtide.job.check.runs import check
from ebbtide.job.differences import Report

__all__ = ["Report", "check"]
