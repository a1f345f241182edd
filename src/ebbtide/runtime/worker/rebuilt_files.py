"""Joins what another job's hooks wrote in a file with what this job's own code and parameters have built there.

The result is the file of a job that had this build from the start. If both have changed one part, the user must choose.
"""

import bz2
import copy
import gzip
import importlib
import lzma
import os
import shutil
import sys
import zipfile
from contextlib import suppress
from enum import Enum, auto
from pathlib import Path
from typing import Any, BinaryIO, NamedTuple

import numpy as np
from msgspec import structs

from ebbtide.job.ranks import reopening, unseen_access, writers
from ebbtide.runtime.worker import headings, open_files
from ebbtide.runtime.worker.built_files import START, Built, is_librarys, piece_of
from ebbtide.runtime.worker.carried_files import PIECE_BYTES
from ebbtide.runtime.worker.file_parts import (
    ERRORS,
    HDF5,
    SQLITE,
    ZeroedError,
    fill_arrays,
    head_of,
    keeps,
    keeps_dataset,
    parts_of,
)
from ebbtide.store.files import StoredFile

_NPY = b"\x93NUMPY"
_COMPRESSORS = {b"\x1f\x8b": gzip, b"BZh": bz2, b"\xfd7zXZ": lzma}
_MOST_HEADING_BYTES = 1 << 16


class Outcome(Enum):
    """Which file the job is to go on with."""

    SAVED = auto()
    MERGED = auto()  # the copy of the saved one, which has been changed
    BUILT = auto()
    CONFLICT = auto()


class Habits(NamedTuple):
    """How the job's hooks use files."""

    uses_positions: bool
    keeps_offsets: bool


