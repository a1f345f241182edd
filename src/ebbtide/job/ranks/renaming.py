"""Keeps the names of a block's folders right wherever they are held, though each build of it has other folders.

A name may be a part of a command line, lie in the state, or have been copied into C's memory.
"""

import os
import re
from collections.abc import Mapping
from types import SimpleNamespace
from typing import Any

from ebbtide.job.ranks.losses import LostError

MOST_BYTES = 4096  # longer bytes are taken for data


def pattern_of(folders: Mapping[str, Any]) -> re.Pattern[str]:
    return re.compile(f"({'|'.join(map(re.escape, sorted(folders, key=len, reverse=True)))})")


def hidden(folders: Mapping[str, str]) -> dict[str, str]:
    """In a form that saving leaves as it is."""
    return {key: os.fsencode(folder).hex() for key, folder in folders.items()}


class Renaming:
    """From the folders of the build that was saved, as `hidden` gave them, to those of this one."""

    def __init__(self, saved: Mapping[str, str], folders: Mapping[str, str]) -> None:
        pairs = ((os.fsdecode(bytes.fromhex(old)), folders.get(key)) for key, old in saved.items())
        self._new = {old: new for old, new in pairs if new}
        self._pattern = pattern_of(self._new) if any(old != new for old, new in self._new.items()) else None

    def in_text(self, text: str) -> str:
        return self._pattern.sub(lambda found: self._new[found[0]], text) if self._pattern else text

    def in_state(self, value: Any) -> Any:
        """Changes lists, dicts and namespaces in place."""
        cls = type(value)
        if not self._pattern or cls is str:
            return self.in_text(value) if cls is str else value
        if cls is tuple:
            items = tuple(map(self.in_state, value))
            return value if all(new is old for new, old in zip(items, value, strict=True)) else items
        if cls in (list, dict, SimpleNamespace):
            entries = vars(value) if cls is SimpleNamespace else value
            for key, item in enumerate(entries) if cls is list else entries.items():
                if type(item) not in (int, float):
                    entries[key] = self.in_state(item)
        return value

    def in_memory(self, memory: memoryview, holder: str) -> None:
        if not self._pattern:
            return
        for found in re.finditer(os.fsencode(self._pattern.pattern), memory):
            if len(new := os.fsencode(self._new[os.fsdecode(found[0])])) != len(found[0]):
                raise LostError(f"{holder} holds the name of a folder whose name is longer or shorter on this worker")
            memory[found.start() : found.end()] = new
