"""A worker's part in the job's placements: its ranks' listeners, and its hold on the machine's segment."""

import socket
from collections.abc import Callable
from contextlib import ExitStack

import msgspec

from ebbtide.fabric.placement import FixedSize, Place, Placement, Segment, listen
from ebbtide.launcher.interface import Attach, Open
from ebbtide.launcher.settings import Settings
from ebbtide.partition.assignment import even_layout, shared_clocks
from ebbtide.transport.sockets import patience_s

COLD_PERCENT = 55  # of a block's first work after a wait goes on its calls and its cold caches

_decode_contact = msgspec.msgpack.Decoder(tuple[str, dict[int, int]]).decode  # an address, and each rank's port


def _fixed_size(settings: Settings, places: list[Place]) -> FixedSize:
    """Under `mpiexec` one rank would do several blocks' work, with one block's calls and with caches of its own."""
    spec = settings.spec
    workers = min(spec.limits.workers, spec.blocks)
    cold_percent = round(COLD_PERCENT * (1 - workers / spec.blocks))
    clocks = shared_clocks([place.machine for place in places], workers).tolist()
    return FixedSize(even_layout(spec.blocks, workers).tolist(), len(settings.cores.holder), cold_percent, clocks)


class Placements:
    """A rank keeps one listener for as long as it is on this worker."""

    def __init__(self, settings: Settings) -> None:
        self._settings = settings
        self._listeners: dict[int, socket.socket] = {}
        self._opened: dict[int, Open] = {}
        self._segment: Segment | None = None
        self._is_in_force = False

    def open(self, order: Open) -> bytes:
        """Returns this worker's contact."""
        settings = self._settings
        self._opened[order.placement] = order
        mine = [rank for rank, task in enumerate(order.owners) if task == settings.task]
        self._listeners |= {rank: listen(settings.address) for rank in mine if rank not in self._listeners}
        ports = {rank: self._listeners[rank].getsockname()[1] for rank in mine}
        return msgspec.msgpack.encode((settings.address, ports))

    def enter(self, order: Attach) -> Callable[[], None]:
        """Returns a function that closes what the earlier placement needed. Call it once every rank has left that."""
        settings, opened = self._settings, self._opened[order.placement]
        self._opened = {number: later for number, later in self._opened.items() if number > order.placement}
        contacts = {task: _decode_contact(contact) for task, contact in order.contacts.items()}
        places = [
            Place(opened.machines[task], task, contacts[task][0], contacts[task][1][rank])
            for rank, task in enumerate(opened.owners)
        ]
        placement = Placement(order.placement, places, _fixed_size(settings, places), patience_s(settings.spec.stall_s))
        spent = ExitStack()
        if self._segment:
            spent.callback(self._segment.close)
        is_member = settings.task in opened.owners
        self._segment = Segment(settings.secret, placement, settings.machine) if is_member else None
        self._is_in_force = True
        for rank in list(self._listeners):
            if all(plan.owners[rank] != settings.task for plan in (opened, *self._opened.values())):
                spent.enter_context(self._listeners.pop(rank))
        return spent.close

    def is_repeated(self, order: Open) -> bool:
        """Whether the order has every rank where the placement in force has it."""
        places = self._segment.placement.places if self._segment and self._is_in_force else []
        return [place.worker for place in places] == list(order.owners)

    def leave(self) -> None:
        """The ranks are being drained, so one that arrives now must wait for the next placement."""
        self._is_in_force = False

    def seat(self, rank: int) -> tuple[Segment, socket.socket] | None:
        """What the rank needs in order to attach, if the placement in force has it on this worker."""
        if self._is_in_force and self._segment and self._segment.placement.places[rank].worker == self._settings.task:
            return self._segment, self._listeners[rank]
        return None