class Merge:
    """Of the build's file at `path`, whose record is `new`, and a `copy` of the saved one that it may change."""

    def __init__(self, path: str, new: Built | None, copy: str, entry: StoredFile, habits: Habits) -> None:
        self._path, self._copy, self._entry, self._habits = path, copy, entry, habits
        self._base, self._new = Built.of(entry), new
        self.record = self._base  # of the file that comes out

    def run(self, has_new_params: bool) -> Outcome:
        outcome, base, new = self._run(has_new_params), self._base, self._new
        is_by_chance = base and new and base.inputs == new.inputs != b"" and not has_new_params
        return Outcome.SAVED if outcome is Outcome.CONFLICT and is_by_chance else outcome

    def _run(self, has_new_params: bool) -> Outcome:
        base, new = self._base, self._new
        if not base or not new or not ((base.outline and new.outline) or (base.pieces and new.pieces)):
            return self._compare() if has_new_params else Outcome.SAVED
        if not base.is_replaced and writers.descriptors_of(self._path) and (outcome := self._merge_packed(base)):
            return outcome
        if self._are_alike(base, new):
            return self._renumber(base, new) if has_new_params else Outcome.SAVED
        if base.is_replaced and not (base.may_be_read or unseen_access.by_compiled_code()):
            return Outcome.SAVED
        self.record = record = structs.replace(base, pieces=dict(new.pieces), outline=new.outline)
        if self._is_untouched(base):
            return Outcome.BUILT
        is_plain = not is_librarys(self._path) and not open_files.is_stateful(self._path)
        if is_plain and (places := self._places(base)):
            return self._splice(base, new, places, record)
        if outcome := self._merge_parts(base):
            return outcome
        if is_librarys(self._path) and base.outline:
            return self._fill()
        if is_plain and self._habits.uses_positions and self._is_stream() and not base.is_replaced:
            return self._fill()  # the hooks have gone back to the heading
        return self._compare()

    def _are_alike(self, base: Built, new: Built) -> bool:
        if base.outline and new.outline:
            return base.outline == new.outline and base.outline.is_exact
        return all(
            base.pieces[block].checksum == new.pieces[block].checksum for block in base.pieces.keys() & new.pieces
        )

    def _is_stream(self) -> bool:
        is_held = not self._entry.is_vital and bool(writers.descriptors_of(self._path))
        return self._entry.writing == "appended" or is_held

    def _is_untouched(self, base: Built) -> bool:
        """Whether the saved file is as its build had left it."""
        with open(self._copy, "rb") as saved:
            piece = base.pieces.get(START)
            return bool(piece and piece.size == os.path.getsize(self._copy) and piece.place_in(saved, False) == 0)

    def _places(self, base: Built) -> dict[int, int]:
        """Where the saved file has each piece. Of one that was written anew, only whole lines count."""
        places = _places_in(self._copy, base)
        if base.is_replaced or self._entry.writing == "whole":
            with open(self._copy, "rb") as saved:
                ends = (at + base.pieces[block].size for block, at in places.items())
                if not all(end and os.pread(saved.fileno(), 1, end - 1) == b"\n" for end in ends):
                    return {}
        return places

    def _splice(self, base: Built, new: Built, places: dict[int, int], record: Built) -> Outcome:
        """Puts this build's pieces in place of the other's."""
        own = _places_in(self._path, new)
        if self._habits.keeps_offsets and any(
            base.pieces[one].size != new.pieces[one].size for one in own.keys() & places
        ):
            return Outcome.CONFLICT  # the job may have noted an offset
        record.pieces, reopening.growths[self._path] = {}, []
        with open(self._copy, "rb") as saved, open(self._path, "rb") as built, _anew(self._copy) as merged:
            for block, at in sorted(places.items(), key=lambda one: (one[1], base.pieces[one[0]].size)):
                _copy_bytes(saved, merged, at - saved.tell())
                piece = (new if block in own else base).pieces[block]
                record.pieces[block] = structs.replace(piece, offset=merged.tell())
                if block in own:
                    size = base.pieces[block].size
                    reopening.growths[self._path].append((at + size, piece.size - size))
                    built.seek(own[block])
                    _copy_bytes(built, merged, piece.size)
                    saved.seek(max(saved.tell(), at + base.pieces[block].size))
            shutil.copyfileobj(saved, merged)
        return Outcome.MERGED

    def _renumber(self, base: Built, new: Built) -> Outcome:
        """A heading that was in compiled code's buffer is in no record. It is the same text, with any numbers."""
        size, recorded = os.path.getsize(self._path), sum(piece.size for piece in new.pieces.values())
        if (
            base.is_replaced
            or START not in new.pieces
            or not recorded < size < _MOST_HEADING_BYTES
            or not self._is_stream()
        ):
            return Outcome.SAVED
        with open(self._copy, "rb") as saved:
            heading, start = Path(self._path).read_bytes(), saved.read(PIECE_BYTES)
            if b"\0" in heading or start.startswith(heading) or not headings.is_like(heading, start):
                return Outcome.SAVED
            if (end := headings.end_in(heading, start)) is None or (self._habits.keeps_offsets and end != size):
                is_rewritten = len(start.splitlines()) <= len(heading.splitlines())  # as after a `rewind`
                return (
                    Outcome.SAVED
                    if is_rewritten or headings.differs_only_in_times(heading, start)
                    else Outcome.CONFLICT
                )
            saved.seek(end)
            with _anew(self._copy) as merged:
                merged.write(heading)
                shutil.copyfileobj(saved, merged)
        return Outcome.MERGED

    def _merge_packed(self, base: Built) -> Outcome | None:
        """If it is a compressed stream or an archive, to which the hooks can only have added."""
        with suppress(OSError, EOFError, zipfile.BadZipFile, lzma.LZMAError):
            if head_of(self._path).startswith(b"PK\x03\x04"):
                return self._merge_members(base)
            for head, module in _COMPRESSORS.items():
                if head_of(self._path).startswith(head):
                    return self._merge_compressed(module.open)
        return None

    def _merge_members(self, base: Built) -> Outcome:
        built_to = base.pieces[START].size if START in _places_in(self._copy, base) else 0
        with zipfile.ZipFile(self._path) as built, zipfile.ZipFile(self._copy) as saved:
            members = [(built, one) for one in built.infolist()]
            own = set(built.namelist())
            for one in saved.infolist():  # a hook may have added another of the same name
                members += [(saved, one)] * (one.filename not in own and one.header_offset >= built_to)
                own.discard(one.filename)
            with zipfile.ZipFile(draft := f"{self._copy}.draft", "w") as merged:
                for archive, one in members:
                    with archive.open(one) as source, merged.open(copy.copy(one), "w") as target:
                        shutil.copyfileobj(source, target)
                starts = [*(one.header_offset for one in merged.infolist()), merged.start_dir]
            with open(draft, "rb") as file:
                self.record = structs.replace(base, pieces={START: piece_of(file, 0, starts[len(built.infolist())])})
        os.replace(draft, self._copy)
        return Outcome.MERGED

    def _merge_compressed(self, open_stream: Any) -> Outcome:
        with open_stream(self._path) as built, open_stream(self._copy) as saved:
            heading = built.read(_MOST_HEADING_BYTES)
            if (start := saved.read(PIECE_BYTES)).startswith(heading):
                return Outcome.SAVED
            if b"\0" in heading:
                return Outcome.SAVED if headings.may_differ_by_chance(heading, start) else Outcome.CONFLICT
            if built.read(1) or (end := headings.end_in(heading, start)) is None:
                return Outcome.CONFLICT
            with open_stream(draft := f"{self._copy}.draft", "wb") as merged:
                merged.write(heading + start[end:])
                shutil.copyfileobj(saved, merged)
        os.replace(draft, self._copy)
        return Outcome.MERGED

    def _merge_parts(self, base: Built) -> Outcome | None:
        if not base.outline:
            return None
        draft = shutil.copyfile(self._copy, f"{self._copy}.draft")
        try:
            with parts_of(self._path) as built, parts_of(draft, to_change=True) as saved:
                if not (built and saved):
                    return None
                saved.merge(base.outline, built)
        except ERRORS as error:
            return Outcome.CONFLICT if isinstance(error, ZeroedError) else None
        os.replace(draft, self._copy)
        return Outcome.MERGED

    def _compare(self) -> Outcome:
        """Goes by the two files alone. A stream's heading is not compared."""
        if head_of(self._copy) == SQLITE:
            with suppress(*ERRORS), parts_of(self._path) as built, parts_of(self._copy) as saved:
                if not os.path.getsize(self._path) or (built and saved and saved.holds(built)):
                    return Outcome.SAVED
            return Outcome.CONFLICT
        with open(self._copy, "rb") as file:
            return Outcome.SAVED if _keeps_what_was_built(self._path, file, self._is_stream()) else self._fill()

    def _fill(self) -> Outcome:
        with open(self._copy, "rb") as saved:
            return Outcome.BUILT if _fill_larger(self._path, saved) else Outcome.CONFLICT


