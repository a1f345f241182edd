"""`python -m ebbtide.cloud.reaper SETTINGS.json`: ends a deployment's machines that cannot end themselves.

A machine powers itself off when abandoned. One that never came up, or has frozen, needs somebody else, even while no
controller runs. So this process knows only what the cloud says, keeps nothing on disk, and may run in many copies.
"""

import asyncio
import logging
import math
import time
from collections.abc import Awaitable, Callable, Sequence
from typing import Annotated, TypeVar

from msgspec import Meta, Struct

from ebbtide.base.history import History
from ebbtide.base.service import run_service
from ebbtide.cloud.provider import CloudError, Instance
from ebbtide.cloud.spec import ProviderSpec, open_provider

CALL_TIMEOUT_S = 10.0
FORGET_AFTER_S = 600.0  # a machine may drop out of listings for a while, and come back
LONGEST_GAP_S = 30.0  # between two reports that a machine is frozen; in a longer gap it may have run

Seconds = Annotated[float, Meta(gt=0)]
T = TypeVar("T")

log = logging.getLogger(__name__)


class Settings(Struct, frozen=True, forbid_unknown_fields=True):
    """In real seconds. A machine that never comes up is ended by the age of `boot_s + lag_s + every_s`."""

    provider: ProviderSpec
    deployment: str
    history: str | None = None
    boot_s: Seconds = 90.0  # the longest healthy boot
    lag_s: Seconds = 15.0  # the longest from then until a listing shows the machine's mark
    every_s: Seconds = 3.0
    frozen_s: Seconds = 100.0  # a machine that the cloud reports as frozen for this long is ended


class _Known(Struct):
    launched_at: float
    seen_at: float
    enlisted: bool = False


class BootTimer:
    """Finds the machines not marked as booted ("enlisted") within the longest boot. It has no I/O and no clock."""

    def __init__(self, boot_s: float, lag_s: float) -> None:
        self._boot_s, self._lag_s = boot_s, lag_s
        self._known: dict[str, _Known] = {}
        self._last_asked_at = -math.inf

    def overdue(self, listing: Sequence[Instance], asked_at: float, unix_time: float) -> list[str]:
        """Returns the listed machines that should have marked themselves as booted by now, and have not.

        `asked_at` (on a monotonic clock) and `unix_time` are both read before the cloud is asked for the listing, so
        that a slow reply does not make a machine seem older.
        """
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


class FreezeTimer:
    """Finds the machines that have been frozen for too long. It has no I/O and no clock."""

    def __init__(self, frozen_s: float) -> None:
        self._frozen_s = frozen_s
        self._since: dict[str, float] = {}
        self._answered_at = -math.inf

    def overdue(self, frozen: Sequence[str], answered_at: float) -> list[str]:
        earlier = self._since if answered_at - self._answered_at <= LONGEST_GAP_S else {}
        self._since = {machine: earlier.get(machine, answered_at) for machine in frozen}
        self._answered_at = answered_at
        return [machine for machine, since in self._since.items() if answered_at - since >= self._frozen_s]


async def serve(settings: Settings) -> None:
    provider = open_provider(settings.provider, settings.deployment)
    boots, freezes = BootTimer(settings.boot_s, settings.lag_s), FreezeTimer(settings.frozen_s)
    history = History("reaper", settings.history, deployment=settings.deployment)

    async def never_up() -> list[str]:
        asked_at, unix_time = time.monotonic(), time.time()
        return boots.overdue(await provider.instances(), asked_at, unix_time)

    async def long_frozen() -> list[str]:
        return freezes.overdue(await provider.frozen(), time.monotonic())

    async def sweep(find: Callable[[], Awaitable[list[str]]], which: str, event: str) -> None:
        logged = None  # a lasting error, such as a missing permission, is logged once
        while True:
            try:
                if overdue := await _in_time(find()):
                    log.info("ending machines that %s: %s", which, ", ".join(overdue))
                    history.note(event, machines=overdue)
                    await _in_time(provider.terminate(overdue))
                logged = None
            except (CloudError, TimeoutError) as error:
                if logged is not type(error):
                    log.warning("cannot end machines that %s, and will keep trying: %r", which, error)
                logged = type(error)
            await asyncio.sleep(settings.every_s)

    try:
        async with asyncio.TaskGroup() as sweeps:
            sweeps.create_task(sweep(never_up, "never came up", "reaping"))
            sweeps.create_task(sweep(long_frozen, "are frozen", "reaping_frozen"))
    finally:
        await provider.close()


async def _in_time(call: Awaitable[T]) -> T:
    async with asyncio.timeout(CALL_TIMEOUT_S):
        return await call


if __name__ == "__main__":
    run_service(Settings, serve)
