"""The embedded record store, for controllers on one host.

A leader paused inside a transaction holds SQLite's write lock for as long as it sleeps. So a successor never needs that
lock: each spell writes a database of its own, which starts as a copy of the last one. The store is a folder of:

    N.claim    made by whoever won spell N; locked while that process lives, and rewritten as its heartbeat
    N.sqlite   the records, complete once it has this name

A successor claims first and copies afterwards. A leader commits first, and afterwards checks that its claim is still
the highest. So every confirmed write is in the copy, and a late write lands in a file that nobody reads again.
"""

import asyncio
import contextlib
import fcntl
import itertools
import os
import sqlite3
import time
import uuid
from collections.abc import Callable, Iterable, Mapping
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import TypeVar

from ebbtide.store import disk
from ebbtide.store.records import DeposedError, Leadership, RecordsError, SqliteSpec
from ebbtide.store.steps import Step, prefix_end, split

FORMAT = 1
POLL_S = 0.1

T = TypeVar("T")


def found(path: Path) -> SqliteSpec:
    """Makes a new store. Leading never does: a folder that is not mounted would pass for a store with no jobs."""
    disk.make_folder(path)
    return SqliteSpec(str(path))


class SqliteRecords:
    def __init__(self, spec: SqliteSpec) -> None:
        self._folder = Path(spec.path).absolute()
        self._lease_s = spec.lease_s
        self._spell: _Spell | None = None

    async def lead(self, name: str) -> Leadership:
        while True:
            try:
                self._spell = spell = _Spell(self._folder, await self._vacancy() + 1, name)
            except FileExistsError:
                continue  # another standby was quicker
            except OSError as error:
                raise RecordsError(f"cannot use {self._folder}: {error}") from error
            try:
                await spell.begin()
                return spell
            except DeposedError:
                await spell.resign()
            except BaseException:
                await spell.resign()
                raise

    async def close(self) -> None:
        if self._spell is not None:
            await self._spell.resign()

    async def _vacancy(self) -> int:
        """Wait until the last spell's holder is dead or silent, and return that spell's number."""
        seen, silent_polls = None, 0
        # Silence is counted in polls, not by the clock, so that our own pause accuses nobody.
        while number := _highest(self._folder, ".claim"):
            with contextlib.suppress(FileNotFoundError), (self._folder / f"{number}.claim").open("rb") as claim:
                with contextlib.suppress(BlockingIOError):
                    fcntl.flock(claim, fcntl.LOCK_SH | fcntl.LOCK_NB)
                    break
                beat = (number, claim.read())
                seen, silent_polls = beat, silent_polls + 1 if beat == seen else 0
            if silent_polls * POLL_S >= self._lease_s:
                break
            await asyncio.sleep(POLL_S)
        return max(number, _highest(self._folder, ".sqlite") if number == 0 else 0)


