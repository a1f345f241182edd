"""One database of the embedded record store: writing it, checking it, and making the next one from it. Calls block.

It has two tables with the same rows. They share only the first page, which is alike in every such database.
"""

import contextlib
import sqlite3
from collections.abc import Iterable, Iterator, Mapping
from pathlib import Path

from ebbtide.base.diskspace import Reserve, is_full, lacks_room
from ebbtide.store import disk
from ebbtide.store.record_checks import DIGEST
from ebbtide.store.records import RecordsError, Step, UnusableRecordsError

FORMAT = 2  # 1 had one table, and no checksums
TABLES = ("records", "copies")
SPARE = "spare"
_ROOM_FOR_COPY = f"{SPARE}/copy"
_PAGE_BYTES = 4096
_PAGE_COUNT = slice(28, 32)  # in SQLite's header; zero makes it go by the file's length
_USER_VERSION = slice(60, 64)
_MODES = slice(18, 20)  # of writing and reading
_WITH_LOG = b"\2\2"
_NOT_DAMAGE = ("SQLITE_BUSY", "SQLITE_CANTOPEN", "SQLITE_FULL", "SQLITE_IOERR", "SQLITE_NOMEM", "SQLITE_PROTOCOL")

Rows = list[tuple[bytes, bytes]]


def connect(path: Path) -> sqlite3.Connection:
    """Never creates the file: one that a successor has deleted must not come back empty."""
    return sqlite3.connect(f"{path.as_uri()}?mode=rw", uri=True)


def create(path: Path) -> None:
    with _new_database(path) as database:
        _make_tables(database)


def has_current_format(path: Path) -> bool:
    """Reads the header itself, since opening the database would merge its log. Not for a database that is open here."""
    with path.open("rb") as file:
        return int.from_bytes(file.read(_PAGE_BYTES)[_USER_VERSION]) == FORMAT


