"""The embedded record store, for controllers on one host.

A leader that is paused inside a transaction keeps SQLite's write lock. So that a successor never needs that lock, each
leader term writes a database of its own, which starts as a copy of the previous one. The store's folder holds:

    N.claim    created by the winner of leader term N; locked while that process lives, and rewritten as its heartbeat
    N.sqlite   the records, twice over (see `sqlite_files`); complete once the file has this name
    reserve    no data: disk space set aside, so that commits and a change of leader go on when the disk is full
    spare/     no data: inodes set aside likewise, and room for each standby to copy the database

A successor claims first and copies afterwards. A leader commits first, and afterwards checks that its claim is still
the highest. So every confirmed write is in the copy, and a late write lands in a file that nobody reads again.

If no process has the previous database open, as after a crash or a restart, the successor needs no copy, and links that
file under the new name. So if the disk has no room for a copy, the last resort is to kill the paused leader.
"""

import asyncio
import contextlib
import fcntl
import logging
import math
import os
import re
import shutil
import signal
import sqlite3
import time
import uuid
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import TypeVar

from ebbtide.base import linux
from ebbtide.base.diskspace import Reserve
from ebbtide.base.mounts import network_file_system
from ebbtide.store import disk, sqlite_files
from ebbtide.store.record_checks import CheckedTerm
from ebbtide.store.records import DeposedError, Leadership, RecordsError, SqliteSpec, Step
from ebbtide.store.sqlite_files import SPARE, TABLES

POLL_S = 0.1
TIDY_S = 1.0  # after a commit, until the log is begun anew and there is room to copy the result
RESERVE = "reserve"
RESERVE_BYTES = 4 << 20
KILL_AFTER_S = 3.0  # a former leader that was only slow has resigned by then

T = TypeVar("T")
log = logging.getLogger(__name__)


def create(path: Path) -> SqliteSpec:
    """Creates a new store. Leading never does, or a folder that is not mounted would look like a store with no jobs."""
    disk.make_folder(path)
    if not _numbers(os.listdir(path), ".sqlite"):
        sqlite_files.create(path / "0.sqlite")
        disk.sync(path)
    return SqliteSpec(str(path))


def check_is_local(folder: Path) -> None:
    """SQLite's write-ahead log needs shared memory and true locks, and is corrupted without them."""
    if kind := network_file_system(folder):
        raise RecordsError(
            f"{folder} is on a network file system ({kind}), where SQLite is not safe. Set `directory` to a local "
            "disk, or make this folder a link to one; `stores.checkpoints` may stay on the network"
        )


def check_folder(folder: Path) -> None:
    """Raises `RecordsError` if it is not clear which database holds the records, or if they are not safe there."""
    try:
        names = os.listdir(folder)
    except OSError as error:
        raise RecordsError(f"cannot use {folder}: {error.strerror}") from error
    check_is_local(folder)
    if not (databases := _numbers(names, ".sqlite")):
        raise RecordsError(f"{folder} holds no database of records. Is its volume mounted?")
    # A successor deletes the older claims before it makes its database, so only copying files can bring this about.
    if stale := _numbers(names, ".claim") & databases - {max(databases)}:
        raise RecordsError(
            f"{folder} holds records of different times, as after a copy into a folder that was not empty. "
            f"Keep either {min(stale)}.* (older) or {max(databases)}.* (newer), and move the other numbered files away"
        )


def reserve_in(folder: Path) -> Reserve:
    """The space that this store has set aside. A leader refills it as soon as the disk has room."""
    return Reserve(folder / RESERVE, RESERVE_BYTES, partial(sqlite_files.means_full, folder), folder / SPARE)


