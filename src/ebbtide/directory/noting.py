"""Turns one rank's file operations into the notes that `sharing.py` compares."""

import os
import re
import stat
from collections import Counter
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

from ebbtide.directory.hard_links import HardLinks
from ebbtide.directory.journal import TOP, names_below, pieces_between, read_piece
from ebbtide.directory.node_names import POLLING_LOOKS
from ebbtide.directory.saving import checksum_of
from ebbtide.directory.sharing import FOR_EVER, Scratch, Use, Uses
from ebbtide.rank.intentions import HDF5_MARK, IMPORT_FLAG, MARKS, MODULE_MARK, NAMESPACE_MARK, PATTERN_MARK
from ebbtide.snapshot.crossing import is_open
from ebbtide.snapshot.file_events import Create, FileEvent, List, Lock, Open, Read, Remove, Rename, SetAttributes, Write
from ebbtide.snapshot.setup import is_within
from ebbtide.snapshot.stand_in import MISSED
from ebbtide.store.trees import PIECE_BYTES

CONSTRUCTING = -2  # in place of an iteration. `setup` is -1, and begins once every rank has built the job.
_MOST_QUESTIONS = 8  # about one missing name, since a job may look for a file such as STOP in every step
_LARGEST_SET_UP_BYTES = 256 << 20  # since the rank waits while the file is hashed


@dataclass
class _Recent:
    """What the rank has done with one name since it last heard from another rank."""

    earlier: dict[Use, tuple[int, int] | None]  # its notes before that
    was_there: bool
    is_own: bool = False  # it has written the file anew, so no other rank's version can matter any more
    needs_other: bool = False  # before that, it depended on what was there
    is_updating: bool = False  # it did so by a descriptor that reads too, and may still be open
    has_written: bool = False
    written: bytes | None = None  # all of a small scratch file, if it has been written from start to end
    is_hdf5: bool = False  # HDF5 has written it anew, so no read, hole or lock is meant for another rank


