"""Reads one job's newest checkpoint for the client, and deals with any damage that it meets."""

import os
import secrets
from collections.abc import Callable, Iterable
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import Any, TypeVar

import msgspec
from numpy.typing import NDArray

from ebbtide.base import userfiles
from ebbtide.client import files
from ebbtide.client.bring_back import Outcome, ShippedFolder, name_missed
from ebbtide.client.errors import ClientError, DamagedDataError, RefusedError
from ebbtide.client.objects import STORE_S, holding, objects_to_read
from ebbtide.client.selections import ArrayInfo, Iterations
from ebbtide.client.transport import Transport, job_path
from ebbtide.job.api import JobError
from ebbtide.job.tiles import TiledArray
from ebbtide.protocol.data import SavedCheckpoint
from ebbtide.store.blobs import Buffer
from ebbtide.store.checkpoint_reader import CheckpointReader
from ebbtide.store.chunks import ChunkReader, in_background
from ebbtide.store.files import StoredFile
from ebbtide.store.legacy import maps
from ebbtide.store.legacy.files import StoredFiles
from ebbtide.store.published import ALL_ITERATIONS, Published, Record, StoredValue
from ebbtide.store.redundancy import DamagedError

ATTEMPTS = 4  # a running job may delete a checkpoint while it is being read
_RECOMPUTE = "`ebbtide submit FILE.py:Class --from {}` computes it again as a new job, if any checkpoint is intact"

T = TypeVar("T")


