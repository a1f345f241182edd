"""Drains a worker's ranks, and captures those that are to be moved or saved."""

import asyncio
import time
from collections.abc import Sequence
from functools import partial

from ebbtide.directory.job_directory import Boundary
from ebbtide.launcher import interface
from ebbtide.launcher.resident import Household, Resident
from ebbtide.rank.messages import LocateState, StateLocated
from ebbtide.snapshot.errors import SnapshotError, Unsavable
from ebbtide.snapshot.head import locate
from ebbtide.snapshot.image import Image
from ebbtide.snapshot.setup import Mode
from ebbtide.store.images import SavedRank


class Hold:
    """One `Capture`, until the next `Attach`. The job sees nothing of it, unless it is copied or packed."""

    def __init__(self, order: interface.Capture, residents: Sequence[Resident], household: Household) -> None:
        self.records: dict[int, bytes] = {}  # of the ranks that are captured whole
        self._order, self._residents, self._household = order, residents, household
        self._is_decided = False  # refused or called off
        self._began_cpu_s = time.process_time()
        self._copies: list[interface.RankCopy] = []
        takes = [resident.then(partial(self._take, resident)) for resident in residents]
        household.background.run(self._answer(takes))

    def end(self) -> None:
        self._is_decided = True
        for resident in self._residents:
            resident.notify()

    def copy(self, order: interface.Copy) -> None:
        boundary = self._household.settings.directory.mark(order.iteration)
        copies = [resident.then(partial(self._copy, resident)) for resident in self._residents]
        self._household.background.run(self._hand_over(order, boundary, copies))

    async def _take(self, resident: Resident) -> None:
        order, hooks, port = self._order, resident.hooks, resident.ports.fabric
        moves = resident.rank in order.movers
        if hooks:  # a rank that has adopted a state may still be loading, which needs its messages
            await resident.until(lambda: self._is_decided or hooks.at_boundary)
        # An untraced rank's files cannot be rolled back, so its capture is refused even if it needs no image.
        is_traced = self._household.settings.host.mode is not Mode.UNTRACED
        is_whole = moves or (order.images and not (hooks and hooks.is_state_only and is_traced))
        if hooks and order.states and not self._is_decided:
            hooks.order(LocateState(send=not is_whole))
            await resident.until(lambda: self._is_decided or hooks.at_boundary)
        resident.drain()
        await resident.until(lambda: self._is_decided or port.is_detached)
        if self._is_decided:
            return
        try:
            if resident.status is None and not resident.is_alive:
                raise Unsavable("it is ending")
            if is_whole or not order.states:  # in a move, those that stay must not touch the movers' files
                await resident.freeze()
            if is_whole:
                self.records[resident.rank] = await resident.capture()
            resident.ports.flush_output()
        except SnapshotError as error:
            if not self._is_decided:
                act = "saved" if order.states else "moved" if moves else "held"
                cause = f"rank {resident.rank} cannot be {act}: {error}"
                self._household.background.emit(interface.Refused(order.hold, cause))
                self.end()

    async def _answer(self, takes: list[asyncio.Task[None]]) -> None:
        await asyncio.gather(*takes)
        if not self._is_decided and (self._order.states or self._order.movers):
            await asyncio.to_thread(self._household.settings.directory.flush)
        if not self._is_decided:
            movers = (resident for resident in self._residents if resident.rank in self._order.movers)
            self._household.background.emit(
                interface.Captured(self._order.hold, any(one.shares_files for one in movers))
            )

    async def _hand_over(self, order: interface.Copy, boundary: Boundary, copies: list[asyncio.Task[None]]) -> None:
        await asyncio.gather(*copies)
        cpu_s = time.process_time() - self._began_cpu_s
        self._household.background.emit(interface.Copied(self._copies, cpu_s, boundary))
        await asyncio.to_thread(self._household.settings.directory.forget, order.keep_from)

    async def _copy(self, resident: Resident) -> None:
        located = resident.hooks.located if resident.hooks else None
        saved = state = None
        if resident.rank in self.records:
            image = await resident.copy(resident.buffer)
            saved = SavedRank(image, _find(image, located) if located else None, self.records[resident.rank])
        elif resident.hooks:
            state = memoryview(resident.hooks.take_payload())
            if resident.process:  # it was not frozen, so no thaw will tell the journal of its maps
                await resident.process.tell_maps()
        variables = memoryview(located.variables) if located else None
        self._copies.append(interface.RankCopy(resident.rank, saved, state, variables))


def _find(image: Image, located: StateLocated) -> list[bytes | tuple[int, int]]:
    """A rank's state, as `SavedRank.state` has it."""
    return [bytes(size) if offset is None else (offset, size) for offset, size in locate(image.head, located.spans)]
