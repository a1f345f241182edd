"""Carries ranks between workers, with any mapped file that the new machine lacks.

Such files are sent while the job still runs. Only one that a rank has mapped since then travels with its image.
"""

import asyncio
import hashlib
import os
import shutil
import struct
import tempfile
from collections.abc import Callable, Iterable, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial
from itertools import accumulate, pairwise
from pathlib import Path

import msgspec
from msgspec import Struct

from ebbtide.directory.errors import Unmounted
from ebbtide.launcher import interface
from ebbtide.launcher.resident import NO_IMAGE, Household, Resident
from ebbtide.snapshot.buffer import Buffer
from ebbtide.snapshot.errors import SnapshotError, Unfit
from ebbtide.snapshot.fitness import check_fit, lacking_files
from ebbtide.snapshot.image import Image, MappedFile
from ebbtide.store import blobs

_LABEL_LENGTH = struct.Struct("<Q")
_NO_FILES = memoryview(b"")


class _Label(Struct, frozen=True):
    """Heads a shipment. The pages follow it, then the rank's private files, and then each enclosed file."""

    record: bytes
    head: bytes
    files: list[MappedFile]
    enclosed: list[str]  # by SHA-256
    sizes: list[int]
    needs_shared_folder: bool


@dataclass(frozen=True)
class Shipment:
    """A rank on its way. Ahead of the move, it has only the head of an image."""

    image: Image
    enclosed: dict[str, memoryview]
    record: bytes = b""
    private_files: memoryview = _NO_FILES
    needs_shared_folder: bool = False

    def encode(self) -> list[blobs.Buffer]:
        parts = [self.image.pages, self.private_files, *self.enclosed.values()]
        sizes = [part.nbytes for part in parts]
        label = msgspec.msgpack.encode(
            _Label(self.record, self.image.head, self.image.files, [*self.enclosed], sizes, self.needs_shared_folder)
        )
        return [_LABEL_LENGTH.pack(len(label)) + label, *parts]

    @classmethod
    def decode(cls, body: memoryview) -> "Shipment":
        start = _LABEL_LENGTH.size + _LABEL_LENGTH.unpack_from(body)[0]
        label = msgspec.msgpack.decode(body[_LABEL_LENGTH.size : start], type=_Label)
        pages, private, *files = (body[low:high] for low, high in pairwise(accumulate(label.sizes, initial=start)))
        enclosed = dict(zip(label.enclosed, files, strict=True))
        return cls(Image(label.head, pages, label.files), enclosed, label.record, private, label.needs_shared_folder)


@dataclass
class _Plan:
    buffer: Buffer = field(default_factory=Buffer)  # the rank's own may still hold a checkpoint that is being stored
    described: Image = NO_IMAGE


class Departures:
    """The old owner's side of moves."""

    def __init__(self, household: Household) -> None:
        self._emit, self._directory = household.background.emit, household.settings.directory
        self._plans: dict[int, _Plan] = {}

    async def describe(self, resident: Resident, lacks: bytes) -> None:
        plan = self._plans.setdefault(resident.rank, _Plan())
        await resident.then()
        if resident.process and resident.is_alive and not lacks:
            with suppress(SnapshotError):  # the capture will name it
                plan.described = await resident.process.prepare(plan.buffer)
        wanted = [file for file in plan.described.files if file.sha256 in lacks.decode().split()]
        shipment = Shipment(
            plan.described, await asyncio.to_thread(_read, wanted), needs_shared_folder=self._directory.is_shared
        )
        self._emit(interface.Described(resident.rank, shipment.encode()))

    async def pack(self, resident: Resident, record: bytes) -> None:
        plan = self._plans.pop(resident.rank, None) or _Plan()
        image = await resident.copy(plan.buffer)
        described = {file.sha256 for file in plan.described.files}
        enclosed = await asyncio.to_thread(_read, [file for file in image.files if file.sha256 not in described])
        private_files = await asyncio.to_thread(self._directory.pack, resident.rank)
        if resident.holds_locks:  # the new process must find them free
            await resident.kill()
        self._emit(interface.Packed(resident.rank, Shipment(image, enclosed, record, private_files).encode()))


class Arrivals:
    """Brings ranks back on this machine, after a move or from a checkpoint."""

    def __init__(self, household: Household) -> None:
        self._emit, self._folder = household.background.emit, household.settings.mapped_files
        self._directory = household.settings.directory
        self._fetching = asyncio.Lock()  # the ranks of a job lack the same files

    async def expect(self, rank: int, shipment: Shipment) -> None:
        try:
            if shipment.needs_shared_folder:
                await asyncio.to_thread(self._directory.check_mounted)
            lacking = await asyncio.to_thread(self._take_in, shipment)
        except (Unfit, Unmounted) as error:
            self._emit(interface.Unfit(rank, str(error)))
        else:
            self._emit(interface.Lacks(rank, " ".join(lacking).encode()) if lacking else interface.Expected(rank))

    async def restore(
        self, resident: Resident, shipment: Shipment, copy_file: Callable[[str, Path], None] | None = None
    ) -> None:
        """`copy_file` is given for a rank from a checkpoint, whose private files are in place already."""
        try:
            async with self._fetching:
                for sha256 in await asyncio.to_thread(self._take_in, shipment):
                    if copy_file is None:
                        raise Unfit("a file that it maps has changed on this machine during its move")
                    await asyncio.to_thread(self._keep, sha256, partial(copy_file, sha256))
            parcel = None if copy_file else shipment.private_files
            await resident.restore(shipment.image, parcel, lambda file: str(self._folder / file.sha256))
        except Unfit as error:
            self._emit(interface.Unfit(resident.rank, str(error)))
            raise asyncio.CancelledError from error

    def _take_in(self, shipment: Shipment) -> Sequence[str]:
        """Keeps the enclosed files, and returns the hashes of those that are still lacking. Raises `Unfit`."""
        if not shipment.image.head:
            return []
        check_fit(shipment.image.head)
        for sha256, contents in shipment.enclosed.items():
            self._keep(sha256, partial(Path.write_bytes, data=contents))
        lacking = (file.sha256 for file in lacking_files(shipment.image.head))
        return [sha256 for sha256 in lacking if not ((self._folder / sha256).exists() or self._borrow(sha256))]

    def _borrow(self, sha256: str) -> bool:
        """Copies the file from another job on this machine. A hard link would change it under that job's snapshots."""

        def copy_checked(source: Path, copy: Path) -> None:
            with open(shutil.copyfile(source, copy), "rb") as file:
                if hashlib.file_digest(file, "sha256").hexdigest() != sha256:
                    raise OSError(f"{source} is damaged")

        for source in self._folder.parents[1].glob(f"*/{self._folder.name}/{sha256}"):
            with suppress(OSError):  # that job may have just ended
                self._keep(sha256, partial(copy_checked, source))
                return True
        return False

    def _keep(self, sha256: str, write: Callable[[Path], object]) -> None:
        """The copy appears whole, and never takes the place of one that another worker's ranks may have mapped."""
        self._folder.mkdir(exist_ok=True)
        with tempfile.TemporaryDirectory(dir=self._folder) as scratch:
            write(unfinished := Path(scratch, sha256))
            unfinished.chmod(0o555)
            with suppress(FileExistsError):
                os.link(unfinished, self._folder / sha256)


def _read(files: Iterable[MappedFile]) -> dict[str, memoryview]:
    return {file.sha256: memoryview(Path(file.path).read_bytes()) for file in files}
