"""The audit: checks a recorded history against the six promises. `checks.CHECKS` lists every check.

A history is a directory of JSON-lines files, one for each process. The audit imports nothing from the rest of Ebbtide,
so a bug in the system cannot hide itself by also being in the audit.

    reading, records, attempts   read the files, and index the controllers' lines and each attempt's lines
    incarnations                 tells apart jobs that had one id
    membership                   promise 1: one member set and one partition map for each iteration
    saving                       promise 2: checkpoints and rollbacks
    handoff, machines            promise 3: no worker or machine is released too early
    requests, machines           promise 4: requests take effect at most once, and no machine leaks
    capacity, cores              promise 5: jobs keep running, with their cores, when capacity runs out
    answers                      promise 6: the same bits
    faults                       counts the injected faults, and those that fell inside a handoff
    run                          calls all of these

History lines keep their stored field names: `term` is a job's attempt, `seat` is a task's number, and `leader` is a
leader term. Events are ordered by their place in one file and by those numbers. Where two files' clocks have to be
compared, they may differ by `reading.SKEW_S`.
"""

from .checks import CHECKS, Check, Verdict
from .reading import HistoryError
from .run import audit

__all__ = ["CHECKS", "Check", "HistoryError", "Verdict", "audit"]
