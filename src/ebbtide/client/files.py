"""Writes a job's values to `.npy`, `.npz` and HDF5 files, a slab at a time.

A value here may hold a `TiledArray` wherever it could hold a NumPy array.
"""

import math
import os
import shutil
import threading
import zipfile
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from functools import lru_cache, partial
from itertools import accumulate
from pathlib import Path
from types import SimpleNamespace
from typing import IO, Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from ebbtide.base.userfiles import replacing
from ebbtide.client.errors import ClientError
from ebbtide.job.api import JobError
from ebbtide.job.casting import fits
from ebbtide.job.inputs import HDF5_SUFFIXES, import_h5py
from ebbtide.job.numerics import array_bytes
from ebbtide.job.tiles import Box, TiledArray, as_slices, slabs, view, whole
from ebbtide.store.chunks import in_background

SUFFIXES = (".npy", ".npz", *HDF5_SUFFIXES)
FLUSH_EVERY_S = 0.05
_LIST_MARK = "ebbtide_list_length"  # the attribute of an HDF5 group that stands for a list
_HELD_BYTES = 1024  # a larger part of an emitted value is read again when it is written


class _Column(NamedTuple):
    """One array of a file. `read` takes a box that is one run of its elements in C order."""

    shape: tuple[int, ...]
    dtype: np.dtype[Any]
    read: Callable[[Box], NDArray[Any]]

    def slabs(self) -> Iterator[tuple[Box, NDArray[Any]]]:
        boxes = list(slabs(self.shape, self.dtype.itemsize, whole(self.shape)))
        for box, array in zip(boxes, in_background(partial(self.read, box) for box in boxes), strict=True):
            yield box, np.asarray(array, self.dtype, order="C")


def save(value: Any, path: Path) -> Path:
    """The file appears whole or not at all. A dict gives an array for each key, and so does a list of like dicts."""
    with drafting(path) as write:
        return write(value)


@contextmanager
def drafting(path: Path) -> Iterator[Callable[[Any], Path]]:
    """Yields a function that writes a value. The last value is saved, if the block ends without an exception."""

    def write(value: Any) -> Path:
        (_write_hdf5 if path.suffix in HDF5_SUFFIXES else _write_numpy)(path, draft, value)
        return path

    try:
        with replacing(path, merging=path.suffix in HDF5_SUFFIXES) as draft, _flushing(draft):
            yield write
    except (OSError, RuntimeError, JobError) as error:  # h5py raises either of the first two
        raise ClientError(f"cannot write {path}: {error}") from None


@contextmanager
def _flushing(path: Path) -> Iterator[None]:
    """Makes the kernel write the file to disk while it grows, so that it does not crowd the page cache."""
    done = threading.Event()

    def flush() -> None:
        while not done.wait(FLUSH_EVERY_S):
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

    with open(path, "ab") as file:
        thread = threading.Thread(target=flush, daemon=True)
        thread.start()
        try:
            yield
        finally:
            done.set()
            thread.join()


class Rereader:
    """Drops the large parts of values that are to be saved together, so that they are never all in memory."""

    def __init__(self) -> None:
        self._bytes_of = lru_cache(2)(self._read)

    def lightened(self, value: Any, load: Callable[[], Any], path: tuple[Any, ...] = ()) -> Any:
        """The value, with a `TiledArray` for each large part that one array can hold. `load` gives the value again."""
        value = vars(value) if isinstance(value, SimpleNamespace) else value
        if isinstance(value, dict):
            return {key: self.lightened(item, load, (*path, key)) for key, item in value.items()}
        if not _holds_tiles(value) and (column := _column(value)):
            if math.prod(column.shape) * column.dtype.itemsize <= _HELD_BYTES:
                return value
            return TiledArray.stored_whole(
                column.shape, column.dtype, lambda offset, length: self._bytes_of(load, path)[offset : offset + length]
            )
        if isinstance(value, list | tuple):
            return type(value)(self.lightened(item, load, (*path, at)) for at, item in enumerate(value))
        return value

    @staticmethod
    def _read(load: Callable[[], Any], path: tuple[Any, ...]) -> memoryview:
        value = load()
        for key in path:
            value = (vars(value) if isinstance(value, SimpleNamespace) else value)[key]
        return array_bytes(np.asarray(value), False)


