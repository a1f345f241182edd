"""Lets a block that is being restored wait for room on a full disk."""

import sys
import time
from collections.abc import Callable
from typing import ParamSpec, TypeVar

from ebbtide.base.diskspace import is_full

PATIENCE_S = 300.0  # the files may never fit, so the job fails in the end
_LONGEST_PAUSE_S = 5.0

P = ParamSpec("P")
T = TypeVar("T")


def patiently(write: Callable[P, T], *args: P.args, **options: P.kwargs) -> T:
    """Repeats the call for as long as it fails for lack of room."""
    began, pause_s = time.monotonic(), 0.0
    while True:
        try:
            return write(*args, **options)
        except Exception as error:
            if not is_full(cause := error.__cause__ or error) or time.monotonic() - began > PATIENCE_S:
                raise
            if not pause_s:
                print(f"ebbtide: a block waits up to {PATIENCE_S:.0f} s for room: {cause}", file=sys.stderr, flush=True)
        time.sleep(pause_s := min(2 * pause_s + 0.1, _LONGEST_PAUSE_S))
