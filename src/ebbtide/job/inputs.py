"""Large input files, of which each block reads only its own part.

On the user's computer an `Input` reads its file. Submitting a job uploads the files of the inputs that were made while
the job was built, and on a machine an `Input` reads from the store instead. `Source` is what differs between the two.
"""

import os
from collections.abc import Callable, Iterator, Sequence
from contextlib import AbstractContextManager, ExitStack, contextmanager, suppress
from functools import partial
from pathlib import Path
from typing import Any, NamedTuple, Protocol

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from ebbtide.job import input_relay
from ebbtide.job.api import JobError
from ebbtide.job.tiles import Box, as_slices, read_index, shape_of

HDF5_SUFFIXES = (".h5", ".hdf5")
_HERE = "<here>/"  # stands for the folder of the job's own file, which is at another path on each machine
_TOP = "<job>/"  # up to 0.4.0, a job's inputs were named from the top of its files


class MissingInputError(JobError):
    """The store lacks a part of an input, perhaps only for a while."""


class Opened(NamedTuple):
    """An input's array, wherever it lies."""

    shape: tuple[int, ...]
    dtype: np.dtype[Any]
    read: Callable[[Box], NDArray[Any]]


class Source(Protocol):
    """Opens inputs: from files on the user's computer, or from the store on a machine."""

    def open(self, path: str, dataset: str | None, cwd: str) -> Opened:
        """`cwd` is the job's working directory when it named the path."""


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
        self.source = os.path.abspath(path), dataset
        self.shape, self.dtype, self._read = _open(os.fspath(path), dataset)

    def __len__(self) -> int:
        return self.shape[0]

    def __getitem__(self, index: Any) -> Any:
        return read_index(self.shape, index, self._read)

    def __array__(self, dtype: Any = None, copy: bool | None = None) -> NDArray[Any]:
        return np.asarray(self[...], dtype)


def anchored(path: str, cwd: str, home: Path) -> str:
    """A relative path is made absolute if the job has left its own folder, `home`."""
    return path if os.path.realpath(cwd) == os.path.realpath(home) else os.path.join(cwd, path)


def portable_names(path: str, home: Path, mark: str = _HERE) -> list[str]:
    """Names for the path, of which one is the same wherever the job runs. `home` is the folder of the job's file.

    An absolute path may be written out in the job, or may start from `__file__`.
    """
    homes = (home, home.resolve()) if os.path.isabs(path) else ()
    return [*dict.fromkeys([os.path.normpath(path), *(mark + os.path.relpath(path, one) for one in homes)])]


def stored_names(path: str, cwd: str, folder: Path, home: Path) -> list[str]:
    """The names under which an input may have been uploaded. `folder` is the top of the job's files, above `home`."""
    return [*portable_names(anchored(path, cwd, home), home), *portable_names(path, folder, _TOP)]


class LocalFiles:
    """Opens inputs on the user's computer, and notes in `opened` which they were.

    A relative path is looked for in each of `folders`. The first of them is that of the job's own file.
    """

    def __init__(self, folders: Sequence[Path] = (Path(),)) -> None:
        self._folders = folders
        self.opened: dict[InputFile, None] = {}
        self._named: dict[str, Path] = {}

    def open(self, path: str, dataset: str | None, cwd: str) -> Opened:
        path = anchored(path, cwd, self._folders[0])
        places = [folder / path for folder in self._folders]
        file = next((place.absolute() for place in places if place.is_file()), None)
        if file is None:
            raise JobError(f"there is no input file {' or '.join(dict.fromkeys(map(os.path.abspath, places)))}")
        with open_array(file, dataset) as array:
            shape, dtype = tuple(array.shape), array.dtype
        names = portable_names(path, self._folders[0])
        for name in names:
            if not (other := self._named.setdefault(name, file)).samefile(file):
                raise JobError(f"the inputs {other} and {file} differ only by a link; give the real path of one")
        self.opened[InputFile(str(file), dataset, tuple(names))] = None
        return Opened(shape, dtype, partial(_read_file, file, dataset))


class FilesBesideOriginal(LocalFiles):
    """Opens inputs for a job that runs from a copy of its folder, `home`. `known` are those that its original made."""

    def __init__(self, folders: Sequence[Path], home: Path, known: Sequence[InputFile]) -> None:
        super().__init__(folders)
        self._home, self._paths = home, {(name, one.dataset): one.path for one in known for name in one.names}

    def open(self, path: str, dataset: str | None, cwd: str) -> Opened:
        path = anchored(path, cwd, self._home)
        for name in portable_names(path, self._home):
            if known := self._paths.get((name, dataset)):
                return super().open(known, dataset, str(self._folders[0]))
        raise JobError(f"the input {path} would not be uploaded. Make every ebbtide.Input in the job's constructor")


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
    elements = np.zeros(shape_of(box), array.dtype)  # an assignment skips the padding of records
    if elements.size:
        elements[...] = array[as_slices(box)]
    return elements


class _Reader:
    """Reads an input. A copy of it in another process, made by a fork or by pickling, asks the job's own process."""

    def __init__(self, named: tuple[str, str | None, str], read: Callable[[Box], NDArray[Any]] | None = None) -> None:
        self._input, self._read, self._pid = named, read, os.getpid()

    def __call__(self, box: Box) -> NDArray[Any]:
        if self._read and self._pid == os.getpid():
            return self._read(box)
        array: NDArray[Any] = input_relay.ask(*self._input, box)
        return array

    def __reduce__(self) -> tuple[Any, ...]:
        return _Reader, (self._input,)


_source: tuple[Source, int] | None = None  # with the process that uses it
_for_good = ExitStack()


def use_source(source: Source, relayed: bool = True) -> None:
    """Makes this process open its inputs from `source`. If `relayed`, so do the processes that it starts."""
    global _source
    _source = source, os.getpid()
    if relayed:
        _for_good.enter_context(relaying(source))


def relaying(source: Source) -> AbstractContextManager[None]:
    """Meanwhile, the processes that this one has started open their inputs from `source`."""

    def answer(path: str, dataset: str | None, cwd: str, box: Box | None) -> Any:
        opened = source.open(path, dataset, cwd)
        return opened[:2] if box is None else opened.read(box)

    return input_relay.serving(answer)


def _open(path: str, dataset: str | None) -> Opened:
    named = path, dataset, os.getcwd()
    if _source and _source[1] == os.getpid():
        shape, dtype, read = _source[0].open(*named)
        return Opened(shape, dtype, _Reader(named, read))
    with suppress(JobError):  # no job has started this process, or this is not one of its inputs
        shape, dtype = input_relay.ask(*named, None)
        return Opened(shape, dtype, _Reader(named))
    return LocalFiles().open(*named)
