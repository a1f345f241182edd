"""Holds a recorded history against the promises. docs/promises.md lists the checks.

Nothing here imports the rest of Ebbtide: it knows the system only by what the parties wrote down. Order comes from
the lines of one file and from the numbers of leaders, terms, epochs and iterations. Where two files' clocks have to be
compared, they may differ by `reading.SKEW_S`.
"""

from .reading import HistoryError
from .run import audit
from .verdict import CHECKS, Check, Verdict

__all__ = ["CHECKS", "Check", "HistoryError", "Verdict", "audit"]
