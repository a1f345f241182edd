"""Reads the inputs that were uploaded with a job."""

import sys
from collections.abc import Sequence
from functools import partial
from pathlib import Path
from typing import Any

from numpy.typing import NDArray

from ebbtide.base.trouble import Trouble
from ebbtide.job.api import JobError
from ebbtide.job.inputs import MissingInputError, Opened
from ebbtide.job.numerics import build_dtype
from ebbtide.job.tiles import Box, TiledArray
from ebbtide.protocol.control import LaunchSpec
from ebbtide.runtime.store_io import RetryingStore
from ebbtide.store.bundle import beside, read_bundle_index
from ebbtide.store.redundancy import DamagedError
from ebbtide.transport.network import Network


class StoredInputs:
    """`folder` holds the job's shipped files. Reads wait out any outage of the store."""

    def __init__(self, launch: LaunchSpec, network: Network, folder: Path) -> None:
        self._code_key = launch.code_key
        self._reader = RetryingStore(launch.blobs, network, self._note_trouble).chunk_reader()
        self.by_name = {(name, one.dataset): one for one in read_bundle_index(folder).inputs for name in one.names}
        self._trouble: Trouble | None = None

    def find(self, path: str, names: Sequence[str], dataset: str | None) -> Opened:
        """Opens the first of `names` that was uploaded. `path` is as the job gave it."""
        stored = next((self.by_name[name, dataset] for name in names if (name, dataset) in self.by_name), None)
        if stored is None:
            raise JobError(
                f"the input {path} was not uploaded. Make every ebbtide.Input in the job's constructor, "
                "since submitting uploads those that building the job makes"
            )
        dtype, order = build_dtype(stored.dtype), -1 if stored.transposed else 1
        read_bytes = partial(self._reader.read, beside(self._code_key, stored.span))
        array = TiledArray.stored_whole(stored.shape[::order], dtype, read_bytes)

        def read(box: Box) -> NDArray[Any]:
            try:
                part = array.read(box[::order])
                return part.T.copy() if stored.transposed else part
            except DamagedError as error:
                kind = MissingInputError if error.is_missing else JobError
                raise kind(f"the stored copy of the input {path} is damaged: {error}") from None

        return Opened(stored.shape, dtype, read)

    def _note_trouble(self, cause: Trouble) -> None:
        if self._trouble is None:
            print(f"ebbtide: waiting for the store, to read an input: {cause}", file=sys.stderr)
        self._trouble = cause
