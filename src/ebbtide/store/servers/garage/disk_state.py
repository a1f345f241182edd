"""What a launcher learns from its node's own files, which Garage's API does not tell. Calls block."""

import contextlib
import heapq
import itertools
import sqlite3
from collections.abc import Iterator
from pathlib import Path
from typing import Any, NamedTuple

import msgspec

DATABASE = "meta/db.sqlite"
BLOCKS_MARKER = "blocks/garage-marker"
BLOCKS_LAYOUT = "meta/data_layout"  # holds the marker that Garage expects to find
_OBJECT_TAG, _VERSION_TAG = b"G2s3ob", b"G09s3v"  # Garage 2 puts these before the MessagePack of its rows
ROWS_AT_ONCE = 2000


class ObjectRow(NamedTuple):
    """The last write or deletion of a key that a node knows of. Rows of one key sort as Garage orders them."""

    key: str
    written_ms: int
    version: bytes
    size: int | None  # None for a deletion


def is_malformed(data: Path) -> bool:
    """Garage runs on such a database, but can never catch up. Call it while Garage is stopped."""
    try:
        with _opened(data, "rw") as database:
            return bool(database.execute("PRAGMA quick_check(1)").fetchall() != [("ok",)])
    except sqlite3.DatabaseError as error:
        return error.sqlite_errorname.startswith(("SQLITE_CORRUPT", "SQLITE_NOTADB"))


def has_lost_blocks(data: Path) -> bool:
    """Whether the folder of blocks is not the one that the tables were used with. Garage then refuses to start."""
    marker = b""
    with contextlib.suppress(OSError):
        marker = (data / BLOCKS_MARKER).read_bytes()
    try:
        layout = (data / BLOCKS_LAYOUT).read_bytes()
    except OSError:
        return False
    return msgspec.msgpack.encode(marker.decode(errors="replace") or "none") not in layout


def has_block(data: Path, block: str) -> bool:
    return (data / "blocks" / block[:2] / block[2:4] / block).is_file()


def has_object(data: Path, key: str) -> bool:
    """Whether this node's own table has the row of a complete object, or of its deletion."""
    return _last_write(data, key) is not None


def row_with_blocks(data: Path, key: str) -> ObjectRow | None:
    """None if the object lies in its row, as a small one does, or has been deleted."""
    last = _last_write(data, key)
    if last is None or "FirstBlock" not in (contents := last["state"]["Complete"]):
        return None
    return ObjectRow(key, last["timestamp"], last["uuid"], contents["FirstBlock"][0]["size"])


def has_version(data: Path, version: bytes, size: int) -> bool:
    """Whether this node's own table lists all of an object's blocks. Garage syncs those on two nodes by itself."""
    with contextlib.suppress(sqlite3.Error), _opened(data, "ro") as database:
        if row := _row(database, "version", version, _VERSION_TAG):
            return bool(row["deleted"] or sum(block["size"] for _, block in row["blocks"]["vals"]) == size)
    return False


def object_rows(data: Path, prefix: str, start: str) -> list[ObjectRow] | None:
    """This node's next rows with this prefix, from the key `start` on. None if its table cannot be read."""
    with contextlib.suppress(sqlite3.Error, msgspec.DecodeError), _opened(data, "ro") as database:
        rows = heapq.merge(*(_rows_of(database, bucket, prefix, start) for bucket in _buckets(database)))
        return list(itertools.islice(rows, ROWS_AT_ONCE))
    return None


def _rows_of(database: sqlite3.Connection, bucket: bytes, prefix: str, start: str) -> Iterator[ObjectRow]:
    limits = bucket + start.encode(), bucket + prefix.encode() + b"\xff"  # a byte that UTF-8 never uses
    for (value,) in database.execute("SELECT v FROM tree_object_COLON_table WHERE k >= ? AND k < ? ORDER BY k", limits):
        row = msgspec.msgpack.decode(value.removeprefix(_OBJECT_TAG))
        if last := _last_complete(row):
            contents = last["state"]["Complete"]
            size = None if contents == "DeleteMarker" else (contents.get("Inline") or contents["FirstBlock"])[0]["size"]
            yield ObjectRow(row["key"], last["timestamp"], last["uuid"], size)


def _buckets(database: sqlite3.Connection) -> list[bytes]:
    return [bucket for (bucket,) in database.execute("SELECT substr(k, 33) FROM tree_bucket_v2_COLON_table")]


def _last_write(data: Path, key: str) -> Any:
    with contextlib.suppress(sqlite3.Error), _opened(data, "ro") as database:
        for bucket in _buckets(database):
            if row := _row(database, "object", bucket + key.encode(), _OBJECT_TAG):
                return _last_complete(row)
    return None


def _last_complete(row: dict[str, Any]) -> Any:
    return next((version for version in reversed(row["versions"]) if "Complete" in version["state"]), None)


def _row(database: sqlite3.Connection, table: str, key: bytes, tag: bytes) -> Any:
    found = database.execute(f"SELECT v FROM tree_{table}_COLON_table WHERE k = ?", [key]).fetchone()
    return found and msgspec.msgpack.decode(found[0].removeprefix(tag))


def _opened(data: Path, mode: str) -> contextlib.closing[sqlite3.Connection]:
    return contextlib.closing(sqlite3.connect(f"{(data / DATABASE).as_uri()}?mode={mode}", uri=True))
