"""Builds a job in a worker's process, which belongs to that job from then on, and gives it its stored inputs."""

import sys
from functools import partial
from pathlib import Path
from typing import Any

from numpy.typing import NDArray

from ebbtide.arithmetic.libraries import imports
from ebbtide.job import params
from ebbtide.job.api import JobError
from ebbtide.job.inputs import Opened, anchored, portable_names, use_source
from ebbtide.job.loading.program import Program
from ebbtide.job.mpi_guard import refuse_mpi
from ebbtide.job.numerics import build_dtype
from ebbtide.job.ranks import emptied_files
from ebbtide.job.ranks.rank import ProgramRanks
from ebbtide.job.tiles import Box, TiledArray
from ebbtide.protocol.control import LaunchSpec
from ebbtide.runtime.store_io import RetryingStore, store_waits
from ebbtide.store.blobs import DirectorySpec
from ebbtide.store.bundle import beside, read_bundle_index
from ebbtide.store.redundancy import DamagedError
from ebbtide.transport.network import Network

_TOP = "<job>/"  # up to 0.4.0, a job's inputs were named from the top of its files


def build_job(launch: LaunchSpec, network: Network, folder: Path) -> ProgramRanks:
    """Imports and builds the job from this process's own copy of its files. Raises JobError."""
    spec = launch.spec
    refuse_mpi()
    if isinstance(launch.blobs, DirectorySpec):
        emptied_files.not_the_jobs.append(f"{Path(launch.blobs.path).resolve()}/")
    program = Program(folder, spec.entry)
    inputs = StoredInputs(launch, network, folder, program.file.parent)
    use_source(inputs, relayed=bool(inputs.by_name))
    imports.start()
    former = params.unpack(launch.from_spec) if launch.from_spec else None
    return ProgramRanks(program.__enter__(), params.unpack(spec), spec.blocks, former, launch.has_same_code)


class StoredInputs:
    """The `Source` that reads a job's inputs from the store.

    `folder` is this process's copy of the job's files, and `home` is the folder within it that has the job's own file.
    """

    def __init__(self, launch: LaunchSpec, network: Network, folder: Path, home: Path) -> None:
        self._code_key, self._folder, self._home = launch.code_key, folder, home
        self._reader = RetryingStore(launch.blobs, network, self._note_trouble).chunk_reader()
        self.by_name = {(name, one.dataset): one for one in read_bundle_index(folder).inputs for name in one.names}
        self._trouble: str | None = None

    def open(self, path: str, dataset: str | None, cwd: str) -> Opened:
        names = [
            *portable_names(anchored(path, cwd, self._home), self._home),
            *portable_names(path, self._folder, _TOP),
        ]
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
                part = store_waits.block_on(partial(array.read, box[::order]))
                return part.T.copy() if stored.transposed else part
            except DamagedError as error:
                raise JobError(f"the stored copy of the input {path} is damaged: {error}") from None

        return Opened(stored.shape, dtype, read)

    def _note_trouble(self, cause: str) -> None:
        if self._trouble is None:
            print(f"ebbtide: waiting for the store, to read an input: {cause}", file=sys.stderr)
        self._trouble = cause
