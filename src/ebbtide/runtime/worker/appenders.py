"""Finds the one block that appends to a file which others use too, so that the file can go with that block."""

import fcntl
import os
from collections import defaultdict
from collections.abc import Mapping
from contextlib import suppress

from ebbtide.job.ranks import writers


class Appenders:
    """A user appends if its hooks open the file for that, or move a descriptor that its build has opened."""

    def __init__(self) -> None:
        self._known = defaultdict[str, set[int]](set)
        self._starts = defaultdict[tuple[str, int], set[int]](set)  # where a user's descriptors stand until it writes

    def add(self, path: str, user: int) -> None:
        self._known[path].add(user)

    def note_start(self, path: str, user: int) -> None:
        """The user's build opens the file now, or its descriptors have been brought to the end."""
        with suppress(OSError):  # it is new
            self._starts[path, user].add(os.path.getsize(path))

    def remove(self, user: int) -> None:
        self._starts = defaultdict(set, {key: starts for key, starts in self._starts.items() if key[1] != user})
        self._known = defaultdict(set, {path: rest for path, users in self._known.items() if (rest := users - {user})})

    def only_one(self, path: str, built: Mapping[int, set[int]]) -> int | None:
        """`built` has the descriptors of each user's build. None too if the file is open in another way."""
        found = self._known.get(path, set()) & built.keys()
        for descriptor in writers.descriptors_of(path):
            with suppress(OSError):  # a thread has just closed it
                if not fcntl.fcntl(descriptor, fcntl.F_GETFL) & os.O_APPEND:
                    return None
                if at := os.lseek(descriptor, 0, os.SEEK_CUR):
                    owners = (user for user, its in built.items() if descriptor in its)
                    found.update(user for user in owners if at not in self._starts.get((path, user), ()))
        return found.pop() if len(found) == 1 else None
