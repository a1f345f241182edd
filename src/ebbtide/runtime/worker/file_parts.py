"""Sees a SQLite, HDF5, JSON or short text file as a tree of parts, so that two sets of changes to it can be merged."""

import itertools
import json
import marshal
import os
import sqlite3
import sys
from collections.abc import Iterable, Iterator
from contextlib import ExitStack, closing, contextmanager, suppress
from functools import cached_property, lru_cache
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


class ZeroedError(ConflictError):
    """And the new build's zeros in it are values, not room for the steps."""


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
        return self._hash()

    def _hash(self) -> bytes:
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

    def is_quick_to_hash(self) -> bool:
        return True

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
            if self.parts.get(key, _NOTHING).digest == old.digest and not part._has_form_of(self.parts.get(key), old):
                self._put(key, part)
            elif key not in self.parts:
                raise ConflictError
            elif self.parts[key].digest != part.digest:
                self.parts[key].merge(old, part)

    def _has_form_of(self, other: "Part | None", outline: Outline) -> bool:
        """If so, only its values are taken, and the times and UUIDs stay that the steps may have referred to."""
        if type(other) is not type(self) or not outline.parts or outline.parts.keys() != self.parts.keys():
            return False
        return outline.parts.get(_CONTENTS, _NOTHING).digest == self.parts.get(_CONTENTS, _NOTHING).digest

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


def _refuse_common_changes(base: dict[str, Outline], *changed: Part) -> None:
    """Of several records that have no keys. The one in a place may be another record now."""
    if any(all(one.parts.get(key, _NOTHING).digest != old.digest for one in changed) for key, old in base.items()):
        raise ConflictError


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
        """An item is known only by its place, so only the steps may have added any, and only at the end."""
        old = base.parts or {}
        is_kept = all(self.parts.get(key, _NOTHING).digest == one.digest for key, one in old.items())
        if new.count() != len(old) or (self.count() != len(old) and not is_kept):
            raise ConflictError
        if len(old) > 1:
            _refuse_common_changes(old, self, new)
        super().merge(base, new)

    def _put(self, key: str, part: Part) -> None:
        self.value[int(key)] = part.value


