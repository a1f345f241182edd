"""Runs a seat's calls to the checkpoint store in the background."""

import asyncio
import contextlib
import functools
import threading
import time
from collections.abc import Callable
from typing import ParamSpec

from ebbtide.net.pace import Pace
from ebbtide.net.throttle import throttled
from ebbtide.runtime.patience import keep_trying
from ebbtide.runtime.seat import Seat
from ebbtide.store.blobs import UPLOADS_AT_ONCE, S3Spec, open_blobs
from ebbtide.store.checkpoint import DamagedError, Shelf

AFTER_BOUNDARY_S = 0.02  # an upload lets the workers get into the iteration first, since there all wait for the slowest

P = ParamSpec("P")


class Errands:
    """An errand is tried until the store answers, however long that takes. Callbacks run on the event loop."""

    def __init__(self, seat: Seat, on_delayed: Callable[[str], None], on_damaged: Callable[[str], None]) -> None:
        self._seat, self._on_delayed, self._on_damaged = seat, on_delayed, on_damaged
        self._loop = asyncio.get_running_loop()
        self.pace = Pace()

    def start(self, errand: Callable[[Shelf], None]) -> None:
        threading.Thread(target=self._run, args=(errand,), name="store", daemon=True).start()

    def upload(self, errand: Callable[[Shelf], None], size: int) -> None:
        """As `start`, but at `pace` if the store is across a network."""
        spec = self._seat.ticket.blobs
        self.pace.begin(size / UPLOADS_AT_ONCE)

        def paced(shelf: Shelf) -> None:
            if self.pace.urgency != "hurry":
                time.sleep(AFTER_BOUNDARY_S)
            with throttled(spec.ports, self.pace) if isinstance(spec, S3Spec) else contextlib.nullcontext():
                errand(shelf)

        self.start(paced)

    def answer(self, callback: Callable[P, None], *args: P.args, **kwargs: P.kwargs) -> None:
        self._loop.call_soon_threadsafe(functools.partial(callback, *args, **kwargs))

    @functools.cached_property
    def _shelf(self) -> Shelf:
        return Shelf(open_blobs(self._seat.ticket.blobs), self._seat.order.job)

    def _run(self, errand: Callable[[Shelf], None]) -> None:
        try:
            keep_trying(lambda: errand(self._shelf), lambda cause: self.answer(self._on_delayed, cause))
        except DamagedError as error:
            self.answer(self._on_damaged, str(error))
        except Exception as error:
            self.answer(_reraise, error)


def _reraise(error: Exception) -> None:
    raise error
