"""Fits the files of the job that this one starts from to what this job's build has written."""

import os
import shutil
import stat
import tempfile
from pathlib import Path
from typing import NamedTuple

from msgspec import msgpack, structs
from xxhash import xxh3_64_hexdigest

from ebbtide.job.api import JobError
from ebbtide.job.ranks import writers
from ebbtide.job.ranks.patches import CHOICE
from ebbtide.job.spec import ORIGIN_TERM, Variables
from ebbtide.protocol.control import LaunchSpec
from ebbtide.protocol.files import CarriedFile
from ebbtide.runtime.worker.built_files import Built, BuiltFiles, JobStamp
from ebbtide.runtime.worker.carried_files import Packer, Unpacker
from ebbtide.runtime.worker.file_copies import checksum_of
from ebbtide.runtime.worker.rebuilt_files import Merge, Outcome


def is_inherited(file: CarriedFile) -> bool:
    """Whether it is a regular file of the other job's."""
    return file.entry.seat < 0 and file.entry.term == ORIGIN_TERM and stat.S_ISREG(file.entry.mode)


class Descent(NamedTuple):
    """How this job stands to the one that it starts from."""

    choice: Variables = "saved"  # settles a conflict
    has_same_code: bool = True
    has_new_params: bool = False
    job: JobStamp = "", ""

    @classmethod
    def of(cls, launch: LaunchSpec) -> "Descent":
        spec = launch.spec
        code, params = (
            ascii(one).encode() for one in ([launch.code_checksum, spec.entry], sorted(spec.params.items()))
        )
        return cls(
            spec.variables,
            launch.has_same_code,
            bool(launch.from_spec),
            (xxh3_64_hexdigest(code), xxh3_64_hexdigest(params)),
        )


class InheritedFiles:
    """`folder` is the worker's own."""

    def __init__(self, folder: Path, built: BuiltFiles, descent: Descent) -> None:
        self._folder, self._built, self._descent = folder, built, descent
        self._packer, self._unpacker = Packer(folder), Unpacker(folder)

    def join(self, file: CarriedFile, path: str, uses_positions: bool) -> CarriedFile | None:
        """What is to replace the build's file at `path`, if anything. Raises JobError if the user must choose."""
        choice, has_same_code, has_new_params, job = self._descent
        if base := Built.of(file.entry):  # a job that took no step passes on the files of the one before it
            has_same_code, has_new_params = base.job[0] == job[0], has_new_params or base.job[1] != job[1]
        if choice == "saved" or file.entry.is_torn or (has_same_code and not has_new_params):
            return file
        writers.flush(descriptors := writers.descriptors_of(path))
        with tempfile.TemporaryDirectory(dir=self._folder) as folder:
            with self._unpacker.open(file) as saved, open(copy := f"{folder}/saved", "wb") as target:
                shutil.copyfileobj(saved, target)
            merge = Merge(path, record := self._built.records.get(path), copy, file.entry, uses_positions)
            if (outcome := merge.run(has_new_params)) is Outcome.SAVED:
                return file
            if outcome is Outcome.CONFLICT and choice != "new":
                name = file.entry.name
                raise JobError(f"the saved job had written {name}, which this job builds differently. {CHOICE}")
            self._unpacker.discard(file)
            if outcome is Outcome.MERGED:
                return self._with_contents(file, copy, merge.record)
            if descriptors or file.entry.is_vital:
                return None
            return self._with_contents(file, shutil.copyfile(path, copy), record)  # so that it moves with its blocks

    def _with_contents(self, file: CarriedFile, source: str, record: Built | None) -> CarriedFile:
        growth = os.path.getsize(source) - file.entry.size
        positions = {block: [max(at + growth, 0) for at in its] for block, its in file.entry.positions.items()}
        built = msgpack.encode(record) if record else b""
        entry = structs.replace(file.entry, checksum=checksum_of(source), positions=positions, built=built, stamps="")
        return self._packer.take(CarriedFile(entry, file.share), source, remove=True)
