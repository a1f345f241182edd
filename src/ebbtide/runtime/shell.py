"""What the worker's and the coordinator's shells have in common: a mesh, a history, and the actions that use them."""

import asyncio
from abc import ABC, abstractmethod
from collections.abc import Sequence
from typing import Protocol

from ebbtide.base.history import History
from ebbtide.base.trouble import Trouble
from ebbtide.protocol.peer import Cleared, Failed, Part, PeerMessage
from ebbtide.runtime.actions import Action, Connect, Note, Send
from ebbtide.runtime.context import TaskContext
from ebbtide.runtime.mesh import Mesh


class Core(Protocol):
    """What a shell needs from either state machine."""

    def take_actions(self) -> Sequence[Action]: ...

    def on_connected(self, task: int) -> None: ...


class Shell(ABC):
    """Connects a state machine to its links and its history."""

    _core: Core

    def __init__(self, context: TaskContext, history: History) -> None:
        self._context, self._history = context, history
        self._loop = asyncio.get_running_loop()
        stall_s = context.launch.spec.stall_s
        self.mesh = Mesh(context, self._on_messages, self._on_connected, self._on_lost, stall_s)

    @abstractmethod
    def _on_messages(self, sender: int, messages: list[PeerMessage]) -> None: ...

    @abstractmethod
    def _on_lost(self, task: int, cause: Trouble) -> None: ...

    @abstractmethod
    def _perform(self, action: Action) -> None:
        """Carries out an action that only this kind of task asks for."""

    def _on_connected(self, task: int) -> None:
        self._core.on_connected(task)
        self._act()

    def _send(self, action: Send) -> None:
        if isinstance(action.message, Part | Cleared | Failed):  # lost files would pass for the job's own doing
            self._context.check_folders(isinstance(action.message, Failed))
        self.mesh.post(action.tasks, action.message)

    def _act(self) -> None:
        """Carries out the state machine's actions. Called after every event."""
        while actions := self._core.take_actions():
            for action in actions:
                match action:
                    case Send():
                        self._send(action)
                    case Note():
                        self._history.note(action.event, **action.facts)
                    case Connect():
                        self.mesh.add_places(action.places)
                        for task in self.mesh.connect(action.tasks):
                            self._core.on_connected(task)
                    case _:
                        self._perform(action)
        self.mesh.flush()
