"""Builds a job in a process on a cluster's machine. The process belongs to that job from then on."""

import sys
from functools import partial
from pathlib import Path
from typing import Any

from numpy.typing import NDArray

from ebbtide.job.api import JobError
from ebbtide.job.inputs import Opened, portable_name, use_source
from ebbtide.job.mpi_guard import refuse_mpi
from ebbtide.job.numerics import build_dtype
from ebbtide.job.program import Program
from ebbtide.job.ranks.rank import ProgramRanks
from ebbtide.job.tiles import Box, TiledArray
from ebbtide.protocol.control import Ticket
from ebbtide.runtime.patience import PatientStore
from ebbtide.store.catalog import beside, read_catalog
from ebbtide.store.chunks import ChunkReader
from ebbtide.store.redundancy import DamagedError

CODE_FOLDER = "code"  # within a process's own folder: its copy of the shipped files


def build_job(ticket: Ticket, folder: Path) -> ProgramRanks:
    """Imports and builds the job from this process's own copy of its files. Raises JobError."""
    spec = ticket.spec
    refuse_mpi()
    use_source(StoredInputs(ticket, folder))
    return ProgramRanks(Program(folder, spec.entry).__enter__(), spec.params, spec.blocks)


class StoredInputs:
    """The `Source` that reads a job's inputs from the store. `folder` is this process's copy of the job's files."""

    def __init__(self, ticket: Ticket, folder: Path) -> None:
        self._code_key, self._folder = ticket.code_key, folder
        self._reader = ChunkReader(PatientStore(ticket.blobs, self._note_trouble))
        self._inputs = {(name, one.dataset): one for one in read_catalog(folder).inputs for name in one.names}
        self._trouble: str | None = None

    def open(self, path: str, dataset: str | None) -> Opened:
        stored = self._inputs.get((portable_name(path, [self._folder, self._folder.resolve()]), dataset))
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
                return array.read(box[::-1]).T.copy() if stored.transposed else array.read(box)
            except DamagedError as error:
                raise JobError(f"the stored copy of the input {path} is damaged: {error}") from None

        return Opened(stored.shape, dtype, read)

    def _note_trouble(self, cause: str) -> None:
        if self._trouble is None:
            print(f"ebbtide: waiting for the store, to read an input: {cause}", file=sys.stderr)
        self._trouble = cause
