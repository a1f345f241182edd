"""A rank as its worker sees it: a tree of processes that can be started, frozen, saved, restored and killed."""

import asyncio
from collections.abc import Callable, Iterable

from msgspec import Struct

from ebbtide.snapshot.buffer import Buffer
from ebbtide.snapshot.image import Image, MappedFile
from ebbtide.snapshot.setup import Command, Ending, Setup
from ebbtide.snapshot.template import Template


class Captured(Struct, frozen=True):
    size: int  # of the image's pages, in bytes
    holds_locks: bool  # on files that others can reach; they are free during a move, so no other rank may run then


class Rank:
    ended: asyncio.Future[Ending]  # once the first process has ended; others may live on
    gone: asyncio.Future[None]  # once every process has ended, and the home is removed
    pid: int  # this host's id for the first process

    @classmethod
    async def start(cls, setup: Setup, command: Command, template: Template | None = None) -> "Rank":
        """Raises `OSError` if the program or the directory cannot be used."""
        raise NotImplementedError

    @classmethod
    async def restore(cls, setup: Setup, image: Image, stored: Callable[[MappedFile], str]) -> "Rank":
        """Leaves the rank frozen. `stored` gives the path of a copy of each of `lacking_files(image.head)`."""
        raise NotImplementedError

    def pids(self) -> list[int]:
        """This host's ids for the living processes."""
        raise NotImplementedError

    def pin(self, cores: Iterable[int]) -> None:
        """Keeps every thread, and the tracer, to these cores."""
        raise NotImplementedError

    def signal(self, number: int) -> None:
        """Sends a signal to every process."""
        raise NotImplementedError

    async def prepare(self, buffer: Buffer) -> None:
        """Before a pause, and while the rank runs: sizes the buffer, and hashes the files that the rank maps."""
        raise NotImplementedError

    async def freeze(self) -> None:
        """Stops every thread. After `Unsavable` the rank runs on. Freezing a frozen rank does nothing."""
        raise NotImplementedError

    async def capture(self) -> Captured:
        """Reads all of a frozen rank but its memory, or raises `Unsavable`. Either way the rank stays frozen."""
        raise NotImplementedError

    async def copy(self, buffer: Buffer) -> Image:
        """Completes the capture. The image's pages lie in the buffer."""
        raise NotImplementedError

    async def tell_maps(self) -> None:
        """Tells the watcher of each shared map that can be written, as a thaw does."""
        raise NotImplementedError

    def thaw(self) -> None:
        """Lets the rank run, once earlier operations are done. Harmless on a rank that runs, or has gone."""
        raise NotImplementedError

    async def kill(self) -> None:
        """Ends every process, and waits until they are gone. An operation under way raises `RankGone`."""
        raise NotImplementedError
