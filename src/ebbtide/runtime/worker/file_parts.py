"""Sees a SQLite, HDF5, JSON or short text file as a tree of parts, so that two sets of changes to it can be merged."""

import json
import os
import sqlite3
import sys
from collections.abc import Iterable, Iterator
from contextlib import ExitStack, closing, contextmanager, suppress
from functools import cached_property
from pathlib import Path
from typing import Any

import numpy as np
from msgspec import Struct
from xxhash import xxh3_64

from ebbtide.job.ranks import hdf5_flags, sqlite_settings, writers
from ebbtide.job.ranks.sqlite_settings import quoted
from ebbtide.runtime.worker.carried_files import PIECE_BYTES
from ebbtide.runtime.worker.time_stamps import without_times

HDF5, SQLITE = b"\x89HDF", b"SQLite format 3"
ERRORS = (OSError, ValueError, LookupError, TypeError, RuntimeError, sqlite3.Error)  # h5py raises any of the first five
_MOST_JSON_BYTES, _MOST_LINES, _MOST_PARTS = 1 << 20, 64, 1000
_UNKNOWN = b"?"
_CONTENTS, _ATTRIBUTE = "/", "/@"  # no member of an HDF5 group has such a name


class ConflictError(ValueError):
    """Both sets of changes touch one part."""


class Outline(Struct, frozen=True, array_like=True):
    """The hashes of a part, and of its own parts unless they were too many."""

    digest: bytes
    parts: "dict[str, Outline] | None" = None

    @property
    def is_exact(self) -> bool:
        return self.digest != _UNKNOWN


_NOTHING = Outline(b"", {})


