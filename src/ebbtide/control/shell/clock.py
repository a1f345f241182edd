"""The cluster's clock, which gives the core its `now`. It reads as Unix time, but no host's clock can move it.

Within a leader term it runs on the host's steady clock. Each commit records a reading, and the next leader goes on from
there, by as much as the cloud's clock has advanced. That is the one clock that all controllers share, and the one by
which machines are billed. A host's wall clock stands in for it only until the cloud first answers. See
journal/cluster-clock.md.
"""

import asyncio
import contextlib
import time
from collections.abc import Mapping

from ebbtide.cloud.provider import CloudError, Provider
from ebbtide.control.core.records import CLOCK, ClockRecord, Loaded, encode
from ebbtide.scheduler.ledger_records import MACHINES

_READ_EVERY_S = 10.0
_CALL_TIMEOUT_S = 2.0
_AGREES_WITHIN_S = 2.0  # EC2 gives its time in whole seconds


def _steady() -> float:
    return time.clock_gettime(time.CLOCK_BOOTTIME)


class CloudClock:
    """A controller process's estimate of the cloud's time. It keeps running while the cloud does not answer."""

    def __init__(self, provider: Provider) -> None:
        self._provider = provider
        self._epoch: float | None = None

    def now(self) -> float | None:
        """None until the cloud has answered once."""
        return None if self._epoch is None else self._epoch + _steady()

    async def read(self) -> None:
        """A wall clock that agrees with the cloud's answer is preferred to it, since the call's delay blurs that."""
        with contextlib.suppress(CloudError, TimeoutError):
            asked = _steady()
            async with asyncio.timeout(_CALL_TIMEOUT_S):
                stated = await self._provider.now()
            wall, answered = time.time(), _steady()
            agrees = -_AGREES_WITHIN_S <= wall - stated <= answered - asked + _AGREES_WITHIN_S
            self._epoch = (wall if agrees else stated) - answered

    async def keep_reading(self) -> None:
        while True:
            await asyncio.sleep(_READ_EVERY_S)
            await self.read()


class ClusterClock:
    """The clock of one leader term. It never begins before a time that an earlier leader has recorded."""

    def __init__(self, cloud: CloudClock, records: Mapping[str, bytes]) -> None:
        self._cloud = cloud
        last, cloud_now = Loaded(records).one(CLOCK, ClockRecord), cloud.now()
        if CLOCK not in records or not any(key.startswith(MACHINES) for key in records):
            now = cloud_now or time.time()  # nothing is being billed, so the clock is free to catch up
        elif cloud_now and last.cloud:
            now = last.at + cloud_now - last.cloud
        else:
            now = last.at + time.time() - last.wall
        self._epoch = max(now, last.at) - _steady()

    def now(self) -> float:
        return self._epoch + _steady()

    def reading(self) -> dict[str, bytes]:
        """The write that lets the next leader go on from this moment."""
        return {CLOCK: encode(ClockRecord(self.now(), time.time(), self._cloud.now()))}
