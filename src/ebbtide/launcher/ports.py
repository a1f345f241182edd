"""The descriptors that join a rank to its worker. A restored rank gets new ones, under the same numbers."""

import asyncio
from collections.abc import Callable
from functools import partial

from msgspec import Struct

from ebbtide.fabric import events
from ebbtide.fabric.port import Port
from ebbtide.launcher.hooks import HOOKS_FD, Hooks
from ebbtide.launcher.interface import Event, Printed
from ebbtide.launcher.settings import Settings
from ebbtide.launcher.streams import Input, Output


class SavedPorts(Struct, frozen=True):
    """What new ports need in order to go on where the old ones stopped. This is a stored format."""

    fabric: bytes | None = None
    input_offset: int = 0


class Ports:
    """Standard input, output and error; the message library and PMI; and for a Python job, its hooks."""

    def __init__(
        self,
        rank: int,
        settings: Settings,
        saved: SavedPorts,
        hooks: Hooks | None,
        emit: Callable[[Event], None],
        on_fabric: Callable[[events.Event], None],
    ) -> None:
        def printed(stream: int, lines: bytes) -> None:
            emit(Printed(rank, stream, lines))

        program, self._loop = settings.spec.program, asyncio.get_running_loop()
        self.hooks, self._on_fabric = hooks, on_fabric
        self.fabric = Port(rank, settings.spec.blocks, saved.fabric)
        source = settings.code / program.stdin if program and program.stdin and rank == 0 else None
        self._input = Input(source, saved.input_offset)
        self._outputs = {stream: Output(partial(printed, stream)) for stream in (1, 2)}
        self.given = {0: self._input.theirs, **self.fabric.given}
        self.given |= {stream: output.theirs for stream, output in self._outputs.items()}
        self.given |= {HOOKS_FD: hooks.theirs.fileno()} if hooks else {}
        for descriptor in self.fabric.readable:
            self._loop.add_reader(descriptor, self._read_fabric)

    def read(self) -> None:
        """Takes in all that the rank has sent so far."""
        self.flush_output()
        self._read_fabric()
        while self.hooks and self.hooks.read():
            pass

    def save(self) -> SavedPorts:
        """Freeze the rank and call `read` first."""
        return SavedPorts(self.fabric.save(), self._input.offset)

    async def until_silent(self) -> None:
        """Returns once no process of the rank can print any more, which `mpiexec` waits for too."""
        for output in self._outputs.values():
            await output.until_unused()

    def flush_output(self) -> None:
        for output in self._outputs.values():
            output.flush()

    def close(self) -> None:
        for descriptor in self.fabric.readable:
            self._loop.remove_reader(descriptor)
        self.fabric.close()
        self._input.close()
        for output in self._outputs.values():
            output.close()
        if self.hooks:
            self.hooks.close()

    def _read_fabric(self) -> None:
        for event in self.fabric.read():
            self._on_fabric(event)