class Noter:
    """Paths are absolute. With `only_reads`, the job has left private mode, and the tree is shared."""

    def __init__(self, tree: str, uses: Uses, iteration: int, only_reads: bool) -> None:
        self.uses, self._tree, self._only_reads = uses, tree, only_reads
        self.iteration, self.links = iteration, HardLinks(tree)
        self._count_received: Callable[[], int] | None = None
        self._received = self._received_before_step = 0
        self._received_unasked: int | None = None  # before the job's own code began in this iteration
        self._recent: dict[str, _Recent] = {}
        self._looks = Counter[str]()  # in this iteration
        self._made_for_want: set[str] = set()
        self._locks: set[bytes] = set()  # the exclusive ones that it has taken in this iteration
        self._first_looks = Counter[str]()
        self.is_first_to_look = False  # no rank has made or changed the name that the next event looks for
        self.announced = FOR_EVER  # how many names had been announced before the next event, if that is a listing
        self.misled: set[str] = set()  # its last look found nothing there, whatever other ranks had made
        self.stamp: Callable[[], int] = lambda: 1  # see `Port.stamp`
        self._entered: set[str] = set()  # in this iteration, with all the folders above them
        self._maybe_open: set[str] = set()  # to be read, which the rank may do in any later iteration
        # A restored rank may hold any lock that it has ever taken.
        self._maybe_locked = {f"{tree}/{os.fsdecode(name)}".removesuffix("/.") for name in uses.of("locked to read")}
        self._patterns: dict[str, str] = {}  # by folder: all that its next listing is for
        self._asked: dict[str, list[tuple[int, int]]] = {}  # by name: at which iterations and counts of messages
        self._is_setting_up = False  # its process is in the iteration in which it began
        self._inherited = (
            uses.set_up.keys() - uses.of("altered") if iteration >= 0 else set()
        )  # a new process may set these up again

    def step(self, iteration: int, count_received: Callable[[], int] | None) -> None:
        self.note_set_up()
        self._is_setting_up = iteration < 0 or (self._is_setting_up and iteration == self.iteration)
        self.iteration, self._count_received = max(iteration, self.iteration), count_received
        self._received = self._received_before_step = count_received() if count_received else 0
        self._received_unasked = None if iteration == CONSTRUCTING else self._received
        self._recent.clear()
        self._looks.clear()
        self._patterns.clear()
        self._locks.clear()
        self._entered.clear()
        self.links.given.clear()
        self.uses.is_polling = False
        self._maybe_open = set(filter(is_open, self._maybe_open))
        for path in self._maybe_open:
            self.note("read", path)
        self._maybe_locked = _locked_among(self._maybe_locked)
        for path in self._maybe_locked:
            self.note("locked to read", path)

    def forget_before(self, iteration: int) -> None:
        """The earlier iterations' scratch files have been judged with a checkpoint."""
        self.uses.scratch = {number: files for number, files in self.uses.scratch.items() if number >= iteration}

    def note(self, use: Use, path: str, is_a_look: bool = True) -> None:
        if is_within(path, self._tree) and (use == "read" or not self._only_reads):
            spans, name = self.uses.of(use), self._relative(path)
            first, last = spans.get(name, (self.iteration, self.iteration))
            spans[name] = min(first, self.iteration), max(last, self.iteration)
            if use in ("listed", "matched"):
                self.uses.listed_at[name] = self.announced
            if use in ("removed", "discarded"):  # the other ranks' copies would outlast that
                for notes in self.uses.set_up, self.uses.stamps, self.uses.of("extended"):
                    notes.pop(name, None)
            elif use in ("read", "listed", "matched") and is_a_look:
                self._count_look(path)
            elif use == "wrote":
                self.uses.stamps[name] = self.uses.stamps.get(name, (0, 0))[0], self.stamp()
                if path in self._recent:
                    self._recent[path].has_written = True
                if name in self.uses.set_up:
                    self.note("altered", path)

    def _note_for_each_name(self, use: Use, path: str) -> None:
        for name in () if self._only_reads else self.links.names_of(path, use):
            self.note(use, name)

    def _note_anew(self, path: str) -> None:
        if not self._only_reads:
            self.uses.stamps[name := self._relative(path)] = (stamp := self.stamp()), stamp
            self.uses.of("extended").pop(name, None)

    def note_set_up(self) -> None:
        """Comes before the recent uses are forgotten, and before the notes are read."""
        for path, recent in self._recent.items() if self._is_setting_up else ():
            name, read = self._relative(path), recent.earlier["read"]
            is_first = not recent.earlier["wrote"] and not (read and read[1] >= self.iteration)
            is_fresh = is_first or (recent.is_own and name in self._inherited)
            if recent.has_written and is_fresh and not (recent.needs_other or name in self.uses.of("appended")):
                recent.has_written = False
                self._inherited.discard(name)
                if (checksums := _checksums(path)) is not None:
                    self.uses.set_up[name] = checksums
                    self.uses.of("altered").pop(name, None)

    def note_link(self, path: str, contents: bytes) -> None:
        """Ranks that have the same symbolic link need nothing of each other, as if they had set a file up alike."""
        self.note("wrote", path)
        self.uses.set_up[self._relative(path)] = contents

    def may_look_first(self, path: str) -> bool:
        """Whether to ask if any rank has made or changed this name. A rank that looks again and again is waiting."""
        if os.path.basename(path).startswith(MARKS) or not os.path.isdir(os.path.dirname(path)):
            return False
        self._first_looks[path] += 1
        return self._first_looks[path] <= _MOST_QUESTIONS and self._relative(path) not in self.uses.of("removed")

    def has_looked_for(self, path: str) -> bool:
        """In this iteration."""
        span = self.uses.of("read").get(name := self._relative(path)) or self.uses.of("looked first").get(name)
        return bool(span and span[1] >= self.iteration)

    def should_ask_about(self, path: str, received: int) -> bool:
        """Whether to ask if another rank has made a folder of this missing name."""
        now, asked = (self.iteration, received), self._asked.setdefault(path, [])
        if now in asked and not self.follows_others(received):
            return False
        if len({*asked, now}) > _MOST_QUESTIONS or asked.count(now) == _MOST_QUESTIONS:
            self.note("missed", path)
            return False
        asked.append(now)
        return True

    def follows_others(self, received: int) -> bool:
        """Whether the rank is to see the folders that others have made since its own iteration began.

        Blocks that all clear one folder as they start would clash if it did, and with no message nothing orders them.
        """
        return self.iteration >= 0 or not self._count_received or received != self._received_unasked

    def before(self, event: FileEvent) -> None:
        if (received := self._count_received() if self._count_received else self._received + 1) != self._received:
            self._received = received
            self.note_set_up()
            self._recent.clear()
        match event:
            case Read(path) | Open(path) if self.is_first_to_look:
                self.is_first_to_look = False
                self._enter_parents(path)
                self.note("looked first", path)
            case Open(path, flags, restored):
                self._open(path, flags, restored)
            case Read(path) if os.path.basename(path).startswith(PATTERN_MARK):
                self._patterns[os.path.dirname(path)] = os.path.basename(path).removeprefix(PATTERN_MARK)
            case Read(path) if (name := os.path.basename(path)).startswith(HDF5_MARK):
                path = os.path.join(os.path.dirname(path), name.removeprefix(HDF5_MARK))
                self._open(path, os.O_WRONLY | os.O_CREAT | os.O_TRUNC, restored=False)
                self._recent_of(path).is_hdf5 = True
            case Read(path) if (name := os.path.basename(path)).startswith((MODULE_MARK, NAMESPACE_MARK)):
                module = os.path.join(
                    os.path.dirname(path), name.removeprefix(MODULE_MARK).removeprefix(NAMESPACE_MARK)
                )
                self.note("sought" if name.startswith(MODULE_MARK) else "sought anywhere", module)
            case Read(path, passed=True):
                self._enter_parents(path)
                self._recent_of(path).needs_other = True
                self.note("read", path, is_a_look=False)
            case Read(path, opened, watched):
                # The job's code is loaded once MPI has started. MPI's start opens other names here, such as ucx.conf.
                if opened and self._received_unasked is None and path.endswith((".py", ".pyc")):
                    self._received_unasked = received
                self._look(path, opened)
                if watched:
                    self.note("watched", path)
            case List(path, flags) if path in self._patterns and not flags & IMPORT_FLAG:
                self.note("matched", f"{path}/{self._patterns.pop(path)}")
            case List(path, flags):
                self.note("imported" if flags & IMPORT_FLAG else "listed", path)
            case Create(path, folder, link_to, by_open) if not os.path.basename(path).startswith(MISSED):
                self._create(path, folder, link_to, by_open)
            case Lock(path, exclusive) if not self._recent_of(path).is_hdf5:
                self._note_for_each_name("locked" if exclusive else "locked to read", path)
                self._locks.update([self._relative(path)] if exclusive else [])
                self._maybe_locked.update([] if exclusive or self._only_reads else [path])
            case Write(path, handle, start, end, append, unlinked, mapped) if start < end and not unlinked:
                if append:
                    self.note("appended", path)
                    if start and self._relative(path) not in self.uses.of("wrote"):
                        self.note("extended", path)
                elif not (start or mapped):
                    self._note_anew(path)
                if mapped:  # so its contents may change unseen
                    self._recent_of(path).needs_other = True
                    self.uses.scratch.get(self.iteration, {}).pop(self._relative(path), None)
                elif self._only_reads and path in self._recent and self._recent[path].is_updating:
                    self._note_read_back(path)
                if not self._only_reads and start > os.stat(handle).st_size and not self._recent_of(path).is_hdf5:
                    self.note("read", path)  # the hole is probably for other ranks' parts
                self._note_for_each_name("wrote", path)
            case SetAttributes(path) if not os.path.isdir(path):
                self._look(path)
                if os.path.lexists(path):
                    self._note_for_each_name("wrote", path)
            case SetAttributes(path, keeps_mode=False):
                self.note("gave a mode", path)
                self._note_anew(path)
            case Remove(path):
                self._remove(path)
                self._entered.discard(path)
            case Rename(old, new, replaces):
                if not replaces:
                    self.note("read", new)
                self._rename(old, new)
                self._entered.clear()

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
            recent.is_own, recent.is_updating = True, reads and not recent.is_hdf5
            self._note_scratch(path)
            self._note_anew(path)
            if recent.is_updating:
                self.note("read", path)
            self._maybe_open.update([path] if reads else [])
            if self._looks.pop(path, 0) >= POLLING_LOOKS:  # it was not waiting, but about to write, as a linker is
                self.uses.is_polling = max(self._looks.values(), default=0) >= POLLING_LOOKS
        elif reads or not (creates and flags & os.O_APPEND):
            self._look(path, opened=True)
        self._note_if_pipe(path)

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
        elif opened:
            self._note_read_back(path)
        if opened:
            self._maybe_open.add(path)
            self._note_if_pipe(path)

    def _note_scratch(self, path: str, draft: str | None = None) -> None:
        """The rank writes the file anew, or renames a `draft` of its own over it.

        A rank that has read the old file, or makes it once for want of it, takes it for a common file.
        """
        recent = self._recent_of(path)
        if not self._only_reads or recent.needs_other:
            return
        if path in self._looks and not recent.was_there and path not in self._made_for_want:
            self._made_for_want.add(path)
            return
        files = self.uses.scratch.setdefault(self.iteration, {})
        file = files.setdefault(self._relative(path), Scratch(locks=set(self._locks)))
        file.checksums, recent.written = (_checksums(draft), None) if draft else (b"", b"")

    def _scratch_of(self, path: str) -> Scratch | None:
        return self.uses.scratch.get(self.iteration, {}).get(self._relative(path))

    def _note_read_back(self, path: str) -> None:
        if file := self._scratch_of(path):
            file.is_read_back = True

    def watch_scratch(self, path: str, event: FileEvent, turn_of: Callable[[str], Path]) -> Callable[[], None] | None:
        """Finds out whether ranks really meet in a scratch file. Returns what to call once the rank's call has run.

        `turn_of` gives a file that all ranks see, in which each says that it is about to write or read that path.
        """
        if not (file := self._scratch_of(path)) or not (recent := self._recent_of(path)).is_own:
            return None
        if isinstance(event, Write) and not (event.cuts and not event.start):
            written, recent.written = recent.written, None
            if written is not None and event.data and len(written) == event.start and event.end <= PIECE_BYTES:
                with suppress(OSError):
                    recent.written = None if recent.is_updating else written + b"".join(event.data())
            file.checksums = recent.written and checksum_of(recent.written)
        reads, empties = isinstance(event, Read) and event.opened, isinstance(event, Open) and event.flags & os.O_TRUNC
        if not (reads or empties or isinstance(event, Rename)):
            return None
        own, was_open = (b"r" if reads else b"w") + b"%8d" % self.uses.rank, bool(empties) and is_open(path)
        with open(os.open(turn := turn_of(path), os.O_RDWR | os.O_CREAT, 0o600), "r+b", buffering=0) as shared:
            before = shared.read() or own
            os.pwrite(shared.fileno(), own, 0)

        def check() -> None:
            turns = [turn.read_bytes(), *([before] if reads or was_open else [])]
            others = {one[:1] for one in turns if one[1:] != own[1:]}
            if reads:
                file.is_spoiled |= bool(others) and (file.checksums is None or file.checksums != _checksums(path))
            else:
                file.has_met_writer |= bool(others)
                file.is_spoiled |= bool(empties) and b"r" in others

        check()
        return check

    def _note_if_pipe(self, path: str) -> None:
        """The rank may wait there for ever, for another that has a pipe of its own by that name."""
        with suppress(OSError):
            if stat.S_ISFIFO(os.stat(path).st_mode):
                self.note("read", path)
                self.uses.is_polling, self._looks[path] = True, POLLING_LOOKS

    def _count_look(self, path: str) -> None:
        self._looks[path] += 1
        self.uses.is_polling |= self._looks[path] >= POLLING_LOOKS

    def _create(self, path: str, folder: bool, link_to: str | None, by_open: bool) -> None:
        self._enter_parents(path)
        if link_to:
            self.note("read", link_to)
            if is_within(link_to, self._tree) and not (self._only_reads or os.path.lexists(path)):
                self.links.add(link_to, path, is_a_link=True)
                self.uses.of("linked")[self._relative(link_to)] = self.iteration, FOR_EVER
        if not (folder or by_open):  # a link, pipe or socket may serve as a lock, since it fails if the name is taken
            self.note("read", path)
        if os.path.lexists(path):  # the call fails, and the rank may be waiting for another to remove the name
            self._look(path)
            self._count_look(path)
        elif os.path.isdir(os.path.dirname(path)) and self._relative(path) not in self.uses.set_up:  # by `note_link`
            for use in ("made", "gave a mode") if folder else ("wrote",):
                self.note(use, path)

    def _remove(self, path: str, is_renamed: bool = False) -> None:
        self._look(path)
        if os.path.isdir(path):
            self.note("listed", path)
        if os.path.lexists(path):
            if not is_renamed:
                self._note_replaced(path)
            if linked := self.uses.of("linked"):
                is_parted = not is_renamed and self.links.count(path) == 2
                names = map(self._relative, self.links.names_of(path) if is_parted else [path])
                for name in filter(linked.__contains__, names):
                    linked[name] = linked[name][0], min(linked[name][1], self.iteration)
            recent = self._recent_of(path)
            self.note("discarded" if recent.is_own and not recent.was_there else "removed", path)
            if recent.is_own:
                self._take_back("wrote", path)

    def _note_replaced(self, path: str) -> None:
        if not any(self._relative(path) in self.uses.of(use) for use in ("wrote", "removed")):
            self.note("replaced", path)

    def _rename(self, old: str, new: str) -> None:
        self._enter_parents(new)
        if os.path.isdir(new):
            self.note("listed", new)
        for below in ("", *names_below(old)):
            if os.path.lexists(old + below):
                is_folder = os.path.isdir(old + below) and not os.path.islink(old + below)
                self._note_replaced(new + below)
                self._recent_of(new + below).is_own = self._recent_of(old + below).is_own
                if self._recent_of(new + below).is_own:
                    self._note_scratch(new + below, old + below)
                for use in ("made", "gave a mode") if is_folder else ("wrote",):
                    self.note(use, new + below)
                self._note_anew(new + below)
                if self._relative(old + below) in self.uses.of("appended"):
                    self.note("appended", new + below)
            self._remove(old + below, is_renamed=True)
            if not self._only_reads:
                self.links.add(old + below, new + below, is_a_link=False)
            for held in self._maybe_open, self._maybe_locked:
                held.update([new + below] if old + below in held else [])

    def _enter_parents(self, path: str) -> None:
        while len(path := path.rpartition("/")[0]) > len(self._tree) and path not in self._entered:
            if is_folder := os.path.isdir(path):
                self._entered.add(path)
            self.note("entered" if is_folder else "read", path)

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


def _locked_among(paths: set[str]) -> set[str]:
    """Those on which some process holds a lock. Devices are not compared, since `stat` may give another number."""
    locked = set[str]()
    if paths:
        inodes = set(map(int, re.findall(r":[0-9a-f]+:(\d+) ", Path("/proc/locks").read_text())))
        for path in paths:
            with suppress(OSError):
                locked.update([path] if os.stat(path).st_ino in inodes else [])
    return locked


def _checksums(path: str) -> bytes | None:
    """As in a tree's listing."""
    with suppress(OSError):
        if stat.S_ISREG((status := os.lstat(path)).st_mode) and status.st_size <= _LARGEST_SET_UP_BYTES:
            return b"".join(checksum_of(read_piece(path, number)) for number in pieces_between(0, status.st_size))
    return None
