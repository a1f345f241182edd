"""A sorted map from text to bytes in the checkpoint store: a B+ tree whose pages are never changed.

An update writes new pages for the paths that it touches, and returns a new root. It has no effect until the caller
records that root somewhere. So a writer that crashes, or has been replaced, leaves only pages that nothing names, and a
reader sees one consistent version without any lock.

    <folder>/<generation>-<nonce>     a page, stored twice
"""

import functools
import re
import secrets
from bisect import bisect_left, bisect_right
from collections.abc import Iterator, Mapping
from itertools import groupby

from msgspec import Struct

from ebbtide.store.blobs import Blobs
from ebbtide.store.redundancy import original, read_and_mend_document, write_document

PAGE_BYTES = 96 << 10  # before compression
_CACHED_PAGES = 32
_ROW_BYTES = 4  # what encoding adds to a key and its value
_PAGE_KEY = re.compile(r".*/(\d+)-[0-9a-f]+(\.copy)?")
_ABOVE_ALL = "\U0010ffff"

Row = tuple[str, bytes]


class Root(Struct, frozen=True):
    """One version of a tree. No other tree may use the same folder."""

    folder: str
    generation: int = 0
    page: str | None = None  # None: the tree is empty


class _Page(Struct, frozen=True, gc=False):
    """A leaf has height 0. Above the leaves, a value names a page, and its key is the lowest key in that page."""

    height: int
    keys: list[str]
    values: list[bytes]


class Tree:
    """Reads and updates any version. Calls block, and may come from any thread."""

    def __init__(self, blobs: Blobs) -> None:
        self._blobs = blobs
        self._page = functools.lru_cache(_CACHED_PAGES)(lambda key: read_and_mend_document(blobs, key, _Page))

    def get(self, root: Root, key: str) -> bytes | None:
        return next((value for _, value in self._rows(root.page, key, f"{key}\0", False)), None)

    def scan(
        self, root: Root, prefix: str, *, start: str = "", stop: str = _ABOVE_ALL, backwards: bool = False
    ) -> Iterator[Row]:
        """The rows from `prefix + start` up to, but without, `prefix + stop`. Pages are read as they are reached."""
        return self._rows(root.page, prefix + start, prefix + stop, backwards)

    def update(self, root: Root, changes: Mapping[str, bytes | None]) -> Root:
        """A value of None removes its key."""
        new = Root(root.folder, root.generation + 1)
        top = self._page(root.page) if root.page else _Page(0, [], [])
        rows, height = self._changed(new, top, sorted(changes.items())), top.height
        while len(rows := self._write(new, height, rows)) > 1:
            height += 1
        return Root(new.folder, new.generation, rows[0][1].decode() if rows else None)

    def pages(self, root: Root) -> set[str]:
        """The keys of this version's pages."""
        return set(self._pages_under(root.page)) if root.page else set()

    def collect(self, root: Root) -> None:
        """Deletes the pages that neither this version nor any later one can need. `root` must have been recorded.

        A later version refers only to pages of this version and of later generations, so this is safe however late it
        runs.
        """
        needed = self.pages(root)
        pages = filter(None, map(_PAGE_KEY.fullmatch, self._blobs.keys(f"{root.folder}/")))
        old = [page[0] for page in pages if int(page[1]) <= root.generation]
        self._blobs.delete([key for key in old if original(key) not in needed])

    def _rows(self, name: str | None, start: str, stop: str, backwards: bool) -> Iterator[Row]:
        if name is None:
            return
        page = self._page(name)
        first = _child_of(page, start) if page.height else bisect_left(page.keys, start)
        places = range(first, bisect_left(page.keys, stop))
        for place in reversed(places) if backwards else places:
            if page.height:
                yield from self._rows(page.values[place].decode(), start, stop, backwards)
            else:
                yield page.keys[place], page.values[place]

    def _changed(self, new: Root, page: _Page, changes: list[tuple[str, bytes | None]]) -> list[Row]:
        """The rows that replace those of `page`. The pages below it are written."""
        rows: dict[str, bytes | None] = dict(zip(page.keys, page.values, strict=True))
        if page.height:
            for place, group in groupby(changes, lambda change: _child_of(page, change[0])):
                child = self._page(page.values[place].decode())
                del rows[page.keys[place]]
                rows.update(self._write(new, child.height, self._changed(new, child, list(group))))
        else:
            rows.update(changes)
        return sorted((key, value) for key, value in rows.items() if value is not None)

    def _write(self, new: Root, height: int, rows: list[Row]) -> list[Row]:
        """Stores the rows as pages of about equal length, and returns the rows that name those pages."""
        size = sum(len(key) + len(value) + _ROW_BYTES for key, value in rows)
        count = min(-(-size // PAGE_BYTES), -(-len(rows) // 2))
        parents = []
        for number in range(count):
            part = rows[len(rows) * number // count : len(rows) * (number + 1) // count]
            name = f"{new.folder}/{new.generation}-{secrets.token_hex(8)}"
            write_document(self._blobs, name, _Page(height, [key for key, _ in part], [value for _, value in part]))
            parents.append((part[0][0], name.encode()))
        return parents

    def _pages_under(self, name: str) -> Iterator[str]:
        """The keys of a page and of all pages below it. Leaves are named by their parents, and are not read."""
        yield name
        page = self._page(name)
        for child in map(bytes.decode, page.values if page.height else ()):
            yield from self._pages_under(child) if page.height > 1 else [child]


def _child_of(page: _Page, key: str) -> int:
    return max(0, bisect_right(page.keys, key) - 1)
