"""Writes a job's values to `.npy`, `.npz` and HDF5 files, a slab at a time.

A value here may hold a `TiledArray` wherever it could hold a NumPy array.
"""

import os
import threading
import zipfile
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from types import SimpleNamespace
from typing import IO, Any

import numpy as np
from numpy.typing import NDArray

from ebbtide.client.errors import ClientError
from ebbtide.job import tiles
from ebbtide.job.inputs import HDF5_SUFFIXES, import_h5py
from ebbtide.job.tiles import Box, TiledArray, as_slices, shape_of, slabs, view, whole
from ebbtide.store.chunks import in_background

SUFFIXES = (".npy", ".npz", *HDF5_SUFFIXES)
DRAIN_S = 0.05

_Slab = tuple[Box, NDArray[Any]]


@dataclass(frozen=True)
class _Column:
    """One array of a file. `fetches` yields a call for each of its slabs, in C order."""

    shape: tuple[int, ...]
    dtype: np.dtype[Any]
    fetches: Callable[[], Iterator[Callable[[], _Slab]]]

    def slabs(self) -> Iterator[_Slab]:
        return ((box, np.asarray(array, self.dtype, order="C")) for box, array in in_background(self.fetches()))


def save(value: Any, path: Path) -> Path:
    """The file appears whole or not at all. A dict gives an array for each key, and so does a list of like dicts."""
    draft = path.with_name(f".{path.name}.partial")
    try:
        with _draining(draft):
            if path.suffix in HDF5_SUFFIXES:
                with import_h5py().File(draft, "w") as file:
                    _write_hdf5(file, (), value)
            else:
                _write_numpy(draft, path.suffix, value)
        draft.rename(path)
    except OSError as error:
        raise ClientError(f"cannot write {path}: {error}") from None
    finally:
        draft.unlink(missing_ok=True)
    return path


@contextmanager
def _draining(path: Path) -> Iterator[None]:
    """Makes the kernel write the file to disk while it grows, so that it does not crowd the page cache."""
    done = threading.Event()

    def drain() -> None:
        while not done.wait(DRAIN_S):
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

    with open(path, "wb") as file:
        thread = threading.Thread(target=drain, daemon=True)
        thread.start()
        try:
            yield
        finally:
            done.set()
            thread.join()


def _leaves(names: tuple[str, ...], value: Any) -> Iterator[tuple[tuple[str, ...], Any]]:
    rows = value if isinstance(value, list) else []
    if rows and all(isinstance(row, dict) and row.keys() == rows[0].keys() for row in rows):
        value = {key: [row[key] for row in rows] for key in rows[0]}
    if isinstance(value, dict | SimpleNamespace):
        for key, part in (value if isinstance(value, dict) else vars(value)).items():
            yield from _leaves((*names, str(key)), part)
    else:
        yield names or ("result",), value


def _column(value: Any) -> _Column | None:
    """None if the value is not one regular array."""
    if isinstance(value, TiledArray):
        return _Column(value.shape, value.dtype, partial(_fetches, value.shape, value.dtype, value.read_slab))
    if _holds_tiles(value):
        return _stack([_column(item) for item in value])
    try:
        array = np.asarray(value)
    except ValueError:
        return None
    fetches = partial(_fetches, array.shape, array.dtype, lambda box: view(array, as_slices(box)))
    return None if array.dtype.hasobject else _Column(array.shape, array.dtype, fetches)


def _holds_tiles(value: Any) -> bool:
    return isinstance(value, TiledArray) or (isinstance(value, list | tuple) and any(map(_holds_tiles, value)))


def _fetches(
    shape: tuple[int, ...], dtype: np.dtype[Any], read: Callable[[Box], NDArray[Any]]
) -> Iterator[Callable[[], _Slab]]:
    return (partial(lambda box: (box, read(box)), box) for box in slabs(shape, dtype.itemsize, whole(shape)))


def _stack(items: list[_Column | None]) -> _Column | None:
    rows = [row for row in items if row]
    if len(rows) < len(items) or len({row.shape for row in rows}) > 1:
        return None
    try:
        dtype = np.result_type(*{row.dtype for row in rows})
    except TypeError:
        return None
    shape = len(rows), *rows[0].shape

    def fetch_row(number: int, fetch: Callable[[], _Slab]) -> _Slab:
        box, array = fetch()
        return (range(number, number + 1), *box), array[np.newaxis]

    def fetch_rows(box: Box) -> NDArray[Any]:
        arrays = [fetch()[1] for number in box[0] for fetch in rows[number].fetches()]
        return np.stack(arrays, dtype=dtype).reshape(shape_of(box))

    if (
        np.prod(shape[1:]) * dtype.itemsize <= tiles.SLAB_BYTES // 64
    ):  # a thread and a write for each row would cost more
        return _Column(shape, dtype, partial(_fetches, shape, dtype, fetch_rows))
    return _Column(
        shape, dtype, lambda: (partial(fetch_row, at, fetch) for at, row in enumerate(rows) for fetch in row.fetches())
    )


def _write_numpy(path: Path, suffix: str, value: Any) -> None:
    leaves = list(_leaves((), value))
    if suffix == ".npy" and [names for names, _ in leaves] != [("result",)]:
        raise ClientError("this value has several parts; save it as .npz, .h5 or .json")
    columns = {".".join(names): column for names, leaf in leaves if (column := _column(leaf))}
    if len(columns) < len(leaves):
        raise ClientError("this value is not made of plain arrays; save it as .h5 or .json")
    with open(path, "wb") as file:
        if suffix == ".npy":
            _write_npy(file, columns["result"])
            return
        with zipfile.ZipFile(file, "w") as zipped:
            for name, column in columns.items():
                with zipped.open(f"{name}.npy", "w", force_zip64=True) as member:
                    _write_npy(member, column)


def _write_npy(file: IO[bytes], column: _Column) -> None:
    header = {"descr": np.lib.format.dtype_to_descr(column.dtype), "fortran_order": False, "shape": column.shape}
    np.lib.format.write_array_header_1_0(file, header)
    for _, array in column.slabs():
        file.write(array.reshape(-1).view(np.uint8).data)


def _write_hdf5(file: Any, parents: tuple[str, ...], value: Any) -> None:
    """A list whose items are not alike becomes a group, with a member for each item."""
    h5py = import_h5py()
    for names, leaf in _leaves(parents, value):
        name, column = "/".join(names), _column(leaf)
        try:
            if leaf is None:
                file[name] = h5py.Empty("f8")
            elif column is None and isinstance(leaf, list | tuple):
                _write_hdf5(file, names, dict(enumerate(leaf)))
            elif column is None:
                raise TypeError(f"it is a {type(leaf).__name__}")
            else:
                text = column.dtype.kind == "U"
                dataset = file.create_dataset(name, column.shape, h5py.string_dtype() if text else column.dtype)
                for box, array in column.slabs():
                    dataset[as_slices(box)] = array.astype(object) if text else array
        except (TypeError, ValueError) as error:
            raise ClientError(f"HDF5 cannot hold {name} ({error}); save this value as .json") from None