class SavedData:
    """Reads one job's newest checkpoint, for one call of `DataCalls`. Reading never changes the job."""

    def __init__(self, transport: Transport, job: str) -> None:
        self._transport, self._job = transport, job
        self._newest = self._checkpoint()
        self._job = self._newest.job  # its name may pass to a newer job

    def final(self, use: Callable[[Published], T]) -> T:
        """Reads from the checkpoint that holds the result."""
        if self._newest.state != "completed" and not (self._newest.ref and self._newest.ref.final):
            hint = "; its saved states and output can be read" if self._newest.ref else ""
            raise RefusedError(409, f"job {self._job} has no result: it is {self._newest.state}{hint}")
        return self._read(use)

    def answer(self) -> tuple[Buffer, str, int]:
        def read(published: Published) -> tuple[Buffer, str, int]:
            value = published.result()
            return value.read(0, value.size), published.manifest.digest, published.manifest.iteration

        return self._with_result(read)

    def result_size(self) -> int:
        return self._with_result(lambda published: published.result().size)

    def _with_result(self, use: Callable[[Published], T]) -> T:
        if self._newest.ref and self._newest.ref.ending and self._read(lambda saved: saved.manifest.program_digest):
            where = "`ebbtide logs` has its output, and `ebbtide result --files FOLDER` its files"
            raise RefusedError(409, f"job {self._job} is a program, and returns no value; {where}")
        return self.final(use)

    def state(self, block: int, use: Callable[[StoredValue], T]) -> T:
        try:
            return self._read(lambda published: use(published.state(block)))
        except DamagedDataError as error:
            earlier = self._checkpoint(back=1)
            try:
                intact = use(self._open(earlier).state(block))
            except (DamagedError, RefusedError):
                raise error from None
            assert earlier.ref
            loss = (
                f"block {block}'s newest state ({error.losses[0]}); that of iteration {earlier.ref.iteration} is intact"
            )
            raise DamagedDataError([loss], intact) from None

    def outputs(self, iterations: Iterations) -> list[tuple[int, int, Any]]:
        def read(published: Published) -> list[tuple[int, int, Any]]:
            loaded = _each(published, iterations, lambda record: record.value.load())
            return [(record.iteration, record.block, value) for record, value in loaded]

        return self._output(read) if self._newest.ref or self._newest.kept_output else []

    def describe_arrays(self, iterations: Iterations) -> dict[str, ArrayInfo]:
        def read(published: Published) -> dict[str, ArrayInfo]:
            found = published.arrays(_as_range(iterations))
            last = {name: series[max(series)] for name, series in found.items()}
            return {name: ArrayInfo(one.shape, str(one.dtype), list(found[name])) for name, one in last.items()}

        return self._output(read) if self._newest.ref or self._newest.kept_output else {}

    def array(self, name: str, iteration: int | None, region: Any) -> NDArray[Any]:
        array: NDArray[Any] = self._output(lambda published: self._series(published, name, iteration)[0][1][region])
        return array

    def save(self, path: Path, array: str | None, outputs: bool, block: int | None, iterations: Iterations) -> None:
        if path.suffix not in files.SUFFIXES:
            raise ClientError(f"the name of the file must end in one of {', '.join(files.SUFFIXES)}")
        damage = None
        with files.drafting(path) as write:
            try:
                if array is not None:
                    self._output(lambda published: write(self._array_to_save(path, array, iterations, published)))
                elif outputs:
                    self._output(lambda published: write(_outputs_to_save(path, iterations, published)))
                elif block is not None:
                    self.state(block, lambda value: write(value.outline()))
                else:
                    self._with_result(lambda published: write(_result_to_save(path, published)))
            except DamagedDataError as error:
                if error.intact is None:
                    raise
                error.refuse_to_replace(path)
                damage = error
        if damage:
            raise damage

    def files(self) -> dict[str, int]:
        stored = self._stored_files()
        sizes = {file.name: file.size for file, _ in stored.with_parts()}
        if stored.losses:
            raise DamagedDataError(stored.losses, sizes)
        return sizes

    def save_files(self, folder: Path) -> list[Path]:
        stored, made = self._stored_files(), set[Path]()
        for _ in range(ATTEMPTS):
            unreadable: list[StoredFile] = []
            wanted = {folder / one.name for file, parts in stored.with_parts() for one in (file, *parts)}
            for path in made - wanted:  # an earlier try made it, from a checkpoint that the job has replaced
                path.unlink(missing_ok=True)
            saved: list[Path] = []
            new = {path for path in wanted if not os.path.lexists(path)}
            try:
                with holding(self._transport, self._newest):
                    return self._save_files(stored, folder, saved, unreadable)
            except DamagedDataError:
                made |= new.intersection(saved)
                self._newest, former, stored = self._checkpoint(), stored, self._stored_files()
                same = (file for file in unreadable if former.maps.get(file.name) == stored.maps.get(file.name))
                if not unreadable or any(file in stored.files for file in same):  # or the job has replaced them
                    raise
        raise self._outrun()

    def bring_back(self, folder: ShippedFolder) -> Outcome:
        saved = self._checkpoint(with_trees=True)
        reader = ChunkReader(objects_to_read(self._transport, saved))
        try:
            trees = self._open(saved).manifest.trees if saved.ref else []
            return folder.update(reader, trees, self._job, saved.state == "completed")
        except DamagedError as error:
            raise DamagedDataError([f"the list of files: {error}"]) from None

    def missed_files(self) -> list[str]:
        if self._newest.state != "completed":
            return []
        saved = self._checkpoint(with_trees=True)
        reader, trees = ChunkReader(objects_to_read(self._transport, saved)), saved.manifest and saved.manifest.trees
        with suppress(DamagedError):  # which fetching the files reports
            if trees:
                listed, start = [one for tree in trees for one in tree.entries(reader)], trees[0].start
                return name_missed(listed, Path(start.removeprefix("_")), start)
        return []

    def _save_files(
        self, stored: StoredFiles, folder: Path, saved: list[Path], unreadable: list[StoredFile]
    ) -> list[Path]:
        reader = ChunkReader(objects_to_read(self._transport, self._newest))
        losses = list(stored.losses)
        in_the_way: OSError | None = None
        # Saving a file removes what looks like a dead writer's draft of it, so such names come last.
        in_order = sorted(stored.with_parts(), key=lambda one: len(one[0].name) * one[0].name.endswith(".partial"))
        for file, parts in in_order:
            for name in (one.name for one in parts or [file]):
                if os.path.isabs(name) or ".." in Path(name).parts:  # the job's own code could have listed it
                    raise ClientError(f"job {self._job} lists a file that would lie outside {folder}: {name!r}")
            try:
                if parts:
                    with suppress(maps.ClashError):
                        saved.append(_save(folder / file.name, maps.merged_reads(reader, stored.maps[file.name])))
                        continue
                for one in parts or [file]:
                    saved.append(_save(folder / one.name, (partial(reader.read, span) for span in one.chunks())))
            except DamagedError as error:
                unreadable.append(file)
                losses.append(f"the file {file.name}: {error}")
            except (FileExistsError, IsADirectoryError, NotADirectoryError) as error:  # the others can still be saved
                in_the_way = in_the_way or error
        if in_the_way:
            raise in_the_way
        if losses:
            raise DamagedDataError(losses, saved)
        return saved

    def _stored_files(self) -> StoredFiles:
        reply = self._transport.request("GET", job_path(self._job, "files"), None, None, STORE_S)
        return msgspec.json.decode(reply, type=StoredFiles)

    def _array_to_save(self, path: Path, name: str, iterations: Iterations, published: Published) -> Any:
        """A range of iterations adds a first axis. One iteration, or none, does not."""
        numbers, arrays = map(list, zip(*self._series(published, name, iterations), strict=True))
        pick = slice(None) if isinstance(iterations, range | slice) else 0
        return arrays[pick] if path.suffix == ".npy" else {name: arrays[pick], f"{name}.iteration": numbers[pick]}

    def _series(self, published: Published, name: str, iterations: Iterations) -> list[tuple[int, TiledArray]]:
        found = (
            published.newest_array(name)
            if iterations is None
            else published.arrays(_as_range(iterations), name).get(name)
        )
        if found:
            return list(found.items())
        if published.losses:
            raise DamagedDataError(list(published.losses))
        known = published.arrays()
        there = "; ".join(f"{each} in iterations {min(known[each])} to {max(known[each])}" for each in known) or "none"
        where = "" if iterations is None else " in those iterations"
        raise ClientError(f"job {self._job} has saved no array called {name}{where}. It has: {there}")

    def _output(self, use: Callable[[Published], T]) -> T:
        """Reads output. If the newest manifest is lost, the error holds what the one before it publishes."""
        try:
            return self._read(use)
        except DamagedDataError as error:
            if self._newest.manifest or not (earlier := self._checkpoint(back=1)).manifest:
                raise
            published = self._open(earlier)
            loss = f"the output after iteration {earlier.manifest.iteration}: {error.losses[0]}"
            try:
                intact = use(published)
            except DamagedDataError as more:
                raise DamagedDataError([loss, *more.losses]) from None
            except (ClientError, DamagedError):  # what the earlier one lacks may be in the part that is lost
                raise DamagedDataError([loss]) from None
            raise DamagedDataError([loss, *published.losses], intact) from None

    def _read(self, use: Callable[[Published], T]) -> T:
        for attempts_left in reversed(range(ATTEMPTS)):
            try:
                with holding(self._transport, self._newest):
                    value = use(published := self._open(self._newest))
                break
            except DamagedError as error:
                damaged, self._newest = self._newest, self._checkpoint()
                if self._newest.ref == damaged.ref:
                    advice = f". {_RECOMPUTE.format(self._job)}" if damaged.state == "completed" else ""
                    raise DamagedDataError([f"{error}{advice}"]) from None
                if not attempts_left:
                    raise self._outrun() from None
            except IndexError:  # in the caller's `region`
                raise
            except (LookupError, JobError) as error:
                raise RefusedError(404 if isinstance(error, LookupError) else 409, str(error)) from None
        if published.losses:
            raise DamagedDataError(list(published.losses), value)
        return value

    def _outrun(self) -> RefusedError:
        """For when each checkpoint has been replaced, and deleted, before it could be read."""
        return RefusedError(409, f"job {self._job} saves faster than it can be read; suspend it first")

    def _checkpoint(self, back: int = 0, with_trees: bool = False) -> SavedCheckpoint:
        path = job_path(self._job, f"checkpoint?back={back}" + "&trees=1" * with_trees)
        reply = self._transport.request("GET", path, None, None, STORE_S)
        return msgspec.json.decode(reply, type=SavedCheckpoint)

    def _open(self, saved: SavedCheckpoint) -> Published:
        if saved.damage:
            raise DamagedError(saved.damage)
        if saved.manifest is None and not saved.kept_output:
            raise RefusedError(409, f"job {saved.job} has saved nothing: it is {saved.state}")
        return Published(CheckpointReader(objects_to_read(self._transport, saved)), saved.manifest, saved.kept_output)


