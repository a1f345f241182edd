"""What a SQLite connection holds outside its database: options, functions, attached databases and temporary tables."""

import sqlite3
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager, suppress
from functools import cache, wraps
from typing import Any
from weakref import WeakSet

from ebbtide.job.ranks import removals, sqlite_locks, writers

_ATTRIBUTES = ("row_factory", "text_factory", "isolation_level", "autocommit")
_PRAGMAS = (
    "analysis_limit automatic_index cache_size cell_size_check foreign_keys ignore_check_constraints "  # noqa: SIM905
    "journal_mode journal_size_limit legacy_alter_table max_page_count mmap_size read_uncommitted recursive_triggers "
    "reverse_unordered_selects secure_delete synchronous temp_store threads trusted_schema wal_autocheckpoint".split()
)
# The methods whose effects cannot be read back, each with the number of first arguments that name what it sets.
_CALLS = {
    **dict.fromkeys(("create_function", "create_aggregate", "create_window_function"), 2),
    **dict.fromkeys(("create_collation", "setlimit", "enable_load_extension", "load_extension"), 1),
    **dict.fromkeys(("set_authorizer", "set_progress_handler", "set_trace_callback"), 0),
}
_connections: WeakSet[sqlite3.Connection] = WeakSet()


class Connection(sqlite3.Connection):
    """Remembers the calls that have opened it and set it up."""

    __module__ = "sqlite3"


def _remembering(name: str) -> Callable[..., Any]:
    method = getattr(sqlite3.Connection, name)

    @wraps(method)
    def call(connection: Connection, *args: Any, **options: Any) -> Any:
        returned = method(connection, *args, **options)
        key = (name, *(*args, *options.values())[: _CALLS[name]])
        vars(connection).setdefault("_first_calls" if removals.current() else "_calls", {})[key] = name, args, options
        return returned

    return call


@cache
def watch() -> None:
    """Called before the job's code in a process whose blocks may move."""
    for name in _CALLS.keys() & vars(sqlite3.Connection).keys():
        setattr(Connection, name, _remembering(name))
    real: Any = sqlite3.connect

    @wraps(real)
    def connect(*args: Any, **options: Any) -> Any:
        connection = real(*args, **options if len(args) > 5 else {"factory": Connection} | options)
        if type(connection) is not sqlite3.Connection:  # which allows no weak reference
            _connections.add(connection)
        if type(connection) is Connection:
            vars(connection)["_opening"] = args[1:], {key: one for key, one in options.items() if key != "database"}
        return connection

    vars(sqlite3)["connect"] = connect


def as_job_sees(path: str) -> sqlite3.Connection:
    """A new connection to the database, or to a copy that has the job's open transaction in it."""
    for connection in list(_connections):
        with suppress(sqlite3.Error):  # it is closed, or is another thread's
            is_locked = connection.in_transaction or sqlite_locks.is_exclusive(connection)
            if is_locked and rows(connection, "pragma database_list")[0][2] == path:
                _into_memory(copy := sqlite3.connect(":memory:"), image(connection, "main"))
                return copy
    return sqlite3.connect(path, timeout=0)


def connections_to(path: str) -> list[Connection]:
    found = []
    for connection in writers.instances(Connection):
        with suppress(sqlite3.Error):  # it is closed, or is another thread's
            found += [connection] if rows(connection, "pragma database_list")[0][2] == path else []
    return found


@contextmanager
def reconnected(connections: list[Connection], path: str) -> Iterator[None]:
    """Closes them meanwhile, and then opens that database with each, set up as it was."""
    settings = [read(connection) for connection in connections]
    for connection in connections:
        connection.commit()
        connection.close()
    yield
    for connection, its in zip(connections, settings, strict=True):
        (args, options), calls = vars(connection)["_opening"], vars(connection).get("_first_calls", {})
        sqlite3.Connection.__init__(connection, path, *args, **options)
        write(connection, its | {"calls": [*calls.values()]})
        vars(connection).pop("_calls", None)


def rows(connection: sqlite3.Connection, statement: str) -> list[Any]:
    """As tuples of plain values, whatever factories the job has set."""
    factory, connection.text_factory = connection.text_factory, str
    try:
        with writers.own_work(), closing(sqlite3.Cursor(connection)) as cursor:
            return cursor.execute(statement).fetchall()
    finally:
        connection.text_factory = factory


def quoted(name: str) -> str:
    return '"' + name.replace('"', '""') + '"'