class _Database(Part):
    """Its value is a connection."""

    @cached_property
    def parts(self) -> dict[str, Part]:
        names = self.value.execute("select distinct tbl_name from sqlite_master").fetchall()
        return {name: _Table(self.value, name) for (name,) in names}

    def merge(self, base: Outline, new: Part) -> None:
        orphans = self.value.execute("pragma foreign_key_check").fetchall()
        super().merge(base, new)
        if len(self.value.execute("pragma foreign_key_check").fetchall()) > len(orphans):
            raise ConflictError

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

    @contextmanager
    def _without_triggers(self) -> Iterator[None]:
        """The rows already show what triggers have done."""
        triggers = {name: statement for kind, name, statement in self.schema if kind == "trigger"}
        for name in triggers:
            self._database.execute(f"drop trigger {quoted(name)}")
        yield
        for statement in triggers.values():
            self._database.execute(statement)

    def _insert(self, rows: Iterable[Any]) -> None:
        marks = ", ".join("?" * len(self._columns))
        self._database.executemany(f"insert into {self._name}({', '.join(self._columns)}) values({marks})", rows)

    def fill(self, rows: Iterable[Any]) -> None:
        if self._columns:
            with self._without_triggers():
                self._database.execute(f"delete from {self._name}")
                self._insert(rows)

    def _key_of(self, row: Any) -> list[Any]:
        return [row[place] for place in self._key]

    def _by_key(self) -> dict[str, list[Any]]:
        """A row whose key each build draws anew is known by its place."""
        keyed = ((place, self._key_of(row), row) for place, row in enumerate(self.rows()))
        return {ascii(key if key == [*map(without_times, key)] else place): list(row) for place, key, row in keyed}

    def count(self) -> int:
        return 1 + int(self._database.execute(f"select count(*) from {self._name}").fetchone()[0] if self._key else 0)

    def _contents(self) -> Iterator[Any]:
        yield self.schema
        rows = iter(self.rows())
        yield from ([*map(without_times, row)] for row in itertools.islice(rows, _MOST_PARTS))
        while more := list(itertools.islice(rows, _MOST_PARTS)):
            yield marshal.dumps(more, 2)

    @cached_property
    def parts(self) -> dict[str, Part]:
        self.value = self._by_key()
        return {_CONTENTS: Part(self.schema)} | {key: _List(row) for key, row in self.value.items()}

    def merge(self, base: Outline, new: Part) -> None:
        has_keys = self._columns[-1:] != ["_rowid_"] and not any(map(str.isdigit, base.parts or ()))
        if not has_keys and max(len(base.parts or ()), new.count()) > 2:  # a row, and the schema
            _refuse_common_changes(base.parts or {}, self, new)
        super().merge(base, new)
        if _CONTENTS in self.value:  # the rows do not fit another schema
            raise ConflictError
        old, where = self._by_key(), " and ".join(f"{self._columns[place]} is ?" for place in self._key)
        update = f"update {self._name} set {', '.join(f'{one} = ?' for one in self._columns)} where {where}"
        with self._without_triggers():
            for key, row in old.items():
                if key not in self.value:
                    self._database.execute(f"delete from {self._name} where {where}", self._key_of(row))
                elif self.value[key] != row:
                    self._database.execute(update, self.value[key] + self._key_of(row))
            self._insert(row for key, row in self.value.items() if key not in old)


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
    """Of an HDF5 dataset. Their digest ends with the number of bytes that are not zero."""

    _filled = 0

    def _hash(self) -> bytes:
        return super()._hash() + self._filled.to_bytes(8)

    def _regions(self) -> list[Any]:
        """Those that have been written. They may be few of many."""
        dataset, chunks = self.value, list[Any]()
        if not dataset.size or dataset.external or dataset.is_virtual or not dataset.id.get_storage_size():
            return []
        if dataset.chunks:
            dataset.id.chunk_iter(chunks.append)
            starts = sorted(one.chunk_offset for one in chunks)
            return [tuple(map(slice, start, np.add(start, dataset.chunks))) for start in starts]
        if not dataset.ndim:
            return [()]
        rows = 1 + PIECE_BYTES * len(dataset) // dataset.nbytes
        return [slice(at, at + rows) for at in range(0, len(dataset), rows)]

    def _contents(self) -> Iterator[Any]:
        dataset = self.value
        yield dataset.shape, dataset.maxshape, dataset.dtype.descr, dataset.dtype.hasobject or dataset.fillvalue
        for region in self._regions():
            if dataset.dtype.hasobject or not dataset.ndim:
                yield Part(dataset[region]).digest
            else:
                self._filled += int(np.count_nonzero(np.frombuffer(data := dataset[region].tobytes(), np.uint8)))
                yield from (region, data)

    def merge(self, base: Outline, new: Part) -> None:
        old, built = self.value, new.value
        if not built.ndim or (new.digest[8:] < base.digest[8:] and built.size >= old.size):
            raise ZeroedError
        has_room = old.ndim == built.ndim and all(np.greater_equal(old.shape, built.shape))
        is_kept = has_room and not old.dtype.hasobject and keeps_dataset(built, old)
        if not (is_kept or fill_arrays([(self._replace(built), old)])):
            raise ConflictError

    def take(self, new: "_Cells") -> None:
        old, built = self.value, new.value
        layouts = [(one.value.shape, one.value.maxshape, one.value.dtype, one._regions()) for one in (self, new)]
        if layouts[0] != layouts[1] or not new._regions():
            self._replace(built)
            return
        for region in new._regions():
            old[region] = built[region]

    def _replace(self, dataset: Any) -> Any:
        """Returns the copy of `dataset` that has got this one's place and attributes."""
        file, name, attributes = self.value.file, self.value.name, dict(_unlinked(self.value).attrs)
        del file[name]
        file.copy(dataset, name, without_attrs=True)
        file[name].attrs.update(attributes)
        return file[name]


def _unlinked(node: Any) -> Any:
    """A copy would lose its other names, its place in the order of creation, and the references to it."""
    h5py = sys.modules["h5py"]
    is_ordered = node.parent.id.get_create_plist().get_link_creation_order()
    if is_ordered or h5py.h5o.get_info(node.id).rc > 1 or _has_references(node.file):
        raise ConflictError
    return node


@lru_cache(maxsize=2)
def _has_references(file: Any) -> bool:
    h5py, nodes = sys.modules["h5py"], [file]
    file.visititems(lambda _, node: nodes.append(node))
    kinds = [node.attrs.get_id(name).dtype for node in nodes for name in node.attrs]
    kinds += (node.dtype for node in nodes if isinstance(node, h5py.Dataset))
    return any(map(h5py.check_ref_dtype, kinds)) or any("DIMENSION_LIST" in node.attrs for node in nodes)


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

    def is_quick_to_hash(self) -> bool:
        numbers = itertools.count()
        return not self.value.visit(lambda _: next(numbers) > _MOST_PARTS or None)

    def _put(self, key: str, part: Part) -> None:
        if key == _CONTENTS:
            _Cells(self.value).take(_Cells(part.value))
        elif key.startswith(_ATTRIBUTE):
            self.value.attrs[key.removeprefix(_ATTRIBUTE)] = part.value
        elif isinstance(part, _Node) and (old := self.parts.get(key)) and type(old.value) is type(part.value):
            old.merge(old.outline(sys.maxsize), part)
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
        yield _List(lines) if len(lines) <= _MOST_LINES else None
        if to_change:
            Path(path).write_bytes("".join(lines).encode("latin-1"))


def keys_in(path: str) -> set[Any]:
    """The strings in the primary keys of a SQLite database."""
    with suppress(*ERRORS), parts_of(path) as database:
        tables = (one for one in (database.parts.values() if database else ()) if isinstance(one, _Table))
        return {key for table in tables for row in table.rows() for key in table._key_of(row) if type(key) is str}
    return set()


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