def _save(path: Path, reads: Iterable[Callable[[], Buffer]]) -> Path:
    """A link is replaced, and not the file behind it, which the job may have left alone."""
    path.parent.mkdir(parents=True, exist_ok=True)
    is_link = path.is_file() and (path.is_symlink() or path.stat().st_nlink > 1)
    own = path.with_name(f".ebbtide-{secrets.token_hex(6)}") if is_link else path
    with userfiles.replacing(own) as draft, open(draft, "wb") as destination:
        if is_link:
            userfiles.copy_access(path, draft)
            os.utime(draft)
        destination.writelines(in_background(reads))
    if is_link:
        own.replace(path)
    return path


def _result_to_save(path: Path, published: Published) -> Any:
    """A job that returns nothing has as its result the arrays that its blocks wrote in their `result`."""
    value, end = published.result().outline(), published.manifest.iteration
    if value is None and (found := published.arrays(range(end, end + 1))):
        arrays = {name: series[end] for name, series in found.items()}
        value = arrays.popitem()[1] if path.suffix == ".npy" and len(arrays) == 1 else arrays
    return value


def _outputs_to_save(path: Path, iterations: Iterations, published: Published) -> Any:
    rereader = files.Rereader()

    def outline(record: Record) -> Any:
        load = partial(record.value.outline, published.tolerant_reader(record))
        return rereader.lightened(load(), load)

    outlines = _each(published, iterations, outline)
    columns = {
        "iteration": [record.iteration for record, _ in outlines],
        "block": [record.block for record, _ in outlines],
        "value": [value for _, value in outlines],
    }
    return columns["value"] if path.suffix == ".npy" else columns