def transact(database: sqlite3.Connection, steps: Iterable[Step]) -> None:
    with database:
        for step in steps:
            gone = [key.encode() for key, value in step if value is None]
            cells = [cell for key, value in step if value is not None for cell in (key.encode(), value)]
            # Many rows go in one statement: after each, this thread must win the GIL back from a busy event loop.
            for table in TABLES:
                if gone:
                    database.execute(f"DELETE FROM {table} WHERE key IN ({','.join('?' * len(gone))})", gone)
                if cells:
                    marks = ",".join(["(?, ?)"] * (len(cells) // 2))
                    database.execute(f"INSERT OR REPLACE INTO {table} VALUES {marks}", cells)


def rows(database: sqlite3.Connection, table: str) -> Iterator[tuple[bytes, bytes]]:
    """A flipped bit can change a cell's type, so each is read as bytes."""
    return database.execute(f"SELECT CAST(IFNULL(key, '') AS BLOB), CAST(IFNULL(value, '') AS BLOB) FROM {table}")


def pass_on(source: Path, path: Path) -> None:
    """Gives the records in `source` a sound database of this format at `path`, which nobody else has open."""
    try:
        found = _sound_format(source)
    except sqlite3.OperationalError as error:
        if not error.sqlite_errorname.startswith("SQLITE_BUSY"):
            raise
        # A process was paused while it had the whole file locked, to merge the log.
        with _written(_read_files(source), path.with_suffix(".unlocked")) as unlocked:
            return pass_on(unlocked, path)
    if found is None:
        _salvage(source, path)
    elif found < FORMAT:
        with contextlib.closing(connect(source)) as old, _new_database(path) as database:
            _make_tables(database)
            database.executemany(f"INSERT INTO {TABLES[0]} VALUES (?, ?)", rows(old, TABLES[0]))
    elif _is_abandoned(source):
        path.hardlink_to(source)
    else:
        with contextlib.closing(connect(source)) as original, _new_database(path) as database:
            original.backup(database)


def merge_log(database: sqlite3.Connection) -> None:
    """The log has no second copy, and SQLite would take damage in it for its end. So each commit is merged."""
    database.execute("PRAGMA wal_checkpoint").fetchall()


def restart_log(database: sqlite3.Connection) -> None:
    """Another program's reading can hold up a merge, and the log then keeps several commits."""
    merge_log(database)
    database.execute(f"PRAGMA user_version = {FORMAT}")  # only a write begins the log anew


def keep_room_for_copies(database: sqlite3.Connection, path: Path, count: int) -> None:
    """The room is an empty database with a long tail, so that a copy can overwrite it without ever freeing it."""
    (size,) = database.execute("SELECT page_count * page_size FROM pragma_page_count, pragma_page_size").fetchone()
    with contextlib.suppress(OSError, sqlite3.Error):
        for room in (path.parent / f"{_ROOM_FOR_COPY}{number or ''}" for number in range(count)):
            if not room.exists():
                with _new_database(draft := path.with_suffix(".room"), is_room=True) as empty:
                    empty.execute("PRAGMA user_version = 0")
                draft.rename(room)
            Reserve(room, size + size // 8, is_full).fill()


def room_bytes(folder: Path) -> int:
    return max((room.stat().st_size for room in folder.glob(f"{_ROOM_FOR_COPY}*")), default=0)


def means_full(folder: Path, error: BaseException) -> bool:
    """SQLite reports an exhausted quota as a failed write, and a lack of inodes as a file that it cannot open."""
    code = getattr(error, "sqlite_errorcode", None)
    if code in (sqlite3.SQLITE_CANTOPEN, sqlite3.SQLITE_IOERR_SHMOPEN):
        return lacks_room(folder)
    return is_full(error) or code in (sqlite3.SQLITE_FULL, sqlite3.SQLITE_IOERR_SHMSIZE, sqlite3.SQLITE_IOERR_WRITE)


def _make_tables(database: sqlite3.Connection) -> None:
    database.execute(f"PRAGMA page_size = {_PAGE_BYTES}")
    for table in TABLES:
        database.execute(f"CREATE TABLE {table} (key BLOB PRIMARY KEY, value BLOB NOT NULL)")
    database.execute(f"PRAGMA user_version = {FORMAT}")


def _structure(database: sqlite3.Connection) -> list[object]:
    questions = "SELECT * FROM sqlite_master", "PRAGMA auto_vacuum", "PRAGMA encoding", "PRAGMA integrity_check(1)"
    return [database.execute(question).fetchall() for question in questions]


def _sound_format(path: Path) -> int | None:
    """The database's format, or None if its structure is damaged. One of format 1 has no copy, and is not checked."""
    with contextlib.closing(sqlite3.connect(":memory:")) as model:
        _make_tables(model)
        expected = _structure(model)
    with path.open("rb") as file:  # before SQLite takes its locks, which closing the file would drop
        is_writable = file.read(_PAGE_BYTES)[_MODES] == _WITH_LOG
    with contextlib.closing(connect(path)) as database, _unless_damaged():
        database.execute("PRAGMA busy_timeout = 1000")
        found: int = database.execute("PRAGMA user_version").fetchone()[0]
        if found > FORMAT:
            raise UnusableRecordsError(f"{path.parent} holds records of format {found}; expected 1 to {FORMAT}")
        if found == 1 or (found == FORMAT and _structure(database) == expected and is_writable):
            return found
    return None


@contextlib.contextmanager
def _unless_damaged() -> Iterator[None]:
    try:
        yield
    except UnicodeDecodeError:  # the error's message quotes a damaged name
        pass
    except sqlite3.DatabaseError as error:
        if getattr(error, "sqlite_errorname", "").startswith(_NOT_DAMAGE):
            raise


def _salvage(source: Path, path: Path) -> None:
    """Copies the rows that can be read under a new first page. The first load fills each table from the other."""
    files = _read_files(source)
    with _new_database(path) as database:
        _make_tables(database)
        with path.with_suffix(".draft").open("rb") as draft:
            first_page = bytearray(draft.read(_PAGE_BYTES))
        first_page[_PAGE_COUNT] = bytes(4)
        files[""] = bytes(first_page) + files[""][_PAGE_BYTES:]
        with _written(files, path.with_suffix(".damaged")) as copy, contextlib.closing(connect(copy)) as damaged:
            found: dict[str, Rows] = {table: [] for table in TABLES}
            for table in TABLES:
                with _unless_damaged():
                    found[table].extend(rows(damaged, table))
                database.executemany(f"INSERT OR IGNORE INTO {table} VALUES (?, ?)", found[table])
        if not any(key == DIGEST.encode() for table in TABLES for key, _ in found[table]):
            raise UnusableRecordsError(
                f"{source} is damaged beyond repair. Restore it, or move it away and see `ebbtide serve --help`"
            )


def _is_abandoned(path: Path) -> bool:
    """Whether nobody else has the database open. If so, its one file now holds all the records.

    The last connection to close merges the write-ahead log into the database and deletes the log. An earlier leader
    that opens the database after this will find our claim before it writes.

    Before SQLite 3.51.3, a merge that races another process's write can lose that write. So this merges only while it
    has the database to itself.
    """
    with contextlib.closing(connect(path)) as database:
        database.execute("PRAGMA busy_timeout = 0")
        database.execute("PRAGMA locking_mode = EXCLUSIVE")
        try:
            database.execute("PRAGMA wal_checkpoint")  # unlike closing, this reports a full disk
        except sqlite3.OperationalError as error:
            if not error.sqlite_errorname.startswith("SQLITE_BUSY"):
                raise
            return False
    return not Path(f"{path}-wal").exists()


def _read_files(source: Path) -> dict[str, bytes]:
    """The log and the database as bytes, by the ends of their names. That takes no lock, so they are read twice."""

    def read() -> dict[str, bytes]:
        return {end: path.read_bytes() for end in ("-wal", "") if (path := Path(f"{source}{end}")).exists()}

    if (files := read()) != read() or "" not in files:
        raise RecordsError(f"{source} is still changing")
    return files


@contextlib.contextmanager
def _written(files: Mapping[str, bytes], path: Path) -> Iterator[Path]:
    with _removed_afterwards(path):
        for end, content in files.items():
            disk.write_new(Path(f"{path}{end}"), [content])
        yield path


@contextlib.contextmanager
def _new_database(path: Path, is_room: bool = False) -> Iterator[sqlite3.Connection]:
    """Yields an empty database, which gets its name once it is filled. If that fails, no file is left."""
    with _removed_afterwards(draft := path.with_suffix(".draft")):
        if not is_room and (rooms := list(path.parent.glob(f"{_ROOM_FOR_COPY}*"))):
            with contextlib.suppress(FileNotFoundError):
                max(rooms, key=lambda room: room.stat().st_size).rename(draft)
        with contextlib.closing(sqlite3.connect(draft)) as database:
            database.execute("PRAGMA journal_mode = OFF")
            yield database
            database.commit()
        if not is_room:  # SQLite would open a log to set this, and on a full disk the copy would then be lost
            with draft.open("r+b") as file:
                file.seek(_MODES.start)
                file.write(_WITH_LOG)
        disk.sync(draft)
        draft.rename(path)


@contextlib.contextmanager
def _removed_afterwards(path: Path) -> Iterator[None]:
    try:
        yield
    finally:
        for leftover in path.parent.glob(f"{path.name}*"):
            leftover.unlink(missing_ok=True)
