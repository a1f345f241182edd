"""Builds a job in a worker's process, which belongs to that job from then on, and gives it its stored inputs."""

import os
from pathlib import Path

from ebbtide.arithmetic.libraries import imports
from ebbtide.job import params, selection
from ebbtide.job.inputs import Opened, anchored, portable_names, use_source
from ebbtide.job.loading.program import Program
from ebbtide.job.mpi_guard import refuse_mpi
from ebbtide.job.ranks import emptied_files
from ebbtide.job.ranks.rank import ProgramRanks
from ebbtide.protocol.control import LaunchSpec
from ebbtide.runtime.stored_inputs import StoredInputs
from ebbtide.store.blobs import DirectorySpec
from ebbtide.transport.network import Network

_TOP = "<job>/"  # up to 0.4.0, a job's inputs were named from the top of its files


def build_job(launch: LaunchSpec, network: Network, folder: Path) -> ProgramRanks:
    """Imports and builds the job from this process's own copy of its files. Raises JobError."""
    spec = launch.spec
    os.environ.pop(selection.VARIABLE, None)  # the cluster may have been started with it
    refuse_mpi()
    if isinstance(launch.blobs, DirectorySpec):
        emptied_files.not_the_jobs.append(f"{Path(launch.blobs.path).resolve()}/")
    program = Program(folder, spec.entry)
    inputs = InputsByPath(launch, network, folder, program.file.parent)
    use_source(inputs, relayed=bool(inputs.by_name))
    imports.start()
    former = params.unpack(launch.from_spec) if launch.from_spec else None
    return ProgramRanks(program.__enter__(), params.unpack(spec), spec.blocks, former, launch.has_same_code)


class InputsByPath(StoredInputs):
    """The `Source` of a job in this process. `home` is the folder within `folder` that has the job's own file."""

    def __init__(self, launch: LaunchSpec, network: Network, folder: Path, home: Path) -> None:
        super().__init__(launch, network, folder)
        self._folder, self._home = folder, home

    def open(self, path: str, dataset: str | None, cwd: str) -> Opened:
        names = [
            *portable_names(anchored(path, cwd, self._home), self._home),
            *portable_names(path, self._folder, _TOP),
        ]
        return self.find(path, names, dataset)