def _each(published: Published, iterations: Iterations, read: Callable[[Record], T]) -> list[tuple[Record, T]]:
    """Reads each emitted value, but for those that are lost."""

    def attempt(records: list[Record]) -> list[tuple[Record, T]]:
        found = []
        for record in records:
            try:
                found.append((record, read(record)))
            except DamagedError as error:
                published.losses[f"{record}: {error}"] = None
        return found

    groups = published.emitted_in_groups(_as_range(iterations))
    return [pair for found in in_background(partial(attempt, group) for group in groups) for pair in found]


def _as_range(iterations: Iterations) -> range:
    """The numbers are those of iterations, so -1 is the setup and not the last."""
    if iterations is None:
        return ALL_ITERATIONS
    if isinstance(iterations, range | slice):
        step = 1 if iterations.step is None else iterations.step
        if step < 1:
            raise ClientError(f"a range of iterations must rise, unlike {iterations}")
        if (iterations.start or 0) < ALL_ITERATIONS.start or (iterations.stop or 0) < 0:
            raise ClientError("iterations are not counted from the end, since -1 is the setup; give their numbers")
        start = (ALL_ITERATIONS.start if step == 1 else 0) if iterations.start is None else iterations.start
        return range(start, ALL_ITERATIONS.stop if iterations.stop is None else iterations.stop, step)
    return range(iterations, iterations + 1)