def _leaves(names: tuple[str, ...], value: Any) -> Iterator[tuple[tuple[str, ...], Any]]:
    rows = value if isinstance(value, list) else []
    if rows and all(isinstance(row, dict) and row and row.keys() == rows[0].keys() for row in rows):
        value = {key: [row[key] for row in rows] for key in rows[0]}
    value = vars(value) if isinstance(value, SimpleNamespace) else value
    if isinstance(value, dict) and (value or not names):
        for key, part in value.items():
            yield from _leaves((*names, str(key)), part)
    else:
        yield names or ("result",), value


def _named_leaves(parents: tuple[str, ...], value: Any, separator: str) -> dict[str, Any]:
    named: dict[str, Any] = {}
    for names, leaf in _leaves(parents, value):
        name = separator.join(names)
        if name in named:
            raise ClientError(f"two parts of this value would be saved as {name!r}; give them keys that differ as text")
        if "\0" in name or (separator == "/" and {"", "."} & {*name.split("/")}):
            raise ClientError(f"{name!r} cannot name an array in this file; save this value as .json")
        named[name] = leaf
    return named


def _column(value: Any) -> _Column | None:
    """None unless one regular array can hold the value exactly."""
    with suppress(TypeError, ValueError, OverflowError):  # its items have unlike shapes, or no common type
        if not (column := _promoted(value)).dtype.hasobject and _is_exact(value, column.dtype):
            return column
    return None


def _promoted(value: Any) -> _Column:
    """What `np.asarray` would give, but with each `TiledArray` left unread."""
    if isinstance(value, TiledArray):
        return _Column(value.shape, value.dtype, value.read_slab)
    if not _holds_tiles(value):
        array = np.asarray(value)
        return _Column(array.shape, array.dtype, lambda box: view(array, as_slices(box)))
    rows = list(map(_promoted, value))
    (shape,), dtype = {row.shape for row in rows}, np.result_type(*{row.dtype for row in rows})

    def read(box: Box) -> NDArray[Any]:
        parts = [rows[number].read(box[1:]) for number in box[0]]
        return np.stack(parts, dtype=dtype) if parts[1:] else parts[0][np.newaxis]

    return _Column((len(rows), *shape), dtype, read)


def _is_exact(value: Any, dtype: np.dtype[Any]) -> bool:
    """Whether all that is in the value stays equal to itself in `dtype`, the type to which NumPy has promoted it."""
    if isinstance(value, list | tuple | range):
        return all(_is_exact(item, dtype) for item in value)
    if isinstance(value, str | bytes) and value and not ord(value[-1:]):
        return False  # NumPy takes zeros at the end for padding
    if not isinstance(value, TiledArray):
        return fits(np.asarray(value), dtype)
    if value.dtype.kind == dtype.kind and dtype.kind in "SU":  # promotion only lengthens text
        return True
    return value.dtype == dtype or all(fits(array, dtype) for _, array in _promoted(value).slabs())


def _holds_tiles(value: Any) -> bool:
    return isinstance(value, TiledArray) or (isinstance(value, list | tuple) and any(map(_holds_tiles, value)))


def _write_numpy(path: Path, draft: Path, value: Any) -> None:
    leaves = _named_leaves((), value, ".")
    if path.suffix == ".npy" and list(leaves) != ["result"]:
        raise ClientError("this value has several parts; save it as .npz, .h5 or .json")
    for name in leaves:
        if f"{name}.npy" in leaves:
            raise ClientError(f"NumPy would read '{name}.npy' as {name!r}; save this value as .h5 or .json")
    with open(draft, "wb") as file:
        if path.suffix == ".npy":
            return _write_npy(file, "result", leaves["result"])
        with zipfile.ZipFile(file, "w") as zipped:
            for name, leaf in leaves.items():
                with zipped.open(f"{name}.npy", "w", force_zip64=True) as member:
                    _write_npy(member, name, leaf)