def _places_in(path: str, record: Built) -> dict[int, int]:
    found: dict[int, int] = {}
    with open(path, "rb") as file:
        for block, piece in record.pieces.items():
            taken = {at for other, at in found.items() if record.pieces[other].size}
            if (at := piece.place_in(file, block != START, taken)) is not None:
                found[block] = at
    return found


def _anew(path: str) -> BinaryIO:
    """Whoever has the old file open can still read it."""
    os.unlink(path)
    return open(path, "wb")


def _copy_bytes(source: BinaryIO, target: BinaryIO, count: int) -> None:
    for done in range(0, count, PIECE_BYTES):
        target.write(source.read(min(PIECE_BYTES, count - done)))


def _keeps_what_was_built(path: str, saved: BinaryIO, is_stream: bool) -> bool:
    with open(path, "rb") as built:
        if saved.read(len(HDF5)) == HDF5:
            return _keeps_datasets(path, saved)
        if is_stream:
            return True
        if saved.seek(0, os.SEEK_END) < os.path.getsize(path):
            return False
        saved.seek(0)
        while piece := built.read(PIECE_BYTES):
            if not keeps(piece, saved.read(len(piece))):
                return False
    return True


def _keeps_datasets(path: str, saved: BinaryIO) -> bool:
    try:
        h5py = importlib.import_module("h5py")  # the job may use netCDF
        with h5py.File(path, "r") as built, h5py.File(saved, "r") as former:
            names: list[str] = []
            built.visit(names.append)
            for name in names:
                if not isinstance(new := built[name], h5py.Dataset) or not new.size or new.dtype.hasobject:
                    continue
                if not keeps_dataset(new, former.get(name)):
                    return False
    except (ImportError, OSError):
        return False
    return True


def _fill_larger(path: str, saved: BinaryIO) -> bool:
    """Copies the saved arrays into the start of the build's, if those only have more room. Returns whether it has."""
    saved.seek(0)
    head = saved.read(len(_NPY))
    saved.seek(0)
    with suppress(OSError, ValueError):
        if head == _NPY:
            return fill_arrays([(np.load(path, "r+"), np.load(saved))])
        if head.startswith(HDF5) and (h5py := sys.modules.get("h5py")):
            with h5py.File(path, "r+") as built, h5py.File(saved, "r") as former:
                return _fill_hdf5(built, former, h5py.Dataset)
    return False


def _fill_hdf5(built: Any, former: Any, dataset: type) -> bool:
    """An attribute that differs is taken if the build left it at zero. Any other may be the build's or a step's."""
    former.visit((names := ["/"]).append)
    if not all(name in built and set(former[name].attrs) <= set(built[name].attrs) for name in names):
        return False
    attributes = [(built[name].attrs, key, old) for name in names for key, old in former[name].attrs.items()]
    changed = [(new, key, old) for new, key, old in attributes if not np.array_equal(new[key], old)]
    if any(np.count_nonzero(new[key]) for new, key, _ in changed):
        return False
    if not fill_arrays([(built[name], former[name]) for name in names if isinstance(former[name], dataset)]):
        return False
    for new, key, old in changed:
        new[key] = old
    return True
