"""Fits the files of the job that this one starts from to what this job's build has written."""

import os
import re
import shutil
import stat
import tempfile
from collections.abc import Collection
from pathlib import Path
from types import ModuleType
from typing import NamedTuple

from msgspec import msgpack, structs
from xxhash import xxh3_64_hexdigest

from ebbtide.job.api import JobError
from ebbtide.job.ranks import file_uses, objects, sources, writers
from ebbtide.job.ranks.patches import CHOICE
from ebbtide.job.ranks.rank import Rank
from ebbtide.job.ranks.syntax import syntax_of
from ebbtide.job.spec import ORIGIN_TERM, Variables
from ebbtide.protocol.control import LaunchSpec
from ebbtide.protocol.files import CarriedFile
from ebbtide.runtime.worker import time_stamps
from ebbtide.runtime.worker.built_files import Built, BuiltFiles, JobStamp
from ebbtide.runtime.worker.carried_files import Packer, Unpacker
from ebbtide.runtime.worker.file_copies import checksum_of
from ebbtide.runtime.worker.file_parts import SQLITE, head_of, keys_in
from ebbtide.runtime.worker.rebuilt_files import Habits, Merge, Outcome

_MATCHES_ROWS = re.compile(r"(?i)\b(where|join|references|group by|distinct|select \*)")
_DRAWS = re.compile(r"u?[rR]and(om\w*|n|int)?|default_rng|rvs|sample|secrets")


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

    def join(self, file: CarriedFile, path: str, ranks: Collection[Rank]) -> CarriedFile | None:
        """What is to replace the build's file at `path`, if anything. Raises JobError if the user must choose."""
        choice, has_same_code, has_new_params, job = self._descent
        if base := Built.of(file.entry):  # a job that took no step passes on the files of the one before it
            has_same_code, has_new_params = base.job[0] == job[0], has_new_params or base.job[1] != job[1]
        if choice == "saved" or file.entry.is_torn:
            return file
        record = self._built.records.get(path)
        keys = drawn & keys_in(path) if (drawn := _drawn_keys(path, ranks)) else set()
        if has_same_code and not (has_new_params or keys or _has_other_input(base, record, ranks)):
            return file
        writers.flush(descriptors := writers.descriptors_of(path))
        with tempfile.TemporaryDirectory(dir=self._folder) as folder:
            with self._unpacker.open(file) as saved, open(copy := f"{folder}/saved", "wb") as target:
                shutil.copyfileobj(saved, target)
            merge = Merge(path, record, copy, file.entry, _habits_of(ranks))
            outcome = Outcome.CONFLICT if keys and not keys <= keys_in(copy) else merge.run(has_new_params)
            if outcome is Outcome.SAVED:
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


def _modules_of(ranks: Collection[Rank]) -> list[ModuleType]:
    return [module for rank in ranks if rank.context for module in rank.context.modules.values()]


def _habits_of(ranks: Collection[Rank]) -> Habits:
    modules = _modules_of(ranks)
    return Habits(sources.uses_positions(modules), file_uses.may_keep_offsets(modules))


def _has_other_input(base: Built | None, new: Built | None, ranks: Collection[Rank]) -> bool:
    """Whether the same code and parameters have built the file differently, and not by chance."""
    if not (base and new and base.outline and new.outline) or base.outline == new.outline:
        return False
    return not sources.may_name(_modules_of(ranks), _DRAWS)


def _drawn_keys(path: str, ranks: Collection[Rank]) -> set[str]:
    """The UUIDs that the builds have left for later hooks, which may look for them in this database."""
    if not time_stamps.draws_uuids or head_of(path) != SQLITE:
        return set()
    modules = _modules_of(ranks)
    texts = (getattr(node, "value", None) for node in syntax_of(modules).nodes)
    if not any(type(text) is str and _MATCHES_ROWS.search(text) for text in texts):
        return set()
    holders, used = (*modules, *(rank.job for rank in ranks)), file_uses.names_used(modules)
    named = [(name, one) for holder in holders for name, one in objects.entries(holder).items() if type(one) is str]
    unused = {one for _, one in named} - {one for name, one in named if name in used}
    return {one for rank in ranks for one in rank.texts() - unused if time_stamps.UUID.fullmatch(one)}
