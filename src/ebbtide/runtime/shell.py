"""What the worker's and the coordinator's shells have in common: a mesh, a history, and the actions that use them."""

import asyncio
from abc import ABC, abstractmethod
from collections.abc import Sequence
from typing import Protocol

from ebbtide.history import History
from ebbtide.protocol.peer import PeerMessage
from ebbtide.runtime.actions import Action, Connect, Note, Send
from ebbtide.runtime.mesh import Mesh
from ebbtide.runtime.seat import Seat


class Core(Protocol):
    def take_actions(self) -> Sequence[Action]: ...

    def on_connected(self, seat: int) -> None: ...


class Shell(ABC):
    _core: Core

    def __init__(self, seat: Seat, history: History) -> None:
        self._seat, self._history = seat, history
        self._loop = asyncio.get_running_loop()
        self.mesh = Mesh(seat, self._on_messages, self._on_connected, self._on_lost)

    @abstractmethod
    def _on_messages(self, sender: int, messages: list[PeerMessage]) -> None: ...

    @abstractmethod
    def _on_lost(self, seat: int, cause: str) -> None: ...

    @abstractmethod
    def _perform(self, action: Action) -> None:
        """Carries out an action that only this kind of seat asks for."""

    def _on_connected(self, seat: int) -> None:
        self._core.on_connected(seat)
        self._act()

    def _send(self, action: Send) -> None:
        self.mesh.post(action.seats, action.message)

    def _act(self) -> None:
        """Called after every event."""
        while actions := self._core.take_actions():
            for action in actions:
                match action:
                    case Send():
                        self._send(action)
                    case Note():
                        self._history.note(action.event, **action.facts)
                    case Connect():
                        self.mesh.places |= action.places
                        for seat in self.mesh.connect(action.seats):
                            self._core.on_connected(seat)
                    case _:
                        self._perform(action)
        self.mesh.flush()
