"""`ebbtide check`. `runs` compares a plain run of a job with one whose blocks move, and `advice` reads its source."""

from ebbtide.job.check.runs import Report, check

__all__ = ["Report", "check"]
