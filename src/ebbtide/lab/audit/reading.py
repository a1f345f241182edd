"""Finds a history's files and reads them, plain or compressed."""

import bz2
import gzip
import lzma
import os
import time
import zlib
from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import msgspec

from .checks import Check

FORMATS = (1, 2)
SKEW_S = 0.25  # the most by which two hosts' clocks are taken to differ

Event = dict[str, Any]

_OPENERS: dict[str, Callable[[Path, str], Any]] = {"": open, ".gz": gzip.open, ".bz2": bz2.open, ".xz": lzma.open}
_decoder = msgspec.json.Decoder(Event)


class HistoryError(Exception):
    """There is nothing to audit. The message is fit to show to a user."""


@dataclass(frozen=True)
class File:
    """One process's history file."""

    path: Path
    opener: Callable[[Path, str], Any]
    head: Event  # its first line, which says who wrote it


class HistoryFiles:
    """The history files under a directory. A file that is still growing is read only up to the time of opening."""

    def __init__(self, directory: Path, readable: Check) -> None:
        self.by_role: defaultdict[str, list[File]] = defaultdict(list)
        self.files = self.lines = 0
        self.last_t = 0.0
        self._readable = readable
        self._opened_at = time.time()
        if not directory.is_dir():
            raise HistoryError(f"{directory} is not a directory")
        copies = defaultdict(list)
        for folder, _, names in os.walk(directory):
            for name in names:
                stem, dot, suffix = name.rpartition(".jsonl")
                if dot and suffix in _OPENERS:
                    copies[stem].append((Path(folder, name), _OPENERS[suffix]))
        if not copies:
            raise HistoryError(f"{directory} holds no history; set `history` in the cluster's file to record one")
        for _, found in sorted(copies.items()):
            # A file may have been fetched more than once, and only grows.
            self._add_file(*(found[0] if len(found) == 1 else max(found, key=lambda copy: len(self._content(*copy)))))

    def read(self, file: File) -> list[Event]:
        """The file's events, without its first line."""
        content = self._content(file.path, file.opener)
        whole = content[: content.rfind(b"\n") + 1]
        try:
            events = _decoder.decode_lines(whole)
        except msgspec.DecodeError:
            events = self._decode_intact_lines(file.path, whole)
        else:
            self._readable.facts += 1
        if file.path.stat().st_mtime >= self._opened_at - SKEW_S:
            events = [event for event in events if event.get("t", 0) < self._opened_at]
        self.lines += len(events)
        self.last_t = max(self.last_t, events[-1].get("t", 0) if events else 0)
        for gap in (event for event in events if event.get("e") == "gap"):
            self._readable.expect(False, "%s lacks %d events, since its disk was full", file.path, gap["events"])
        return events[1:]

    def _add_file(self, path: Path, opener: Callable[[Path, str], Any]) -> None:
        line = self._content(path, opener, first_line=True)
        if not line.endswith(b"\n"):
            return  # the process was killed before it wrote anything
        head = next(iter(self._decode_intact_lines(path, line)), {})
        known = head.get("e") == "open" and head.get("format") in FORMATS and isinstance(head.get("role"), str)
        if self._readable.expect(known, "%s does not begin as a history of format %d or %d", path, *FORMATS):
            self.files += 1
            self.by_role[head["role"]].append(File(path, opener, head))

    def _content(self, path: Path, opener: Callable[[Path, str], Any], first_line: bool = False) -> bytes:
        try:
            with opener(path, "rb") as source:
                return bytes(source.readline() if first_line else source.read())
        except (OSError, EOFError, zlib.error, lzma.LZMAError) as error:
            self._readable.expect(False, "%s cannot be read: %s", path, error)
            return b""

    def _decode_intact_lines(self, path: Path, content: bytes) -> list[Event]:
        events = []
        for number, line in enumerate(content.splitlines(), 1):
            try:
                events.append(_decoder.decode(line))
            except msgspec.DecodeError:
                self._readable.expect(False, "line %d of %s is damaged", number, path)
        return events
