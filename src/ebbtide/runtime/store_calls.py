"""Tells the agent and the coordinator how this process's calls to the checkpoint store fare.

A bucket's client has time limits. A call on a folder can block for ever, as on a hard NFS mount that is cut off, and
nothing can end it. So such a call is reported as a failure for as long as it lasts.

The controller moves a job off a machine whose calls keep failing. Uploads also fail on a store that is only busy, so
the agent hears of a failure only if a probe then fails too: the empty write with which the controller tests the store.
"""

import threading
from collections.abc import Callable
from typing import Any

from ebbtide.base.trouble import Trouble
from ebbtide.store.blobs import Blobs, BlobsError, StoreFullError

SILENT_S, REPORT_EVERY_S = 20.0, 5.0

_to_agent: list[tuple[Callable[[str | None], None], Callable[[], None]]] = []
_to_task: list[Callable[[Trouble], None]] = []
_thread = threading.local()


def report_calls_to(on_call: Callable[[str | None], None], probe: Callable[[], None]) -> None:
    """After each of this process's calls to the store, `on_call` gets the cause if both it and `probe` have failed."""
    _to_agent[:] = [(on_call, probe)]


def report_silences_to(on_trouble: Callable[[Trouble], None]) -> None:
    _to_task[:] = [on_trouble]


def report_call(trouble: str | None, is_probe: bool = False) -> None:
    for on_call, probe in _to_agent:
        on_call(trouble if trouble and (is_probe or _fails(probe)) else None)


def _fails(probe: Callable[[], None]) -> bool:
    _thread.is_probing = True
    try:
        probe()
    except BlobsError as error:
        return not isinstance(error, StoreFullError)
    finally:
        _thread.is_probing = False
    return False


class WatchedStore:
    """Passes each call on to the store, and reports one that does not return."""

    def __init__(self, blobs: Blobs) -> None:
        self._blobs = blobs

    def __getattr__(self, method: str) -> Callable[..., Any]:
        getattr(self._blobs, method)  # raises, if the store has no such method

        def call(*args: Any, **options: Any) -> Any:
            has_returned, is_probe = threading.Event(), getattr(_thread, "is_probing", False)
            (watch := threading.Thread(target=_watch, args=[has_returned, is_probe], daemon=True)).start()
            try:
                return getattr(self._blobs, method)(*args, **options)
            finally:
                has_returned.set()
                watch.join()  # a template must have no thread when it forks

        return call


def _watch(has_returned: threading.Event, is_probe: bool) -> None:
    wait_s, cause = SILENT_S, f"a call on the checkpoint store has not returned for over {SILENT_S:g} s"
    while not has_returned.wait(wait_s):
        wait_s = REPORT_EVERY_S
        for on_trouble in _to_task:
            on_trouble(Trouble(cause))
        report_call(cause, is_probe)