def _write_npy(file: IO[bytes], name: str, leaf: Any) -> None:
    try:
        if not (column := _column(leaf)):
            raise ValueError("no one array holds it exactly")
        header = {"descr": np.lib.format.dtype_to_descr(column.dtype), "fortran_order": False, "shape": column.shape}
    except ValueError as error:
        raise ClientError(f"{name} is not made of plain arrays ({error}); save this value as .h5 or .json") from None
    try:
        np.lib.format.write_array_header_1_0(file, header)
    except ValueError:  # it is long or not Latin-1, so it needs version 3.0, for which NumPy has no public function
        text = repr(header).encode()
        text += b" " * (-(len(text) + 13) % 64) + b"\n"  # with the 12 bytes before it, this aligns the elements
        file.write(np.lib.format.magic(3, 0) + len(text).to_bytes(4, "little") + text)
    for _, array in column.slabs():
        file.write(array.reshape(-1).view(np.uint8).data)


def _write_hdf5(path: Path, draft: Path, value: Any) -> None:
    """Adds the value to a copy of the old file, if that is an HDF5 file."""
    h5py = import_h5py()
    if merges := path.is_file() and h5py.is_hdf5(path):
        shutil.copyfile(path, draft)
    access = h5py.h5p.create(h5py.h5p.FILE_ACCESS)
    access.set_libver_bounds(h5py.h5f.LIBVER_EARLIEST, h5py.h5f.LIBVER_LATEST)  # as `h5py.File` does
    access.set_file_locking(False, True)  # the draft is locked already
    access.set_sieve_buf_size(0)  # or small writes wait for a destructor, which ignores a full disk or crashes
    start, flags = (h5py.h5f.open, h5py.h5f.ACC_RDWR) if merges else (h5py.h5f.create, h5py.h5f.ACC_TRUNC)
    with h5py.File(start(bytes(draft), flags, fapl=access)) as file:
        leaves = _named_leaves((), value, "/")
        for name in leaves:
            _make_room(file, name, path)
        _add_to_hdf5(file, leaves)


def _make_room(file: Any, name: str, path: Path) -> None:
    """Removes what an earlier save would have put under this name, and refuses to remove anything else."""
    h5py, parts = import_h5py(), name.split("/")
    for parent in accumulate(parts[:-1], lambda *names: "/".join(names)):
        if isinstance(file.get(parent, getlink=True), h5py.ExternalLink):
            raise ClientError(f"{parent} in {path} is a link to another file; save this value elsewhere")
    if isinstance(old := file.get(name), h5py.Group) and len(old) != old.attrs.get(_LIST_MARK, 0):
        raise ClientError(f"{name} in {path} is a group, whose datasets would be lost; save this value elsewhere")
    if name in file:
        del file[name]


def _add_to_hdf5(file: Any, leaves: dict[str, Any]) -> None:
    """A list whose items are not alike becomes a group, with a member for each item."""
    h5py = import_h5py()
    for name, leaf in leaves.items():
        try:
            if column := _column(leaf):
                text = column.dtype.kind == "U"
                dataset = file.create_dataset(name, column.shape, h5py.string_dtype() if text else column.dtype)
                for box, array in column.slabs():
                    dataset[as_slices(box)] = array.astype(object) if text else array
            elif leaf is None:
                file[name] = h5py.Empty("f8")
            elif isinstance(leaf, dict):  # an empty one
                file.create_group(name)
            elif isinstance(leaf, list | tuple | range):
                file.create_group(name).attrs[_LIST_MARK] = len(leaf)
                _add_to_hdf5(file, _named_leaves((name,), dict(enumerate(leaf)), "/"))
            else:
                raise TypeError(f"no array holds this {type(leaf).__name__} exactly")
        except (TypeError, ValueError) as error:
            raise ClientError(f"{name} cannot go into this HDF5 file ({error}); save this value as .json") from None