class Part:
    """A value that changes only as a whole. The subclasses have parts of their own."""

    def __init__(self, value: Any) -> None:
        self.value = value

    @cached_property
    def parts(self) -> dict[str, "Part"]:
        return {}

    @cached_property
    def digest(self) -> bytes:
        digest = xxh3_64(type(self).__name__.encode())
        for one in self._contents():
            digest.update(one if type(one) is bytes else ascii(one).encode())
        return digest.digest()

    def _contents(self) -> Iterable[Any]:
        if type(self) is not Part:
            return sorted((key, part.digest) for key, part in self.parts.items())
        return [without_times(self.value.tolist() if isinstance(self.value, np.ndarray | np.generic) else self.value)]

    def count(self) -> int:
        return len(self.parts)

    def outline(self, room: int = _MOST_PARTS) -> Outline:
        if type(self) is Part or (count := self.count()) > room:
            return Outline(self.digest)
        return Outline(self.digest, {key: part.outline(room // count - 1) for key, part in self.parts.items()})

    def holds(self, other: "Part") -> bool:
        if self.digest == other.digest or type(other) is Part:
            return self.digest == other.digest
        return all(key in self.parts and self.parts[key].holds(part) for key, part in other.parts.items())

    def merge(self, base: Outline, new: "Part") -> None:
        """Both have come from `base`. Makes the changes here that `new` has. Raises ConflictError."""
        if base.parts is None or type(new) is Part or type(new) is not type(self):
            raise ConflictError
        for key, old in reversed(base.parts.items()):
            if key not in new.parts and key in self.parts and self.parts[key].digest == old.digest:
                self._remove(key)
        for key, part in new.parts.items():
            if part.digest == (old := base.parts.get(key, _NOTHING)).digest:
                continue
            if self.parts.get(key, _NOTHING).digest == old.digest:
                self._put(key, part)
            elif key not in self.parts:
                raise ConflictError
            elif self.parts[key].digest != part.digest:
                self.parts[key].merge(old, part)

    def _put(self, key: str, part: Any) -> None:
        self.value[key] = part.value

    def _remove(self, key: str) -> None:
        del self.value[key]


def with_changes(outline: Outline, before: Outline, after: Outline) -> Outline:
    """The outline with the changes that lead from `before` to `after`. Where it cannot tell, it equals nothing."""
    if before.digest == after.digest or before.digest == outline.digest:
        return outline if before.digest == after.digest else after
    if outline.parts is None or before.parts is None or after.parts is None:
        return Outline(_UNKNOWN)
    trees = outline.parts, before.parts, after.parts
    parts = {key: with_changes(*(one.get(key, _NOTHING) for one in trees)) for key in outline.parts | after.parts}
    return Outline(_UNKNOWN, {key: one for key, one in parts.items() if one.digest})


def _from_json(value: Any) -> Part:
    return _Object(value) if type(value) is dict else _List(value) if type(value) is list else Part(value)


class _Object(Part):
    @cached_property
    def parts(self) -> dict[str, Part]:
        return {key: _from_json(value) for key, value in self.value.items()}


class _List(Part):
    @cached_property
    def parts(self) -> dict[str, Part]:
        return {str(place): _from_json(value) for place, value in enumerate(self.value)}

    def merge(self, base: Outline, new: Part) -> None:
        """An item is known only by its place, so a list that has changed its length must have kept its first items."""
        old = base.parts or {}
        is_kept = all(self.parts.get(key, _NOTHING).digest == one.digest for key, one in old.items())
        if self.count() != len(old) and not (is_kept and new.count() == len(old)):
            raise ConflictError
        super().merge(base, new)

    def _put(self, key: str, part: Part) -> None:
        self.value[int(key) : int(key) + 1] = [part.value]

    def _remove(self, key: str) -> None:
        if int(key) != len(self.value) - 1:
            raise ConflictError
        self.value.pop()


class _Lines(_List):
    def merge(self, base: Outline, new: Part) -> None:
        if new.count() != len(base.parts or ()):
            raise ConflictError
        super().merge(base, new)


class _Database(Part):
    """Its value is a connection."""

    @cached_property
    def parts(self) -> dict[str, Part]:
        names = self.value.execute("select distinct tbl_name from sqlite_master").fetchall()
        return {name: _Table(self.value, name) for (name,) in names}

    def _put(self, key: str, part: "_Table") -> None:
        if _Table(self.value, key).schema != part.schema:
            self._remove(key)
            for _, _, statement in part.schema:
                self.value.execute(statement)
        _Table(self.value, key).fill(part.rows())

    def _remove(self, key: str) -> None:
        for kind, name, _ in _Table(self.value, key).schema[:1]:
            self.value.execute(f"drop {kind} {quoted(name)}")


class _Table(Part):
    """With its indexes and triggers. Its parts are its rows, by their primary keys or else their numbers."""

    def __init__(self, database: sqlite3.Connection, name: str) -> None:
        super().__init__({})
        self._database, self._name = database, quoted(name)
        query = "select type, name, sql from sqlite_master where tbl_name = ? and sql not null order by rowid"
        self.schema = database.execute(query, [name]).fetchall()
        has_rows = any(statement.startswith("CREATE TABLE") for _, _, statement in self.schema)
        columns = database.execute(f"pragma table_info({self._name})").fetchall() if has_rows else []
        self._columns = [quoted(column[1]) for column in columns]
        self._key = [place for place, column in enumerate(columns) if column[5]]
        if columns and not self._key:
            self._columns, self._key = [*self._columns, "_rowid_"], [len(columns)]

    def rows(self) -> Iterable[Any]:
        return self._database.execute(f"select {', '.join(self._columns)} from {self._name}") if self._columns else ()

    def fill(self, rows: Iterable[Any]) -> None:
        """The rows already show what triggers have done."""
        if not self._columns:
            return
        triggers = {name: statement for kind, name, statement in self.schema if kind == "trigger"}
        for name in triggers:
            self._database.execute(f"drop trigger {quoted(name)}")
        self._database.execute(f"delete from {self._name}")
        marks = ", ".join("?" * len(self._columns))
        self._database.executemany(f"insert into {self._name}({', '.join(self._columns)}) values({marks})", rows)
        for statement in triggers.values():
            self._database.execute(statement)

    def count(self) -> int:
        return 1 + int(self._database.execute(f"select count(*) from {self._name}").fetchone()[0] if self._key else 0)

    def _contents(self) -> Iterator[Any]:
        yield self.schema
        yield from ([*map(without_times, row)] for row in self.rows())

    @cached_property
    def parts(self) -> dict[str, Part]:
        self.value = {ascii([row[place] for place in self._key]): list(row) for row in self.rows()}
        return {_CONTENTS: Part(self.schema)} | {key: _List(row) for key, row in self.value.items()}

    def merge(self, base: Outline, new: Part) -> None:
        super().merge(base, new)
        if _CONTENTS in self.value:  # the rows do not fit another schema
            raise ConflictError
        self.fill(self.value.values())


def keeps(built: bytes, saved: bytes) -> bool:
    """Whether `saved` has all that a build has written. Zeros count as room for the steps."""
    new, old = (np.frombuffer(one, np.uint8) for one in (built, saved))
    return len(new) == len(old) and not new[new != old].any()


def fill_arrays(pairs: list[tuple[Any, Any]]) -> bool:
    """Copies each saved array into the start of the built one, if those only have more room. Returns whether it has."""
    places = [(new, tuple(map(slice, old.shape)), old) for new, old in pairs if old.size]
    for new, part, old in places:
        if (getattr(new, "dtype", None), getattr(new, "ndim", None)) != (old.dtype, old.ndim):
            return False
        built, saved = np.asarray(new[part]), np.asarray(old[part])
        if not np.array_equal(built, saved) and (old.dtype.hasobject or not keeps(built.tobytes(), saved.tobytes())):
            return False
    for new, part, old in places:
        new[part] = old[part]
    return True


def keeps_dataset(built: Any, saved: Any) -> bool:
    if getattr(saved, "maxshape", None) != built.maxshape:
        return False
    part = tuple(map(slice, built.shape))
    return not built.id.get_storage_size() or keeps(built[part].tobytes(), saved[part].tobytes())


class _Cells(Part):
    """Of an HDF5 dataset."""

    def _contents(self) -> Iterator[Any]:
        dataset = self.value
        yield dataset.shape, dataset.maxshape, dataset.dtype.descr
        if not dataset.size or dataset.external or dataset.is_virtual:
            return
        if dataset.dtype.hasobject or not dataset.ndim:
            yield Part(dataset[()]).digest
        elif dataset.chunks:  # which may be few of many
            chunks: list[Any] = []
            dataset.id.chunk_iter(chunks.append)
            yield dataset.fillvalue, (starts := sorted(one.chunk_offset for one in chunks))
            yield from (dataset.id.read_direct_chunk(start)[1] for start in starts)
        elif dataset.id.get_storage_size():
            rows = 1 + PIECE_BYTES * len(dataset) // dataset.nbytes
            yield from (dataset[at : at + rows].tobytes() for at in range(0, len(dataset), rows))
        else:
            yield dataset.fillvalue

    def merge(self, base: Outline, new: Part) -> None:
        old = self.value
        has_room = old.ndim == new.value.ndim and all(np.greater_equal(old.shape, new.value.shape))
        is_kept = has_room and not old.dtype.hasobject and keeps_dataset(new.value, old)
        if not (is_kept or fill_arrays([(self.replace(new.value), old)])):
            raise ConflictError

    def replace(self, dataset: Any) -> Any:
        """Returns the copy of `dataset` that has got this one's place and attributes."""
        file, name, attributes = self.value.file, self.value.name, dict(_unlinked(self.value).attrs)
        del file[name]
        file.copy(dataset, name, without_attrs=True)
        file[name].attrs.update(attributes)
        return file[name]


def _unlinked(node: Any) -> Any:
    """A copy would lose its ties to dimension scales."""
    if "DIMENSION_LIST" in node.attrs or "REFERENCE_LIST" in node.attrs:
        raise ConflictError
    return node


class _Node(Part):
    """An HDF5 group or dataset."""

    @cached_property
    def parts(self) -> dict[str, Part]:
        node, h5py = self.value, sys.modules["h5py"]
        found = {_ATTRIBUTE + name: Part(value) for name, value in node.attrs.items()}
        if isinstance(node, h5py.Dataset):
            return found | {_CONTENTS: _Cells(node)}
        for name in node if isinstance(node, h5py.Group) else ():
            link = node.get(name, getlink=True)
            found[name] = _Node(node[name]) if isinstance(link, h5py.HardLink) else Part(link)
        return found

    def _put(self, key: str, part: Part) -> None:
        if key == _CONTENTS:
            _Cells(self.value).replace(part.value)
        elif key.startswith(_ATTRIBUTE):
            self.value.attrs[key.removeprefix(_ATTRIBUTE)] = part.value
        else:
            if key in self.parts:
                self._remove(key)
            self.value.copy(_unlinked(part.value), key) if isinstance(part, _Node) else super()._put(key, part)

    def _remove(self, key: str) -> None:
        del (self.value.attrs if key.startswith(_ATTRIBUTE) else self.value)[key.removeprefix(_ATTRIBUTE)]


def head_of(path: str) -> bytes:
    with open(path, "rb") as file:
        return file.read(len(SQLITE))


@contextmanager
def parts_of(path: str, to_change: bool = False) -> Iterator[Part | None]:
    """None for another kind of file. What the job has not yet committed or flushed to a library's file counts."""
    if (head := head_of(path)) == SQLITE:
        with closing(sqlite_settings.as_job_sees(path)) as database, database:
            yield _Database(database)
    elif head.startswith(HDF5) and "h5py" in sys.modules:
        with ExitStack() as stack:
            yield _Node(_hdf5_file(path, to_change, stack)["/"])
    elif os.path.getsize(path) > _MOST_JSON_BYTES or b"\0" in (text := Path(path).read_bytes()):
        yield None
    elif document := _document_in(text):
        indent = next((one for one in (1, 2, 4) if text[1:].startswith(b"\n" + b" " * one + b'"')), None)
        yield document
        if to_change:
            Path(path).write_bytes(json.dumps(document.value, indent=indent).encode() + text[len(text.rstrip()) :])
    else:
        lines = [line.decode("latin-1") for line in text.splitlines(keepends=True)]
        yield _Lines(lines) if len(lines) <= _MOST_LINES else None
        if to_change:
            Path(path).write_bytes("".join(lines).encode("latin-1"))


def _document_in(text: bytes) -> Part | None:
    with suppress(ValueError):
        return _from_json(json.loads(text)) if text.startswith((b"{", b"[")) else None
    return None


def _hdf5_file(path: str, to_change: bool, stack: ExitStack) -> Any:
    h5py = sys.modules["h5py"]
    if opened := writers.hdf5_files(writers.descriptors_of(path)):
        h5py.h5f.flush(opened[0])
        return h5py.File(opened[0])
    file = stack.enter_context(open(path, "r+b" if to_change else "rb"))  # noqa: SIM115
    if to_change:
        os.pwrite(file.fileno(), hdf5_flags.as_closed(os.pread(file.fileno(), hdf5_flags.HEAD_BYTES, 0)), 0)
    return stack.enter_context(h5py.File(file, "r+" if to_change else "r"))
