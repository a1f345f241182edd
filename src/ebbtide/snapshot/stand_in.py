"""Lets the job's copy of a folder stand in for the folder itself, which scripts, decks and run paths name absolutely.

Otherwise a program that writes `restart.dat` and reads `/home/me/case/restart.dat` would silently get the old one.
"""

import os
from collections.abc import Sequence

from msgspec import Struct


class StandIn(Struct, frozen=True):
    names: Sequence[str]  # the folder's absolute paths, where the job was submitted
    copy: str  # this host's name for the rank's copy
    shipped: str  # and for the files from which the copy began

    def in_copy(self, path: str) -> str | None:
        """This host's name for a path into the folder. None for other paths, and for files that were left behind."""
        parts = [part for part in path.split("/") if part not in ("", ".")] if path.startswith("/") else []
        for name in self.names:
            top = name.split("/")[1:]
            if parts[: len(top)] == top and self._leads_into_copy(name, rest := parts[len(top) :]):
                return "/".join([self.copy, *rest])
        return None

    def _leads_into_copy(self, name: str, parts: list[str]) -> bool:
        for depth in range(len(parts)):
            step = os.path.normpath("/".join(parts[: depth + 1]))
            is_the_jobs = any(os.path.lexists(f"{folder}/{step}") for folder in (self.copy, self.shipped))
            if step == ".." or (not is_the_jobs and os.path.lexists(f"{name}/{step}")):
                return False
        return True
