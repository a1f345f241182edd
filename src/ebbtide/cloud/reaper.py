"""`python -m ebbtide.cloud.reaper SETTINGS.json`: ends a deployment's machines that never came up.

A machine that came up powers itself off when abandoned. One that did not needs somebody else, even while no controller
runs. So this process knows only the cloud's listing, keeps nothing on disk, and may run in any number of copies.
"""

import asyncio
import logging
import math
import time
from collections.abc import Sequence
from typing import Annotated

from msgspec import Meta, Struct

from ebbtide.cloud.provider import CloudError, Instance, Provider
from ebbtide.cloud.spec import ProviderSpec, open_provider
from ebbtide.history import History
from ebbtide.service import run_service

CALL_TIMEOUT_S = 10.0
FORGET_AFTER_S = 600.0  # a machine may drop out of listings for a while, and come back

Seconds = Annotated[float, Meta(gt=0)]

log = logging.getLogger(__name__)


class Settings(Struct, frozen=True, forbid_unknown_fields=True):
    """In real seconds. A machine that never comes up is ended by the age of `boot_s + lag_s + every_s`."""

    provider: ProviderSpec
    deployment: str
    history: str | None = None
    boot_s: Seconds = 90.0  # the longest healthy boot
    lag_s: Seconds = 15.0  # the longest from then until a listing shows the machine's mark
    every_s: Seconds = 3.0


class _Known(Struct):
    launched_at: float
    seen_at: float
    enlisted: bool = False


class Reaper:
    """Judges listings, with no I/O and no clock."""

    def __init__(self, boot_s: float, lag_s: float) -> None:
        self._boot_s, self._lag_s = boot_s, lag_s
        self._known: dict[str, _Known] = {}
        self._last_asked_at = -math.inf

    def overdue(self, listing: Sequence[Instance], asked_at: float, unix_time: float) -> list[str]:
        """`asked_at` (on a steady clock) and `unix_time` are both from before the call: a slow answer ages nobody."""
        overdue = []
        for instance in listing:
            known = self._known.get(instance.id)
            if known is None:
                # Our clock may disagree with the cloud's, but the launch lay between the last listing and this one.
                stated = asked_at - (unix_time - instance.launched_at)
                launched_at = min(max(stated, self._last_asked_at - self._lag_s), asked_at)
                known = self._known[instance.id] = _Known(launched_at, asked_at)
            known.seen_at = asked_at
            known.enlisted |= instance.enlisted  # a later listing may be staler than an earlier one
            if not known.enlisted and asked_at - known.launched_at >= self._boot_s + self._lag_s:
                overdue.append(instance.id)
        self._known = {id: known for id, known in self._known.items() if asked_at - known.seen_at < FORGET_AFTER_S}
        self._last_asked_at = asked_at
        return overdue


async def serve(settings: Settings) -> None:
    provider = open_provider(settings.provider, settings.deployment)
    reaper = Reaper(settings.boot_s, settings.lag_s)
    history = History("reaper", settings.history, deployment=settings.deployment)
    try:
        while True:
            try:
                await _sweep(reaper, provider, history)
            except (CloudError, TimeoutError) as error:
                log.warning("the cloud did not answer, and will be asked again: %r", error)
            await asyncio.sleep(settings.every_s)
    finally:
        await provider.close()


async def _sweep(reaper: Reaper, provider: Provider, history: History) -> None:
    asked_at, unix_time = time.monotonic(), time.time()
    async with asyncio.timeout(CALL_TIMEOUT_S):
        listing = await provider.instances()
    if overdue := reaper.overdue(listing, asked_at, unix_time):
        log.info("ending machines that never came up: %s", ", ".join(overdue))
        history.note("reaping", machines=overdue)
        async with asyncio.timeout(CALL_TIMEOUT_S):
            await provider.terminate(overdue)


if __name__ == "__main__":
    run_service(Settings, serve)