class SqliteRecords:
    """Implements `Records` on SQLite."""

    def __init__(self, spec: SqliteSpec) -> None:
        self._folder = Path(spec.path).absolute()
        self._lease_s, self._standbys = spec.lease_s, spec.standbys
        self._term: _LeaderTerm | None = None
        self.trouble: str | None = None
        self.leader_silent_s = 0.0

    async def has_current_format(self) -> bool:
        return sqlite_files.has_current_format(_newest_database(self._folder))

    async def lead(self, name: str) -> Leadership:
        try:
            leadership = await self._win(name)
        except RecordsError as error:
            self.trouble = str(error)
            raise
        self.trouble = None
        return leadership

    async def _win(self, name: str) -> Leadership:
        while True:
            try:
                last = await self._wait_for_vacancy()
                check_folder(self._folder)
                self._term = term = _LeaderTerm(self._folder, last + 1, name, self._standbys)
            except FileExistsError:
                continue  # another standby was quicker
            except OSError as error:
                raise RecordsError(f"cannot use {self._folder}: {error}") from error
            try:
                await term.begin()
                return term
            except DeposedError:
                await term.resign()
            except BaseException:
                await term.resign()
                raise

    async def close(self) -> None:
        if self._term is not None:
            await self._term.resign()

    async def _wait_for_vacancy(self) -> int:
        """Waits until the leader is dead or silent, and returns the number of its term."""
        seen, silent_polls = None, 0
        # Silence is counted in polls, not by the clock, so that a pause of this process deposes nobody.
        while number := _highest(self._folder, ".claim"):
            with contextlib.suppress(FileNotFoundError), (self._folder / f"{number}.claim").open("rb") as claim:
                with contextlib.suppress(BlockingIOError):
                    fcntl.flock(claim, fcntl.LOCK_SH | fcntl.LOCK_NB)
                    break
                heartbeat = (number, claim.read())
                seen, silent_polls = heartbeat, silent_polls + 1 if heartbeat == seen else 0
            self.leader_silent_s = silent_polls * POLL_S
            if self.leader_silent_s >= self._lease_s:
                break
            self.trouble = None  # another controller leads
            await asyncio.sleep(POLL_S)
        return max(number, _highest(self._folder, ".sqlite") if number == 0 else 0)


class _LeaderTerm(CheckedTerm):
    """Implements `Leadership`. The constructor raises `FileExistsError` if another process has claimed the number."""

    def __init__(self, folder: Path, number: int, name: str, standbys: int = 1) -> None:
        super().__init__(copies=len(TABLES), least=len(TABLES))
        self.number = number
        self._folder, self._standbys = folder, standbys
        self._path = folder / f"{number}.sqlite"
        self._reserve = reserve_in(folder)
        self._claim = self._reserve.spend_on(lambda: _claim(folder, number))
        self._over = asyncio.Event()
        self._resigned = False
        self._tidy_at = math.inf
        self._database: sqlite3.Connection | None = None
        # One thread, so that a cancelled commit still lands before the next.
        self._thread = ThreadPoolExecutor(1, "records")
        self._heartbeat = asyncio.create_task(self._send_heartbeats(name))

    async def begin(self) -> None:
        await self._run(self._inherit)

    @property
    def is_certain(self) -> bool:
        with contextlib.suppress(OSError):
            return not self._over.is_set() and _highest(self._folder, ".claim") == self.number
        return False

    async def read_copy(self, number: int) -> dict[str, bytes]:
        def read() -> dict[str, bytes]:
            assert self._database is not None
            return {
                key.decode(errors="replace"): value for key, value in sqlite_files.rows(self._database, TABLES[number])
            }

        return await self._run(read)

    async def write_steps(self, steps: Iterable[Step]) -> None:
        await self._run(lambda: self._write(steps))

    async def deposed(self) -> None:
        await self._over.wait()

    async def resign(self) -> None:
        if self._resigned:
            return
        self._resigned = True
        self._over.set()
        self._heartbeat.cancel()
        released = self._thread.submit(self._release)
        self._thread.shutdown(wait=False)
        await asyncio.shield(asyncio.wrap_future(released))

    async def _send_heartbeats(self, name: str) -> None:
        """Runs on the event loop, not in a thread, so that a controller whose loop is stuck loses the lead."""
        with contextlib.suppress(DeposedError, OSError):
            while True:
                self._check_highest()
                self._reserve.spend_on(
                    lambda: os.pwrite(self._claim, f"{time.monotonic():020.3f} {name}\n".encode(), 0)
                )
                if time.monotonic() >= self._tidy_at:
                    self._tidy_at = math.inf
                    self._thread.submit(self._tidy)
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
            raise DeposedError(f"leader term {self.number} is over")
        try:
            return await asyncio.wrap_future(self._thread.submit(fenced))
        except DeposedError:
            self._over.set()
            raise
        except (sqlite3.Error, OSError) as error:
            raise RecordsError(f"cannot use the records in {self._folder}: {error}") from error

    def _check_highest(self) -> None:
        if (highest := _highest(self._folder, ".claim")) != self.number:
            raise DeposedError(f"leader term {self.number} was succeeded by term {highest}")

    def _inherit(self) -> None:
        # Delete old claims first, or a disk that stays full would collect one for each failed takeover.
        self._delete_older(keep=".sqlite")
        source = _newest_database(self._folder)
        if not _has_room_to_copy(source):
            self._end_former_leader(source)
        self._reserve.spend_on(lambda: sqlite_files.pass_on(source, self._path))
        self._reserve.fill()
        disk.sync(self._folder)
        self._database = database = sqlite_files.connect(self._path)
        self._reserve.spend_on(lambda: database.execute("PRAGMA synchronous = FULL"))
        self._reserve.spend_on(lambda: database.execute("SELECT 1 FROM records LIMIT 1").fetchall())  # opens the log
        self._check_highest()
        self._delete_older()

    def _end_former_leader(self, database: Path) -> None:
        """Finds that process by the lock on its claim, so no other program that reads the database is harmed."""
        claim, began = _claim_draft_prefix(self._folder.resolve(), int(database.stem)), time.monotonic()
        while pids := set(linux.lock_holders(claim)) - {os.getpid()}:
            self._check_highest()
            if (waited_s := time.monotonic() - began) > 2 * KILL_AFTER_S:
                raise RecordsError(f"the disk has no room to copy {database}, which process {min(pids)} has open")
            for pid in pids if waited_s > KILL_AFTER_S else ():
                log.warning("killing process %d, a silent former leader: there is no room to copy %s", pid, database)
                with contextlib.suppress(ProcessLookupError):
                    os.kill(pid, signal.SIGKILL)
            time.sleep(POLL_S)

    def _delete_older(self, keep: str | None = None) -> None:
        for old in self._folder.iterdir():
            term = old.name.partition(".")[0]
            if term.isdigit() and int(term) < self.number and not (keep and keep in old.name):
                old.unlink(missing_ok=True)

    def _write(self, steps: Iterable[Step]) -> None:
        database = self._database
        assert database is not None
        merge_log = partial(self._reserve.spend_on, lambda: sqlite_files.merge_log(database))
        try:
            sqlite_files.transact(database, steps)
        except sqlite3.Error as error:
            if not sqlite_files.means_full(self._folder, error):
                raise
            # Once the write-ahead log is merged into the database, SQLite reuses the space that the log has.
            # So the reserve is spent on the merge first, or the log would grow until it had used the whole reserve.
            merge_log()
            self._reserve.spend_on(lambda: sqlite_files.transact(database, steps))
        merge_log()
        self._reserve.fill()
        self._tidy_at = min(self._tidy_at, time.monotonic() + TIDY_S)

    def _tidy(self) -> None:
        assert self._database is not None
        with contextlib.suppress(sqlite3.Error):  # a commit will report it
            sqlite_files.restart_log(self._database)
            sqlite_files.keep_room_for_copies(self._database, self._path, self._standbys)

    def _release(self) -> None:
        try:
            if self._database is not None:
                self._database.close()
                # Closing deletes the log. A backup that is copied over an earlier one would keep that one's log, which
                # SQLite would play over the newer database. So an empty log stays, to be copied in its place.
                with contextlib.suppress(OSError, DeposedError):
                    self._check_highest()
                    Path(f"{self._path}-wal").touch(0o600)
                self._reserve.fill()  # takes the space that the log has freed, before another process does
        finally:
            os.close(self._claim)


