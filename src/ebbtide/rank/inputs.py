"""Gives a rank its `ebbtide.Input`s, and serves them to the processes that it starts."""

import os
from contextlib import ExitStack
from functools import partial
from pathlib import Path
from typing import Any, NoReturn

from numpy.typing import NDArray

from ebbtide.job import input_relay, values
from ebbtide.job.api import JobError
from ebbtide.job.inputs import Opened, Source, relaying, stored_names, use_source
from ebbtide.job.numerics import build_dtype
from ebbtide.job.tiles import Box
from ebbtide.rank.channel import Channel
from ebbtide.rank.messages import InputRead, InputRefused, ReadInput


class InputsFromWorker:
    """The `Source` of a rank on a cluster. `home` is the folder within `folder` that has the job's own file."""

    def __init__(self, channel: Channel, folder: Path, home: Path) -> None:
        self._channel, self._folder, self._home = channel, folder, home

    def open(self, path: str, dataset: str | None, cwd: str) -> Opened:
        ask = partial(self._ask, path, stored_names(path, cwd, self._folder, self._home), dataset)
        whole, _ = ask(None)

        def read(box: Box) -> NDArray[Any]:
            array: NDArray[Any] = values.loads_apart(ask(box)[1])
            return array

        return Opened(whole.shape, build_dtype(whole.dtype), read)

    def _ask(self, path: str, names: list[str], dataset: str | None, box: Box | None) -> tuple[InputRead, bytearray]:
        axes = None if box is None else [(axis.start, axis.stop, axis.step) for axis in box]
        answer, payload = self._channel.ask(ReadInput(path, names, dataset, axes))
        if isinstance(answer, InputRefused):
            raise JobError(answer.cause)
        assert isinstance(answer, InputRead)
        return answer, payload


class RelayedInputs:
    """Becomes the process's `Source`. If the job has an input, its child processes can read inputs during hooks.

    The relay rests at boundaries, since a rank that holds a listening socket cannot be saved. They then wait.
    """

    def __init__(self) -> None:
        self._source: Source | None = None
        self._is_needed = False
        self._relay = ExitStack()

    def use(self, source: Source, has_inputs: bool) -> None:
        self._source = source
        use_source(self, relayed=False)
        if has_inputs:  # a child of the constructor may make the first of them
            self._is_needed, os.environ[input_relay.SERVED_AT_TIMES] = True, str(os.getpid())
            self.wake()

    def open(self, path: str, dataset: str | None, cwd: str) -> Opened:
        assert self._source
        return self._source.open(path, dataset, cwd)

    def wake(self) -> None:
        if self._is_needed:
            self._relay.enter_context(relaying(self))

    def rest(self) -> None:
        self._relay.close()

    def end(self) -> None:
        """No hook follows, so children that wait for one are turned away."""

        def refuse(*request: object) -> NoReturn:
            raise JobError("an input cannot be read after the job has ended")

        if self._is_needed:
            self._relay.enter_context(input_relay.serving(refuse))