class _Spell:
    def __init__(self, folder: Path, number: int, name: str) -> None:
        self.number = number
        self._folder = folder
        self._claim = _claim(folder, number)
        self._over = asyncio.Event()
        self._resigned = False
        self._database: sqlite3.Connection | None = None
        # One thread, so that a cancelled commit still lands before the next.
        self._thread = ThreadPoolExecutor(1, "records")
        self._heart = asyncio.create_task(self._beat(name))

    async def begin(self) -> None:
        await self._run(self._inherit)

    async def load(self, prefix: str) -> dict[str, bytes]:
        def read() -> dict[str, bytes]:
            assert self._database is not None
            bounds = (prefix.encode(), prefix_end(prefix.encode()))
            rows = self._database.execute("SELECT key, value FROM records WHERE key >= ? AND key < ?", bounds)
            return {key.decode(): value for key, value in rows}

        return await self._run(read)

    async def commit(self, *parts: Mapping[str, bytes | None]) -> None:
        steps = itertools.chain(*map(split, parts))
        await self._run(lambda: self._write(steps))

    async def deposed(self) -> None:
        await self._over.wait()

    async def resign(self) -> None:
        if self._resigned:
            return
        self._resigned = True
        self._over.set()
        self._heart.cancel()
        released = self._thread.submit(self._release)
        self._thread.shutdown(wait=False)
        await asyncio.shield(asyncio.wrap_future(released))

    async def _beat(self, name: str) -> None:
        """On the event loop, so that a controller whose loop is stuck loses its place."""
        with contextlib.suppress(DeposedError, OSError):
            while True:
                self._check_highest()
                os.pwrite(self._claim, f"{time.monotonic():020.3f} {name}\n".encode(), 0)
                await asyncio.sleep(POLL_S)
        self._over.set()

    async def _run(self, work: Callable[[], T]) -> T:
        def fenced() -> T:
            self._check_highest()
            try:
                return work()
            finally:
                self._check_highest()

        if self._over.is_set():
            raise DeposedError(f"spell {self.number} is over")
        try:
            return await asyncio.wrap_future(self._thread.submit(fenced))
        except DeposedError:
            self._over.set()
            raise
        except (sqlite3.Error, OSError) as error:
            raise RecordsError(f"cannot use the records in {self._folder}: {error}") from error

    def _check_highest(self) -> None:
        if (highest := _highest(self._folder, ".claim")) != self.number:
            raise DeposedError(f"spell {self.number} was succeeded by spell {highest}")

    def _inherit(self) -> None:
        draft, path = self._folder / f"{self.number}.draft", self._folder / f"{self.number}.sqlite"
        with contextlib.closing(sqlite3.connect(draft)) as copy:
            if last := _highest(self._folder, ".sqlite"):
                with contextlib.closing(_open(self._folder / f"{last}.sqlite")) as source:
                    if (found := source.execute("PRAGMA user_version").fetchone()[0]) != FORMAT:
                        raise RecordsError(f"{self._folder} holds records of format {found}; expected {FORMAT}")
                    source.backup(copy)
            else:
                copy.execute("CREATE TABLE records (key BLOB PRIMARY KEY, value BLOB NOT NULL)")
                copy.execute(f"PRAGMA user_version = {FORMAT}")
            copy.execute("PRAGMA journal_mode = WAL")
        disk.sync(draft)
        draft.rename(path)
        disk.sync(self._folder)
        self._database = _open(path)
        self._database.execute("PRAGMA synchronous = FULL")
        self._check_highest()
        for old in self._folder.iterdir():
            spell = old.name.partition(".")[0]
            if spell.isdigit() and int(spell) < self.number:
                old.unlink(missing_ok=True)

    def _write(self, steps: Iterable[Step]) -> None:
        assert self._database is not None
        with self._database as database:
            for step in steps:
                # Not a statement a row: after each, this thread must win the GIL back from a busy event loop.
                if gone := [key.encode() for key, value in step if value is None]:
                    database.execute(f"DELETE FROM records WHERE key IN ({','.join('?' * len(gone))})", gone)
                if cells := [cell for key, value in step if value is not None for cell in (key.encode(), value)]:
                    rows = ",".join(["(?, ?)"] * (len(cells) // 2))
                    database.execute(f"INSERT OR REPLACE INTO records VALUES {rows}", cells)

    def _release(self) -> None:
        try:
            if self._database is not None:
                self._database.close()
        finally:
            os.close(self._claim)


def _open(path: Path) -> sqlite3.Connection:
    """Never creates the file: one that a successor has deleted must not come back empty."""
    return sqlite3.connect(f"{path.as_uri()}?mode=rw", uri=True)


def _highest(folder: Path, suffix: str) -> int:
    return max((int(name.removesuffix(suffix)) for name in os.listdir(folder) if name.endswith(suffix)), default=0)


def _claim(folder: Path, number: int) -> int:
    """Create a claim that is locked from its first moment. Raises `FileExistsError` if somebody else has."""
    draft = folder / f"{number + 1}.{uuid.uuid4().hex}"  # numbered so that this spell's winner does not sweep it away
    descriptor = os.open(draft, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        os.link(draft, folder / f"{number}.claim")
    except BaseException:
        os.close(descriptor)
        raise
    finally:
        draft.unlink(missing_ok=True)
    return descriptor
