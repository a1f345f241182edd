"""Large input files, of which each block reads only its own part.

On the user's computer an `Input` reads its file. Submitting a job uploads the files of the inputs that were made while
the job was built, and on a machine an `Input` reads from the store instead. `Source` is what differs between the two.
"""

import os
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from typing import Any, NamedTuple, Protocol

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from ebbtide.job.api import JobError
from ebbtide.job.tiles import Box, as_slices, read_index, shape_of

HDF5_SUFFIXES = (".h5", ".hdf5")
_IN_JOB = "<job>/"  # stands for the top of the job's files, which is at another path on each machine


class Opened(NamedTuple):
    """An input's array, wherever it lies."""

    shape: tuple[int, ...]
    dtype: np.dtype[Any]
    read: Callable[[Box], NDArray[Any]]


class Source(Protocol):
    """Opens inputs: from files on the user's computer, or from the store on a machine."""

    def open(self, path: str, dataset: str | None) -> Opened: ...


class InputFile(Struct, frozen=True):
    """An input that a job has asked for on the user's computer."""

    path: str  # absolute
    dataset: str | None
    names: tuple[str, ...]  # by which the job may ask for it on a machine


class Input:
    """An array in a `.npy` file, a `dataset` of an HDF5 file, or the bytes of any other file.

    Make it in the job's constructor. `input[region]` reads only that region, and returns a new NumPy array.
    """

    def __init__(self, path: str | os.PathLike[str], dataset: str | None = None) -> None:
        self.shape, self.dtype, self._read = _source.open(os.fspath(path), dataset)

    def __len__(self) -> int:
        return self.shape[0]

    def __getitem__(self, index: Any) -> Any:
        return read_index(self.shape, index, self._read)

    def __array__(self, dtype: Any = None, copy: bool | None = None) -> NDArray[Any]:
        return np.asarray(self[...], dtype)


def portable_name(path: str, tops: Sequence[Path]) -> str:
    """A name for the path that is the same wherever the job runs. `tops` are folders that hold the job's files."""
    for top in tops:
        if os.path.isabs(path) and Path(os.path.abspath(path)).is_relative_to(top):
            return _IN_JOB + os.path.relpath(path, top)
    return os.path.normpath(path)


class LocalFiles:
    """Opens inputs on the user's computer, and notes in `opened` which they were.

    A relative path is looked for in each of `folders`. `tops` holds the top folder of the job's files, and then those
    of any copies of them that the job may be loaded from.
    """

    def __init__(self, folders: Sequence[Path] = (Path(),), tops: Sequence[Path] = ()) -> None:
        self._folders, self._tops = folders, tops
        self.opened: dict[InputFile, None] = {}

    def open(self, path: str, dataset: str | None) -> Opened:
        name = portable_name(path, self._tops)
        if name.startswith(_IN_JOB):
            places = [self._tops[0] / name.removeprefix(_IN_JOB)]
        else:
            places = [folder / path for folder in self._folders]
        file = next((place.absolute() for place in places if place.is_file()), None)
        if file is None:
            raise JobError(f"there is no input file {' or '.join(dict.fromkeys(map(os.path.abspath, places)))}")
        with open_array(file, dataset) as array:
            shape, dtype = tuple(array.shape), array.dtype
        self.opened[InputFile(str(file), dataset, tuple({name: None, os.path.normpath(path): None}))] = None
        return Opened(shape, dtype, partial(_read_file, file, dataset))


@contextmanager
def open_array(file: Path, dataset: str | None) -> Iterator[Any]:
    """The file's array, unread: a `numpy.memmap`, or an `h5py.Dataset`."""
    if dataset is None and file.suffix.lower() not in HDF5_SUFFIXES:
        array: NDArray[Any]
        try:
            if file.suffix.lower() == ".npy":
                array = np.lib.format.open_memmap(file, "r")
            else:
                array = np.memmap(file, np.uint8, "r") if file.stat().st_size else np.empty(0, np.uint8)
        except (OSError, ValueError) as error:
            raise JobError(f"cannot read the input {file}: {error}") from None
        yield array
        return
    h5py = import_h5py()
    try:
        opened = h5py.File(file, "r")
    except OSError as error:
        raise JobError(f"cannot read the input {file} as HDF5: {error}") from None
    with opened:
        found = opened.get(dataset) if dataset else None
        if not isinstance(found, h5py.Dataset):
            raise JobError(f"name a dataset of {file}, not {dataset!r}; at its top are: {', '.join(opened)[:300]}")
        if found.dtype.hasobject or found.shape is None:
            raise JobError(f"{dataset} in {file} is not an array of elements of a fixed size")
        yield found


def import_h5py() -> Any:
    try:
        import h5py  # type: ignore[import-untyped]
    except ImportError:
        raise JobError("HDF5 files need h5py: pip install 'ebbtide[hdf5]'") from None
    return h5py


def _read_file(file: Path, dataset: str | None, box: Box) -> NDArray[Any]:
    # Opened for each read, so that no file stays open in the job, and no page of it stays in the process's memory.
    with open_array(file, dataset) as array:
        return read_box(array, box)


def read_box(array: Any, box: Box) -> NDArray[Any]:
    """A new array in C order. If each element is an array itself, as HDF5 allows, its axes come last."""
    elements = np.empty(shape_of(box), array.dtype)
    if elements.size:
        elements[...] = array[as_slices(box)]
    return elements


_source: Source = LocalFiles()


def use_source(source: Source) -> None:
    """Makes this process open its inputs from `source`."""
    global _source
    _source = source