def _has_room_to_copy(database: Path) -> bool:
    """Little of the reserve counts: other programs take some as it is freed, and the new leader needs the rest."""
    size, folder = database.stat().st_size, database.parent
    reserve = sum(file.stat().st_size for file in folder.glob(RESERVE))
    return sqlite_files.room_bytes(folder) + shutil.disk_usage(folder).free + reserve // 8 >= size


def _numbers(names: Iterable[str], suffix: str) -> set[int]:
    """The leader terms that have a file with this suffix. Other programs' files are passed over."""
    return {int(name.removesuffix(suffix)) for name in names if re.fullmatch(rf"[0-9]+\{suffix}", name)}


def _highest(folder: Path, suffix: str) -> int:
    return max(_numbers(os.listdir(folder), suffix), default=0)


def _newest_database(folder: Path) -> Path:
    return folder / f"{_highest(folder, '.sqlite')}.sqlite"


def _claim_draft_prefix(folder: Path, number: int) -> str:
    return f"{folder}/{number + 1}."  # numbered so that this term's winner does not sweep it away


def _claim(folder: Path, number: int) -> int:
    """Create a claim that is locked from its first moment. Raises `FileExistsError` if somebody else has."""
    draft = Path(_claim_draft_prefix(folder, number) + uuid.uuid4().hex)
    descriptor = os.open(draft, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        os.write(descriptor, b"\n")  # takes the disk block that the heartbeat will overwrite
        os.link(draft, folder / f"{number}.claim")
    except BaseException:
        os.close(descriptor)
        raise
    finally:
        draft.unlink(missing_ok=True)
    return descriptor
