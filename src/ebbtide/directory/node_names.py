"""Notices that a rank has needed another rank's file in /dev/shm, or in a program's TMPDIR.

Each rank has these folders to itself, since it may move to any machine. On one host `mpiexec` gives all ranks the same
ones. A name that a rank makes anew is its own, as a scratch file or a cache is. With any other name the rank depends on
what is there, so the job must stop if another rank has made that name. See journal/node-local-names.md.
"""

import os
from collections import defaultdict
from collections.abc import Mapping

from msgspec import Struct
from xxhash import xxh3_64_digest

from ebbtide.snapshot.file_events import OnNode

POLLING_LOOKS = 8
_MOST_GONE = 256  # removed names are remembered, and as many missed ones. A job may use a new one in each step.
_ADVICE = "Each rank has a /dev/shm and a TMPDIR of its own, so keep common files in the working directory"


class Name(Struct, array_like=True):
    """What one rank has done with one name."""

    is_made: bool = False
    is_own: bool = False  # it was made anew, and has not been opened to append since
    is_unique: bool = False  # it was made by a call that fails if the name is taken, as by `mkstemp`
    is_gone: bool = True
    is_needed: bool = False
    is_listed: bool = False
    misses: int = 0  # lookups that found nothing, unless the rank has then made the name anew


class NodeNotes(Struct, array_like=True):
    """One rank's notes, with the name that it has used last at the end."""

    names: dict[bytes, Name] = {}
    tidy_at: int = 2 * _MOST_GONE  # names
    old_misses: bytes = b""  # the hash of each missed name that `names` has dropped

    @property
    def is_polling(self) -> bool:
        return any(name.misses >= POLLING_LOOKS for name in self.names.values())

    def before(self, event: OnNode) -> None:
        key, is_there = os.fsencode(event.name), os.path.lexists(event.path)
        self.names[key] = name = self.names.pop(key, None) or Name()
        name.is_gone = event.act == "removes" or (event.act in ("looks", "lists") and not is_there)
        match event.act:
            case "removes" if name.is_unique and not name.is_needed:
                del self.names[key]
            case "removes":
                name.is_own = False
            case "writes anew" | "makes" | "updates" | "appends" if not os.path.isdir(os.path.dirname(event.path)):
                self.names.setdefault(os.path.dirname(key), Name()).misses += 1
            case "writes anew" | "makes" if event.act == "writes anew" or not is_there:
                name.is_made, name.is_own, name.is_unique, name.misses = True, True, event.act == "makes", 0
            case "updates":
                name.is_made, name.is_needed = True, name.is_needed or not name.is_own
            case "appends":
                name.is_made, name.is_own = True, False
            case _ if not is_there:
                name.misses += not name.is_made
            case "lists":
                name.is_listed = True
            case "looks":
                name.is_needed |= not (name.is_own or os.path.isdir(event.path))
        if len(self.names) >= self.tidy_at:
            self._forget_the_oldest()

    def _forget_the_oldest(self) -> None:
        for is_made in True, False:
            gone = [key for key, name in self.names.items() if name.is_gone and name.is_made == is_made]
            dropped = {key: self.names.pop(key) for key in gone[:-_MOST_GONE]}
            self.old_misses += b"".join(xxh3_64_digest(key) for key, name in dropped.items() if name.misses)
        self.tidy_at = 2 * max(len(self.names), _MOST_GONE)


def find_need(ranks: Mapping[int, NodeNotes], is_over: bool) -> str | None:
    """Names a file that one rank would have found of another's, on one host.

    Until the run `is_over`, a rank that has missed a name may be about to make it, unless it keeps looking.
    """
    enough_misses = 1 if is_over else POLLING_LOOKS
    makers, children = defaultdict[bytes, list[int]](list), defaultdict[bytes, list[bytes]](list)
    for rank, notes in ranks.items():
        for key in (key for key, name in notes.names.items() if name.is_made):
            makers[key].append(rank)
    for key in makers:
        children[os.path.dirname(key)].append(key)
    for rank, notes in ranks.items():
        old = {notes.old_misses[at : at + 8] for at in range(0, len(notes.old_misses) if is_over else 0, 8)}
        recalled = {key: Name(misses=1) for key in (makers if old else ()) if xxh3_64_digest(key) in old}
        for key, name in (recalled | notes.names).items():
            lacking = [child for child in children[key] if rank not in makers[child]] if name.is_listed else []
            for needed in [key, *lacking] if name.is_needed or name.misses >= enough_misses else lacking:
                for other in (other for other in makers[needed] if other != rank):
                    return f"rank {rank} needs {os.fsdecode(needed)!r}, which rank {other} made. {_ADVICE}"
    return None
