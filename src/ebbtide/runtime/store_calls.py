"""Tells the agent and the coordinator how this process's calls to the checkpoint store fare.

A bucket's client has time limits. A call on a folder can block for ever, as on a hard NFS mount that is cut off, and
nothing can end it. So such a call is reported as a failure for as long as it lasts, and the controller moves the job.
"""

import threading
from collections.abc import Callable
from typing import Any

from ebbtide.base.trouble import Trouble
from ebbtide.store.blobs import Blobs

SILENT_S, REPORT_EVERY_S = 20.0, 5.0

_to_agent: list[Callable[[str | None], None]] = []
_to_task: list[Callable[[Trouble], None]] = []


def report_calls_to(on_call: Callable[[str | None], None]) -> None:
    """After each of this process's calls to the store, `on_call` gets the cause of its failure, if it failed."""
    _to_agent[:] = [on_call]


def report_silences_to(on_trouble: Callable[[Trouble], None]) -> None:
    _to_task[:] = [on_trouble]


def report_call(trouble: str | None) -> None:
    for on_call in _to_agent:
        on_call(trouble)


class WatchedStore:
    """Passes each call on to the store, and reports one that does not return."""

    def __init__(self, blobs: Blobs) -> None:
        self._blobs = blobs

    def __getattr__(self, method: str) -> Callable[..., Any]:
        def call(*args: Any, **options: Any) -> Any:
            has_returned = threading.Event()
            (watch := threading.Thread(target=_watch, args=[has_returned], daemon=True)).start()
            try:
                return getattr(self._blobs, method)(*args, **options)
            finally:
                has_returned.set()
                watch.join()  # a template must have no thread when it forks

        return call


def _watch(has_returned: threading.Event) -> None:
    wait_s, cause = SILENT_S, f"a call on the checkpoint store has not returned for over {SILENT_S:g} s"
    while not has_returned.wait(wait_s):
        wait_s = REPORT_EVERY_S
        report_call(cause)
        for on_trouble in _to_task:
            on_trouble(Trouble(cause))
