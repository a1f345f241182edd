"""Hears of each file operation of one rank before it happens, and keeps what the operation would destroy."""

import os
import shutil
import threading
import time
from collections.abc import Callable, Sequence
from contextlib import suppress
from dataclasses import dataclass
from functools import partial

from ebbtide.directory.elsewhere import Elsewhere
from ebbtide.directory.errors import Fenced, naming_trouble
from ebbtide.directory.first_makers import FirstMakers, Maker
from ebbtide.directory.journal import Journal, names_below
from ebbtide.directory.noting import Noter
from ebbtide.directory.room import Room, check_result
from ebbtide.directory.sharing import Use, Uses
from ebbtide.directory.shipped import Shipped
from ebbtide.rank.intentions import MARKS
from ebbtide.snapshot.crossing import is_open
from ebbtide.snapshot.file_events import (
    END,
    Create,
    FileEvent,
    List,
    Lock,
    OnNode,
    Open,
    Read,
    Remove,
    Rename,
    SetAttributes,
    Write,
)
from ebbtide.snapshot.setup import is_within
from ebbtide.store.trees import TEMPORARY

_LONGEST_WAIT_S = 300.0
_CREATION = os.O_CREAT | os.O_EXCL

After = Callable[[], None]


@dataclass
class RankFiles:
    """The tracer's `FileWatcher` for one rank. Paths are this host's, and no link or rename crosses the tree's edge."""

    rank: int
    cwd: str  # where a new rank starts
    is_private: bool
    journal: Journal
    noter: Noter | None
    outside: Uses  # its notes on names outside the job's directory
    elsewhere: Elsewhere
    shipped: Shipped
    room: Room
    first_makers: FirstMakers
    lock: threading.Lock  # the worker's, since the tracer has threads of its own
    count_received: Callable[[], int] = lambda: 0  # the messages that the rank has had
    held: Sequence[str] = ()  # the files that it had open or mapped at its last capture

    @property
    def job_folder(self) -> str:
        return self.journal.tree

    @property
    def watches_reads(self) -> bool:
        return bool(self.noter or self.elsewhere.stale)

    @property
    def temporary(self) -> str:
        """A program's TMPDIR. It is the rank's own, as on a node, but its files' names hold for every rank."""
        return f"{self.job_folder}/{TEMPORARY}/{self.rank}"

    def make_temporary(self) -> None:
        """Blocks."""
        with self.lock, naming_trouble(self.temporary):
            self._make_folder(self.temporary, self.noter, "made")

    def step(self, iteration: int, count_received: Callable[[], int] | None = None) -> None:
        """A Python job's rank is about to begin an iteration. `count_received` tells how many messages it has had.

        Without these calls, the rank's uses of files seem simultaneous, so more of them count as clashes.
        """
        if self.noter:
            with self.lock:
                self.count_received = count_received or self.count_received
                self.noter.step(iteration, count_received)

    def before_on_node(self, event: OnNode) -> None:
        with self.lock:
            self.outside.node.before(event)

    def holds(self, paths: list[str]) -> None:
        self.held = paths

    def before(self, event: FileEvent) -> Callable[[int], None] | None:
        path = event.new if isinstance(event, Rename) else event.path
        is_inside = is_within(path, self.job_folder)
        if isinstance(event, Read | List | Lock) and not (is_inside or self.elsewhere.stale):
            return None
        if self.noter and is_inside and self.is_private:
            self._settle_names(event, self.noter)
            if self.journal.keeps_contents and isinstance(event, Write | Remove | Rename):
                self._wait_for_room(path, event.start if isinstance(event, Write) else 0)
        with self.lock, naming_trouble(path):
            if self.noter and is_inside:
                if self.is_private:
                    self._detach_if_changed(event, self.noter)
                self.noter.before(event)
            if not is_inside and self.elsewhere.stale:
                self._check_fresh(event)
            if isinstance(event, Open | Read | List | Lock):
                return None
            afters = self._keep(event)
            size = event.end - event.start if isinstance(event, Write) and event.end != END else 0
            return partial(self._after, path, afters) if afters or self.room.is_tight(size) else None

    def _settle_names(self, event: FileEvent, noter: Noter) -> None:
        """Gives the rank another's folder or link, if its call would tell. Blocks, so the lock must be free."""
        match event:
            case Open(path, flags, False) if flags & os.O_CREAT and not os.path.lexists(
                folder := os.path.dirname(path)
            ):
                if (first := self.first_makers.of(self.journal.relative(folder))) and first.rank != self.rank:
                    with self.lock, naming_trouble(path):
                        self._make_folder(folder, noter, "assumed")
            case Read(path) if not (os.path.lexists(path) or os.path.basename(path).startswith(MARKS)):
                self._settle_lookup(path, noter)
            case Rename(old, new) if os.path.isdir(old) and not (os.path.islink(old) or os.path.lexists(new)):
                self._is_first(self.journal.relative(new), noter)
            case Create(path, True) if not os.path.lexists(path) and os.path.isdir(os.path.dirname(path)):
                is_first = self._is_first(self.journal.relative(path), noter)
                with self.lock, naming_trouble(path):
                    if noter.has_looked_for(path):  # it was told that there is none, and must not now be told otherwise
                        return
                    if is_first:
                        noter.note("made first", path)
                    else:
                        self._make_folder(path, noter, "made")
            case Create(path, target=str(target)) if target and not (
                os.path.lexists(path) or noter.has_looked_for(path)
            ):
                if os.path.isdir(os.path.dirname(path)):
                    self._settle_link(path, target, noter)

    def _is_first(self, name: bytes, noter: Noter) -> bool:
        first = self.first_makers.of(name, Maker(self.rank, noter.iteration))
        return bool(first and first.rank == self.rank)

    def _settle_lookup(self, path: str, noter: Noter) -> None:
        received, name = self.count_received(), self.journal.relative(path)
        with self.lock:
            if name in noter.uses.of("removed") or not noter.should_ask_about(path, received):
                return
        first = self.first_makers.of(name)
        if first and first.rank != self.rank and noter.may_follow(first.iteration, received):
            with self.lock, naming_trouble(path):
                self._make_folder(path, noter, "assumed")

    def _settle_link(self, path: str, target: str, noter: Noter) -> None:
        """Each target has its own first maker, so links with different targets clash."""
        contents = b"\0" + os.fsencode(target)
        is_first = self._is_first(self.journal.relative(path) + contents, noter)
        with self.lock, naming_trouble(path):
            noter.note_link(path, contents)
            if is_first:
                noter.note("made first", path)
            else:
                self.journal.keep_name(path)
                os.symlink(target, path)

    def _wait_for_room(self, path: str, start: int) -> None:
        """With no room for a copy of what the rank may destroy, it waits until the checkpoint no longer needs that."""
        deadline = time.monotonic() + _LONGEST_WAIT_S
        with suppress(OSError):  # there is no such file
            if (size := os.lstat(path).st_size - start) > 0 and self.room.is_tight(size):
                while self.journal.keeps_contents and self.room.lacks(2 * size) and time.monotonic() < deadline:
                    time.sleep(0.02)

    def _after(self, path: str, afters: list[After], result: int) -> None:
        with self.lock, naming_trouble(path):
            for after in afters:
                after()
        check_result(path, result)

    def _keep(self, event: Create | Remove | Rename | Write | SetAttributes) -> list[After]:
        match event:
            case Create(path, _, link_to) if not os.path.lexists(path):
                if link_to and is_within(link_to, self.job_folder):  # so that a shipped file gets an entry too
                    return self._keep_name(link_to) + self._keep_name(path)
                if link_to and not link_to.startswith("/proc/"):  # so that a change through the new name is noticed
                    afters = [
                        self.elsewhere.before_change(self.rank, os.fsencode(link_to), 0, 0),
                        *self._keep_name(path),
                    ]
                    self.elsewhere.note_rename(os.fsencode(link_to), os.fsencode(path))
                    return afters
                return self._keep_name(path)
            case Remove(path) if os.path.lexists(path):
                return self._keep_name(path)
            case Rename(old, new):
                afters = []
                for below in sorted({"", *names_below(old), *names_below(new)}):
                    afters += self._keep_name(old + below) + self._keep_name(new + below)
                    if not is_within(new, self.job_folder):
                        self.elsewhere.note_rename(os.fsencode(old + below), os.fsencode(new + below))
                return afters
            case Write(path, handle, start, end, _, unlinked) if start < end:
                if is_within(path, self.job_folder):
                    self.journal.keep_bytes(path, handle, start, end)
                    return []
                if event.mapped and not unlinked:
                    self.elsewhere.before_stores(self.rank, os.fsencode(path))
                elif not unlinked:
                    return [self.elsewhere.before_change(self.rank, os.fsencode(path), start, end)]
            case SetAttributes(path) if os.path.lexists(path):
                if not is_within(path, self.job_folder):
                    return [self.elsewhere.before_change(self.rank, os.fsencode(path), 0, 0)]
                if os.path.islink(path) or not os.path.isfile(path):
                    return self._keep_name(path)
                self.journal.keep_bytes(path, path, 0, 0)
        if not self.journal.folder.exists():  # a file that has no name in this tree may now belong to a newer one
            raise Fenced
        return []

    def _keep_name(self, path: str) -> list[After]:
        if not is_within(path, self.job_folder):
            return [self.elsewhere.before_change(self.rank, os.fsencode(path))]
        link = self.journal.keep_name(path)
        return [partial(self.journal.release, path, link)] if link and not self.shipped.is_borrowed(path) else []

    def _check_fresh(self, event: FileEvent) -> None:
        """A stale plain file may be appended to, written anew or replaced. Any other use of one stops the job."""
        stale, path = self.elsewhere.stale, os.fsencode(event.new if isinstance(event, Rename) else event.path)
        needed, is_renewed = [path], False
        match event:
            case List():
                needed += [name for name in stale if os.path.dirname(name) == path]
            case Create(link_to=str(source)):
                needed.append(os.fsencode(source))
            case Write(start=start, end=end, unlinked=False) if start < end and path in stale:
                self.outside.of("spoiled")[path] = 0, 0
                return
            case Create(by_open=True) | Write():  # its `Open` has been checked
                return
            case Remove():
                self.elsewhere.before_folder_goes(path)
            case Rename(old, _, replaces):
                is_renewed = replaces and bool(stale.get(path)) and os.path.isfile(old)
                is_renewed &= os.path.isdir(os.path.dirname(path))
                needed = [os.fsencode(old), os.path.dirname(path) if is_renewed else path]
                self.elsewhere.before_folder_goes(os.fsencode(old))
                self.elsewhere.before_folder_goes(path)
            case Open(_, flags, restored) if stale.get(path) and (restored or flags & _CREATION == os.O_CREAT):
                is_renewed = bool(flags & os.O_TRUNC) and not restored and os.path.isdir(os.path.dirname(path))
                if is_renewed or flags & os.O_ACCMODE == os.O_WRONLY:
                    needed = [os.path.dirname(path)]
                    if restored:
                        os.makedirs(os.path.dirname(path), exist_ok=True)
                        open(path, "ab").close()
        for name in needed:
            while name:
                self.elsewhere.before_read(name)
                name = name.rpartition(b"/")[0]
        if is_renewed:
            del stale[path]
            self.outside.of("spoiled").pop(path, None)

    def _make_folder(self, folder: str, noter: Noter | None, use: Use) -> None:
        if not os.path.lexists(folder):
            self._make_folder(os.path.dirname(folder), noter, use)
            self.journal.keep_name(folder)
            with suppress(OSError):  # the rank's own call then fails
                os.mkdir(folder)
                if noter:
                    noter.note(use, folder)

    def _detach_if_changed(self, event: FileEvent, noter: Noter) -> None:
        match event:
            case Open(path, flags) if flags & os.O_ACCMODE != os.O_RDONLY or flags & os.O_TRUNC:
                self._detach(path, noter)
            case Write(path) | SetAttributes(path) | Rename(path) | Create(link_to=str(path)):
                self._detach(path, noter)

    def _detach(self, path: str, noter: Noter) -> None:
        if is_within(path, self.job_folder) and self.shipped.is_borrowed(path):
            if is_open(path):  # if this rank has it open, that descriptor would miss the change
                noter.note("detached", path)
            self.journal.keep_name(path)
            os.replace(shutil.copy2(path, f"{self.job_folder}.copy"), path)