def _contents(connection: sqlite3.Connection, table: str) -> tuple[list[str], list[Any]]:
    """The columns and rows of a temporary table."""
    columns = [quoted(name) for _, name, *_ in rows(connection, f"pragma temp.table_info({quoted(table)})")]
    if not rows(connection, f"pragma temp.index_info({quoted(table)})"):  # or it is a table without rowids
        columns.append("_rowid_")
    return columns, rows(connection, f"select {', '.join(columns)} from temp.{quoted(table)}")


def read(connection: sqlite3.Connection) -> dict[str, Any]:
    """In the order in which they must be set."""
    found = {name: getattr(connection, name) for name in _ATTRIBUTES if hasattr(connection, name)}
    found["calls"] = list(getattr(connection, "_calls", {}).values())
    ((ignores_case,),) = rows(connection, "select 'a' like 'A'")
    found["pragma case_sensitive_like"] = 1 - ignores_case
    found |= _pragmas(connection, _PRAGMAS)
    databases = {name: file for _, name, file in rows(connection, "pragma database_list")}
    found["attached"] = {
        name: file if file.startswith("/") else image(connection, name)
        for name, file in databases.items()
        if name not in ("main", "temp")
    }
    query = "select type, name, sql from temp.sqlite_master where name not glob 'sqlite_*' order by rowid"
    found["temporary"] = [
        (kind, name, sql, _contents(connection, name) if kind == "table" else ([], []))
        for kind, name, sql in (rows(connection, query) if "temp" in databases else ())
    ]
    return found | _pragmas(connection, ["query_only"])


def image(connection: sqlite3.Connection, name: str) -> bytes:
    is_empty = rows(connection, f"pragma {quoted(name)}.page_count") == [(0,)]
    return b"" if is_empty else connection.serialize(name=name)


def load(connection: sqlite3.Connection, data: bytes) -> None:
    """Gives the database this image. It stays in its file if it can, since the job may also reach that by name."""
    with suppress(sqlite3.Error):  # the job has removed the file, or may only read it
        if rows(connection, "pragma database_list")[0][2].startswith("/"):
            connection.commit()
            with closing(sqlite3.connect(":memory:")) as source:
                _into_memory(source, data)
                source.backup(connection, progress=sqlite_locks.refuse_to_wait)
            return
    _into_memory(connection, data)


def _into_memory(connection: sqlite3.Connection, data: bytes) -> None:
    """There a database can have no write-ahead log, which two bytes of its header would ask for."""
    connection.deserialize(data and data[:18] + b"\1\1" + data[20:])


def _pragmas(connection: sqlite3.Connection, names: list[str]) -> dict[str, Any]:
    """Some read the database, and must not wait for another block's lock."""
    found, ((patience,),) = dict[str, Any](), rows(connection, "pragma busy_timeout")
    rows(connection, "pragma busy_timeout=0")
    for name in names:
        try:
            found |= {f"pragma {name}": value for (value,) in rows(connection, f"pragma {name}")}
        except sqlite3.DatabaseError:  # it is locked, or the job's authorizer refuses
            continue
    rows(connection, f"pragma busy_timeout={patience}")
    return found | {"pragma busy_timeout": patience}


def write(connection: sqlite3.Connection, settings: dict[str, Any]) -> None:
    connection.commit()  # the build's transaction, within which SQLite ignores some pragmas
    for name, value in settings.items():
        if name == "calls":
            for method, args, options in value:
                getattr(connection, method)(*args, **options)
        elif name == "attached":
            _attach(connection, value)
        elif name == "temporary":
            _fill_temporary(connection, value)
        elif name in _ATTRIBUTES:
            setattr(connection, name, value)
        else:
            rows(connection, f"{name}={value}")


def _attach(connection: sqlite3.Connection, databases: dict[str, str | bytes]) -> None:
    for _, name, _ in rows(connection, "pragma database_list"):
        if name not in ("main", "temp"):
            connection.execute("detach ?", (name,))
    for name, source in databases.items():
        connection.execute("attach ? as ?", (source if isinstance(source, str) else ":memory:", name))
        if source and isinstance(source, bytes):
            connection.deserialize(source, name=name)


def _fill_temporary(connection: sqlite3.Connection, saved: list[Any]) -> None:
    for kind, name, *_ in reversed(read(connection)["temporary"]):
        connection.execute(f"drop {kind} if exists temp.{quoted(name)}")
    for _, name, sql, (columns, contents) in saved:
        connection.execute(sql if " INDEX " in sql[:20] else sql.replace("CREATE", "CREATE TEMP", 1))
        if contents:
            marks = ", ".join("?" * len(columns))
            connection.executemany(f"insert into temp.{quoted(name)}({', '.join(columns)}) values({marks})", contents)
    connection.commit()
