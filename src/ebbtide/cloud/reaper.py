"""`python -m ebbtide.cloud.reaper SETTINGS.json`: ends a deployment's machines that cannot end themselves.

A machine powers itself off when abandoned. One that never came up, has frozen or waits in a queue needs somebody else,
even while no controller runs. So this process needs only the cloud, keeps nothing on disk, and may run in many copies.
"""

import asyncio
import logging
import math
import os
import sys
import time
from collections.abc import Awaitable, Callable, Sequence
from pathlib import Path
from typing import Annotated

from msgspec import Meta, Struct

from ebbtide.base.history import History
from ebbtide.base.service import run_service
from ebbtide.cloud.leader_watch import LeaderWatch, keep_watching
from ebbtide.cloud.provider import Instance, PartlyListedError, Provider
from ebbtide.cloud.registry import RegisteredSpec, open_provider
from ebbtide.cloud.spec import ProviderSpec
from ebbtide.cloud.understudy import run_with_understudy
from ebbtide.protocol.control import ABANDONED_S

CALL_TIMEOUT_S = 10.0  # doubles while calls run out of time, since a large fleet is listed in many pages
LONGEST_CALL_S = 160.0
FORGET_AFTER_S = 600.0  # a machine may drop out of listings for a while, and come back
LONGEST_GAP_S = 30.0  # between two reports that a machine is frozen; in a longer gap it may have run
UNLED_S = 100.0  # with no leader for this long, a machine that came up would power off. So no boot is waited for
# With no leader, idle machines power off after `ABANDONED_S`. Queued ones go sooner, or they would take those places.
UNLED_QUEUE_S = 60.0

Seconds = Annotated[float, Meta(gt=0)]

log = logging.getLogger(__name__)


class Settings(Struct, frozen=True, forbid_unknown_fields=True):
    """In real seconds. A machine that never comes up is usually ended by the age of `boot_s + lag_s + every_s`."""

    provider: RegisteredSpec
    deployment: str
    history: str | None = None
    boot_s: Seconds = 90.0  # the longest healthy boot
    lag_s: Seconds = 15.0  # the longest from then until a listing shows the machine's mark
    every_s: Seconds = 3.0
    frozen_s: Seconds = ProviderSpec.frozen_s  # a machine that the cloud reports as frozen for this long is ended
    controllers: list[str] = []  # the addresses of their APIs
    ca_pem: str | None = None  # the authority behind their certificates


class _Known(Struct):
    launched_at: float
    seen_at: float
    enlisted: bool = False


class BootTimer:
    """Finds the machines not marked as booted ("enlisted") within the longest boot. It has no I/O and no clock."""

    def __init__(self, boot_s: float, lag_s: float) -> None:
        self._boot_s, self._lag_s = boot_s, lag_s
        self._known: dict[str, _Known] = {}
        self.leaders = LeaderWatch()

    def has_new(self, listing: Sequence[Instance]) -> bool:
        return any(not (one.id in self._known or one.enlisted or one.queued) for one in listing)

    def overdue(self, listing: Sequence[Instance], asked_at: float, cloud_time: float) -> list[str]:
        """Returns the listed machines that should have marked themselves as booted by now, and have not.

        `asked_at` is when the cloud was asked for the listing, on a monotonic clock. `cloud_time` is the cloud's own
        Unix time then, or earlier, so that neither this host's clock nor a slow reply makes a machine seem older.
        A machine has no age while it is queued. It is overdue once there is no leader to use it.
        """
        overdue, wait_s = [], self._boot_s + self._lag_s
        if (unled_s := self.leaders.unled_s(asked_at)) >= UNLED_S:
            wait_s = min(self._boot_s, ABANDONED_S) + self._lag_s
        for instance in listing:
            if instance.queued:
                continue
            known = self._known.get(instance.id)
            if known is None:
                launched_at = asked_at - max(cloud_time - instance.launched_at, 0.0)
                known = self._known[instance.id] = _Known(launched_at, asked_at)
            known.seen_at = asked_at
            # A later listing may be staler than an earlier one, and a leader may know of a boot before any does.
            known.enlisted = known.enlisted or instance.enlisted or self.leaders.came_up(instance.id)
            if not known.enlisted and asked_at - known.launched_at >= wait_s:
                overdue.append(instance.id)
        if unled_s >= UNLED_QUEUE_S:
            overdue += [one.id for one in listing if one.queued and not self.leaders.came_up(one.id)]
        self._known = {id: known for id, known in self._known.items() if asked_at - known.seen_at < FORGET_AFTER_S}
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
    try:
        await Reaper(settings, provider).run()
    finally:
        await provider.close()


class Reaper:
    """Asks the cloud at intervals for machines that are overdue, and ends them. No error stops it."""

    def __init__(self, settings: Settings, provider: Provider) -> None:
        self._provider, self._settings = provider, settings
        self._boots, self._freezes = BootTimer(settings.boot_s, settings.lag_s), FreezeTimer(settings.frozen_s)
        self._history = History("reaper", settings.history, deployment=settings.deployment)

    async def run(self) -> None:
        given = self._settings
        async with asyncio.TaskGroup() as sweeps:
            sweeps.create_task(keep_watching(self._boots.leaders, given.controllers, given.ca_pem, given.every_s))
            sweeps.create_task(self._sweep(self._never_up, "never came up", "reaping"))
            sweeps.create_task(self._sweep(self._long_frozen, "are frozen", "reaping_frozen"))

    async def _never_up(self) -> list[str]:
        asked_at, cloud_time = time.monotonic(), -math.inf
        try:
            listing = await self._provider.instances()
        except PartlyListedError as error:
            listing = error.instances
        if self._boots.has_new(listing):  # only the age of such a machine is taken from the cloud's clock
            cloud_time = await self._provider.now() - (time.monotonic() - asked_at)
        return self._boots.overdue(listing, asked_at, cloud_time)

    async def _long_frozen(self) -> list[str]:
        return self._freezes.overdue(await self._provider.frozen(), time.monotonic())

    async def _sweep(self, find: Callable[[], Awaitable[list[str]]], which: str, event: str) -> None:
        logged, timeout_s = None, CALL_TIMEOUT_S  # a lasting error, such as a missing permission, is logged once
        while True:
            try:
                # Not `wait_for`, which in Python 3.11 swallows a cancellation that comes just as the call ends.
                async with asyncio.timeout(timeout_s):
                    overdue = await find()
                if overdue:
                    log.info("ending machines that %s: %s", which, ", ".join(overdue))
                    self._history.note(event, machines=overdue)
                    async with asyncio.timeout(timeout_s):
                        await self._provider.terminate(overdue)
                logged, timeout_s = None, CALL_TIMEOUT_S
            except Exception as error:
                if logged is not type(error):
                    log.warning("cannot end machines that %s, and will keep trying: %r", which, error)
                if isinstance(error, TimeoutError):
                    timeout_s = min(2 * timeout_s, LONGEST_CALL_S)
                logged = type(error)
            await asyncio.sleep(self._settings.every_s)


def main() -> None:
    def run() -> None:
        run_service(Settings, serve)

    if len(sys.argv) == 2 and os.access(sys.argv[1], os.R_OK):
        run_with_understudy(run, Path(sys.argv[1]))
    else:
        run()  # which says what is wrong


if __name__ == "__main__":
    main()
