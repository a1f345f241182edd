"""The descriptors that join a rank to its worker. A restored rank gets new ones, under the same numbers."""

import asyncio
import io
import os
import re
import socket
import sys
from collections.abc import Callable
from functools import partial
from itertools import count

from msgspec import Struct

from ebbtide.base.beneath import beneath
from ebbtide.directory.shipped import place_of
from ebbtide.fabric import events
from ebbtide.fabric.placement import Segment
from ebbtide.fabric.port import Port
from ebbtide.launcher.background import Background
from ebbtide.launcher.hooks import HOOKS_FD, Hooks
from ebbtide.launcher.interface import AwaitsInput, Printed
from ebbtide.launcher.settings import Settings
from ebbtide.launcher.streams import Input, Output
from ebbtide.snapshot.errors import CannotGoOn
from ebbtide.store.blobs import BlobsError
from ebbtide.store.streamed_input import NoMoreInputError

INPUT_POLL_S = 1.0
NAMED_INPUT_POLLS = 20  # the log names a wait for input that lasts this long
STACK_POLL_S = 0.05
_PIPE_BYTES = 1 << 16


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
        background: Background,
        on_fabric: Callable[[events.Event], None],
    ) -> None:
        def printed(stream: int, lines: bytes) -> None:
            background.emit(Printed(rank, stream, lines))

        self._loop = asyncio.get_running_loop()
        self.hooks, self._on_fabric = hooks, on_fabric
        self._job_folder = bytes(place_of(settings.spec))
        self.fabric = Port(rank, settings.spec.blocks, saved.fabric)
        self._has_named_wait, self._emit = False, background.emit
        self._input = Input(partial(self._read_input, settings, rank), saved.input_offset, background)
        self._outputs = {stream: Output(partial(printed, stream)) for stream in (1, 2)}
        self._stacks = bytearray()  # those that a Python job's rank has written as it crashed, or when asked
        self._outputs |= {HOOKS_FD + 1: Output(self._stacks.extend)} if hooks else {}
        self.given = {0: self._input.theirs, **self.fabric.given}
        self.given |= {stream: output.theirs for stream, output in self._outputs.items()}
        self.given |= {HOOKS_FD: hooks.theirs.fileno()} if hooks else {}
        for descriptor in self.fabric.readable:
            self._loop.add_reader(descriptor, self._read_fabric)

    def attach(self, segment: Segment, listener: socket.socket) -> None:
        self.fabric.attach(segment, listener)
        if self.hooks:
            self.hooks.new_segment = segment

    def read(self) -> None:
        """Takes in all that the rank has sent so far."""
        self.flush_output()
        self._read_fabric()
        while self.hooks and self.hooks.read():
            pass

    @property
    def stacks(self) -> bytes:
        """As Python's fault handler writes them, but with the job's files named from its own folder."""
        return re.sub(rb'"[^"]*/%s/' % re.escape(self._job_folder), b'"', self._stacks)

    async def await_stacks(self) -> bytes:
        written = 0
        while not written or written < len(self._stacks):
            written = len(self._stacks)
            await asyncio.sleep(STACK_POLL_S)
        return self.stacks

    def save(self) -> SavedPorts:
        """Freeze the rank and call `read` first."""
        return SavedPorts(self.fabric.save(), self._input.offset)

    async def until_silent(self) -> None:
        """Returns once no process of the rank can print any more, which `mpiexec` waits for too."""
        for output in self._outputs.values():
            await output.until_unused()

    def throttle(self, is_on: bool) -> None:
        for port in self._outputs[1], self._outputs[2], self.hooks:
            if port:
                port.throttle(is_on)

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

    async def _read_input(self, settings: Settings, rank: int, offset: int) -> bytes:
        """Only rank 0 of a program has any standard input, unless `srun` gives it to all."""
        program = settings.spec.program
        if rank != 0 and not (program and program.step and program.step.input_to_all):
            return b""
        if program and program.stdin:
            with beneath(settings.code, program.stdin) as name, io.FileIO(name) as file:
                return os.pread(file.fileno(), _PIPE_BYTES, offset)
        return await self._await_piece(settings, rank, offset) if program and program.stdin_stream else b""

    async def _await_piece(self, settings: Settings, rank: int, offset: int) -> bytes:
        """Input that cannot come fails the job only once the rank asks for it, since many programs read none."""
        was_awaited, polls = False, count(1)
        while True:
            may_come = True
            try:
                if (data := await asyncio.to_thread(settings.read_streamed_input, offset)) is not None:
                    return data
            except BlobsError:
                pass
            except NoMoreInputError as error:  # it must show twice, since a listing can miss a new piece
                if (is_awaited := await self._input.is_awaited()) and was_awaited:
                    raise CannotGoOn(f"rank {rank} waits for standard input that {error}") from None
                was_awaited, may_come = is_awaited, False
            if is_awaited := await self._input.is_awaited(by_any_thread=may_come):
                self._emit(AwaitsInput())
            if next(polls) % NAMED_INPUT_POLLS == 0 and not self._has_named_wait and is_awaited:
                waiting = f"rank {rank} waits for standard input from the command that submitted it"
                print(f"ebbtide: {waiting}", file=sys.stderr)
                self._has_named_wait = True
            await asyncio.sleep(INPUT_POLL_S)
