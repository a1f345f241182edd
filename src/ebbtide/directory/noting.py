"""Turns one rank's file operations into the notes that `sharing.py` compares."""

import fcntl
import os
import signal
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass

from ebbtide.directory.journal import TOP, names_below
from ebbtide.directory.sharing import Use, Uses
from ebbtide.rank.listings import IMPORT_FLAG
from ebbtide.snapshot.file_events import Create, FileEvent, List, Open, Read, Remove, Rename, SetAttributes, Write
from ebbtide.snapshot.setup import is_within

_POLLING_LOOKS = 8


@dataclass
class _Recent:
    """What the rank has done with one name since it last heard from another rank."""

    earlier: dict[Use, tuple[int, int] | None]  # its notes before that
    was_there: bool
    is_own: bool = False  # it has written the file anew, so no other rank's version can matter any more
    needs_other: bool = False  # before that, it depended on what was there
    is_updating: bool = False  # it did so by a descriptor that reads too, and may still be open


class Noter:
    """Paths are absolute. With `only_reads`, the tree is shared, and holds too little of some files."""

    def __init__(self, tree: str, uses: Uses, iteration: int, only_reads: bool) -> None:
        self.uses, self._tree, self._only_reads = uses, tree, only_reads
        self.iteration = iteration
        self._count_received: Callable[[], int] | None = None
        self._received = self._received_before_step = 0
        self._recent: dict[str, _Recent] = {}
        self._looks = Counter[str]()  # in this iteration
        self._maybe_open: set[str] = set()  # to be read, which the rank may do in any later iteration

    def step(self, iteration: int, count_received: Callable[[], int] | None) -> None:
        self.iteration, self._count_received = max(iteration, self.iteration), count_received
        self._received = self._received_before_step = count_received() if count_received else 0
        self._recent.clear()
        self._looks.clear()
        self.uses.is_polling = False
        self._maybe_open = set(filter(is_open, self._maybe_open))
        for path in self._maybe_open:
            self.note("read", path)

    def note(self, use: Use, path: str) -> None:
        if is_within(path, self._tree) and (use == "read" or not self._only_reads):
            spans, name = self.uses.of(use), self._relative(path)
            first, last = spans.get(name, (self.iteration, self.iteration))
            spans[name] = min(first, self.iteration), max(last, self.iteration)
            if use in ("read", "listed"):
                self._looks[path] += 1
                self.uses.is_polling |= self._looks[path] >= _POLLING_LOOKS

    def before(self, event: FileEvent) -> None:
        if (received := self._count_received() if self._count_received else self._received + 1) != self._received:
            self._received = received
            self._recent.clear()
        match event:
            case Open(path, flags, restored):
                self._open(path, flags, restored)
            case Read(path, opened):
                self._look(path, opened)
            case List(path, flags):
                self.note("imported" if flags & IMPORT_FLAG else "listed", path)
            case Create(path, folder, link_to):
                self._create(path, folder, link_to)
            case Write(path, handle, start, end, _, unlinked) if start < end and not unlinked:
                if start > os.stat(handle).st_size:  # the hole is probably for other ranks' parts
                    self.note("read", path)
                self.note("wrote", path)
            case SetAttributes(path) if not os.path.isdir(path):
                self._look(path)
                if os.path.lexists(path):
                    self.note("wrote", path)
            case Remove(path):
                self._remove(path)
            case Rename(old, new):
                self._rename(old, new)

    def _open(self, path: str, flags: int, restored: bool) -> None:
        reads = flags & os.O_ACCMODE != os.O_WRONLY
        if restored:
            self._maybe_open.update([path] if reads else [])
            return
        self._enter_parents(path)
        recent, creates = self._recent_of(path), flags & (os.O_CREAT | os.O_EXCL) == os.O_CREAT
        if creates and flags & os.O_TRUNC:
            if not recent.needs_other:
                self._take_back("read", path)
            recent.is_own, recent.is_updating = True, reads
            if reads:
                self.note("read", path)
                self._maybe_open.add(path)
        elif reads or not (creates and flags & os.O_APPEND):
            self._look(path, opened=True)

    def _look(self, path: str, opened: bool = False) -> None:
        self._enter_parents(path)
        if os.path.isdir(path) and not os.path.islink(path):
            self.note("entered", path)
            return
        recent = self._recent_of(path)
        if recent.is_updating and not recent.needs_other and not is_open(path):
            recent.is_updating = False
            self._take_back("read", path)
        if not recent.is_own:
            # A compiler asks about its output before it writes it. With no message received in this iteration, the
            # answer cannot have depended on what other ranks do in this iteration.
            if opened or self._received != self._received_before_step:
                recent.needs_other = True
            elif not recent.needs_other:
                first, last = recent.earlier["read"] or (self.iteration - 1, self.iteration - 1)
                recent.earlier["read"] = first, max(last, self.iteration - 1)
            self.note("read", path)
        if opened:
            self._maybe_open.add(path)

    def _create(self, path: str, folder: bool, link_to: str | None) -> None:
        self._enter_parents(path)
        if link_to:  # which also serves as a lock, since it fails if the name is taken
            self.note("read", link_to)
            self.note("read", path)
        if not os.path.lexists(path) and os.path.isdir(os.path.dirname(path)):
            self.note("made" if folder else "wrote", path)

    def _remove(self, path: str) -> None:
        self._look(path)
        if os.path.isdir(path):
            self.note("listed", path)
        if os.path.lexists(path):
            recent = self._recent_of(path)
            self.note("discarded" if recent.is_own and not recent.was_there else "removed", path)
            if recent.is_own:
                self._take_back("wrote", path)

    def _rename(self, old: str, new: str) -> None:
        self._enter_parents(new)
        if os.path.isdir(new):
            self.note("listed", new)
        for below in ("", *names_below(old)):
            if os.path.lexists(old + below):
                is_folder = os.path.isdir(old + below) and not os.path.islink(old + below)
                self._recent_of(new + below).is_own = self._recent_of(old + below).is_own
                self.note("made" if is_folder else "wrote", new + below)
            self._remove(old + below)
            if old + below in self._maybe_open:
                self._maybe_open.add(new + below)

    def _enter_parents(self, path: str) -> None:
        while len(path := os.path.dirname(path)) > len(self._tree):
            self.note("entered" if os.path.isdir(path) else "read", path)

    def _recent_of(self, path: str) -> _Recent:
        if path not in self._recent:
            name = self._relative(path)
            self._recent[path] = _Recent(
                {"read": self.uses.of("read").get(name), "wrote": self.uses.of("wrote").get(name)},
                os.path.lexists(path),
            )
        return self._recent[path]

    def _take_back(self, use: Use, path: str) -> None:
        self.uses.of(use).pop(name := self._relative(path), None)
        if earlier := self._recent[path].earlier[use]:
            self.uses.of(use)[name] = earlier

    def _relative(self, path: str) -> bytes:
        return os.fsencode(path[len(self._tree) + 1 :]) or TOP


def is_open(path: str) -> bool:
    """Whether any process may have the file open or mapped. The kernel grants a lease only if none has."""
    if not os.path.isfile(path):
        return False
    try:
        with open(path, "rb") as file:
            fcntl.fcntl(file, fcntl.F_SETSIG, signal.SIGURG)  # an open in this instant would otherwise send SIGIO
            fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
            fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_UNLCK)
    except OSError:
        return True
    return False
