"""Hears of each file operation of one rank before it happens, and keeps what the operation would destroy."""

import errno
import os
import re
import shutil
import stat
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, field
from functools import cached_property, partial
from pathlib import Path

from msgspec import structs

from ebbtide.directory.elsewhere import After, Elsewhere
from ebbtide.directory.errors import Fenced, naming_trouble
from ebbtide.directory.evidence import Call, digest, state_of
from ebbtide.directory.first_makers import FirstMakers, Maker
from ebbtide.directory.home_names import HomeNames
from ebbtide.directory.journal import Journal, names_below
from ebbtide.directory.noting import Noter
from ebbtide.directory.reservations import Reservations
from ebbtide.directory.room import Room, check_result
from ebbtide.directory.sharing import FOR_EVER, Use, Uses
from ebbtide.directory.shipped import Shipped
from ebbtide.directory.unnoted import Unnoted
from ebbtide.rank.intentions import MARKS
from ebbtide.snapshot import procfs
from ebbtide.snapshot.crossing import is_open
from ebbtide.snapshot.file_events import (
    END,
    AtHome,
    Close,
    Create,
    FileEvent,
    List,
    OnNode,
    Open,
    Read,
    Remove,
    Rename,
    SetAttributes,
    Write,
)
from ebbtide.snapshot.setup import is_within
from ebbtide.store.trees import TEMPORARY, Entry

_LONGEST_WAIT_S = 300.0
_CREATION = os.O_CREAT | os.O_EXCL

Change = Create | Remove | Rename | Write | SetAttributes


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
    has_steps: bool
    unnoted: Unnoted
    count_received: Callable[[], int] = lambda: 0  # the messages that the rank has had
    pids: Callable[[], list[int]] = list  # of its processes
    _room_at_home: Room | None = None
    _home_names: HomeNames = field(default_factory=HomeNames)

    @property
    def job_folder(self) -> str:
        return self.journal.tree

    @property
    def watches_reads(self) -> bool:
        return bool(self.noter or self.elsewhere.stale or self.unnoted.spans)

    @property
    def temporary(self) -> str:
        """A program's TMPDIR. It is the rank's own, as on a node, but its files' names hold for every rank."""
        return f"{self.job_folder}/{TEMPORARY}/{self.rank}"

    @cached_property
    def _reservations(self) -> Reservations:
        return Reservations(self.first_makers, self.pids)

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

    def _before_at_home(self, event: AtHome) -> After | None:
        def end(result: int) -> None:
            if event.names:
                self._home_names.end_call(event)
            check_result(event.path, is_tight, result)

        self._room_at_home = self._room_at_home or Room(Path(event.path).parent)
        with naming_trouble(event.path):
            if event.names:
                self._home_names.begin_call(event)
            is_tight = self._room_at_home.is_tight(event.size_bytes)
        if event.is_done:
            end(0)
        return None if event.is_done else end

    def check_quotas(self) -> None:
        for room in filter(None, (self.room, self._room_at_home)):
            room.check_quota()

    def holds(self, paths: list[str]) -> None:
        with naming_trouble("the rank's TMPDIR"):
            self._home_names.check()
        self.elsewhere.hold(self.rank, (os.fsencode(path) for path in paths if not is_within(path, self.job_folder)))

    def before(self, event: FileEvent) -> Callable[[int], int | None] | None:
        if isinstance(event, AtHome):
            return self._before_at_home(event)
        path = event.new if isinstance(event, Rename) else event.path
        if isinstance(event, Close):
            is_read = self.noter and self.journal.relative(path) in self.noter.uses.of("reading")
            return partial(self._after_close, path) if is_read and is_within(path, self.job_folder) else None
        if not is_within(path, self.job_folder):
            return self._before_elsewhere(path, event)
        if self.noter and self.is_private:
            self._settle_names(event, self.noter)
            if not self.has_steps and not is_within(path, f"{self.job_folder}/{TEMPORARY}"):
                self._order_with_makers(event, self.noter)
            if self.journal.keeps_contents and isinstance(event, Write | Remove | Rename):
                self._wait_for_room(path, event.start if isinstance(event, Write) else 0)
        with self.lock, naming_trouble(path):
            afters: list[After] = []
            if self.noter:
                if self.noter.is_first_to_look and _opens_a_file(event):
                    afters.append(partial(self._note_reading, path))  # since another thread may close it meanwhile
                    self._note_reading(path)
                if self.is_private:
                    self._detach_if_changed(event, self.noter)
                self.noter.before(event)
            check = self.noter and self.noter.watch_scratch(path, event, self.journal.turn_of)
            afters += [lambda _: check()] if check else []
            if isinstance(event, Create | Remove | Rename):
                names = [event.old, path] if isinstance(event, Rename) else [path]
                end = self.journal.watch_for_races(names, bool(names[1:]) and any(map(os.path.isdir, names)))
                return self._ending(path, path, event, [*afters, *self._keep(event), end])
            if isinstance(event, Change):
                return self._ending(path, path, event, afters + self._keep(event))
            return self._ending(path, path, event, afters) if afters else None

    def _before_elsewhere(self, path: str, event: FileEvent) -> Callable[[int], int | None] | None:
        elsewhere = self.elsewhere
        if self.unnoted.spans:
            self.unnoted.before(event)
        if elsewhere.stale:
            self._hear_of_renewals(event)
            with self.lock, naming_trouble(path):
                is_renewed = self._check_fresh(event)
            if is_renewed:
                self.first_makers.of(elsewhere.stale_as[os.fsencode(path)], Maker(self.rank, 0))
        if not isinstance(event, Change):
            return None
        with naming_trouble(elsewhere.journal):
            if isinstance(event, Create) and event.folder and elsewhere.takes_back(os.fsencode(path)):
                return lambda result: 0 if result == -errno.EEXIST else result
            names = _changed_names(event)
            is_cut, is_mapped = (event.cuts, event.mapped) if isinstance(event, Write) else (False, False)
            for name in names:
                is_replaced = (is_cut or (isinstance(event, Rename) and event.replaces)) and name == os.fsencode(path)
                elsewhere.announce(name, isinstance(event, Remove), is_replaced, is_mapped)
            with self.lock:
                ending = self._ending(path, elsewhere.journal, event, self._keep_elsewhere(event, names))
        if names:
            elsewhere.check_lease()
        return ending

    def _ending(self, path: str, journal: str | Path, event: FileEvent, afters: list[After]) -> After:
        """`journal` is named if the disk that holds the records is full."""

        def end(result: int) -> None:
            with self.lock, naming_trouble(journal):
                for after in afters:
                    after(result)
            check_result(path, is_tight, result)

        size = event.end - event.start if isinstance(event, Write) and event.end != END else 0
        is_tight = self.room.is_tight(size)  # it also has the quota tried before the next save
        return end

    def _settle_names(self, event: FileEvent, noter: Noter) -> None:
        """Gives the rank another's folder or link, if its call would tell. Blocks, so the lock must be free."""
        match event:
            case Open(path, flags, False) if flags & os.O_CREAT and not os.path.lexists(
                folder := os.path.dirname(path)
            ):
                if (first := self.first_makers.of(self.journal.relative(folder))) and first.rank != self.rank:
                    with self.lock, naming_trouble(path):
                        self._make_folder(folder, noter, "assumed")
            case Read(path, opened) if not (os.path.lexists(path) or os.path.basename(path).startswith(MARKS)):
                self._settle_lookup(path, opened, noter)
            case Rename(old, new) if os.path.isdir(old) and not (os.path.islink(old) or os.path.lexists(new)):
                self._is_first(self.journal.relative(new), noter)
            case Create(path, True) if not os.path.lexists(path) and os.path.isdir(os.path.dirname(path)):
                is_first = self._is_first(self.journal.relative(path), noter)
                self._reservations.end(self.journal.relative(path))
                with self.lock, naming_trouble(path):
                    if path in noter.misled and noter.has_looked_for(path):  # it must not now be told otherwise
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

    def _order_with_makers(self, event: FileEvent, noter: Noter) -> None:
        """No iterations show that a program's look has come before a name was made, so the coordinator does. Blocks."""
        changed, noter.announced = [], FOR_EVER
        match event:
            case List():
                noter.announced = self.first_makers.count_announced()
            case Create(path) | SetAttributes(path) if isinstance(event, Create) or os.path.isfile(path):
                changed = [*noter.links.names_of(path, "announced")]
            case Write(path, _, start, end, unlinked=False) if start < end:
                changed = [*noter.links.names_of(path, "announced")]
            case Remove(path) if os.path.lexists(path):
                changed = [path]
            case Rename(old, new):
                changed = _renamed_names(old, new)
            case Read(path) | Open(path) if self._only_looks(event) and noter.may_look_first(path):
                name = self.journal.relative(path)
                is_judged_at_close = _opens_a_file(event) and name not in noter.uses.of("wrote")
                noter.is_first_to_look = is_judged_at_close or self.first_makers.is_unannounced(name)
        numbers = {name: self.first_makers.announce(name) for name in map(self.journal.relative, changed)}
        with self.lock:
            for name, number in numbers.items():
                noter.uses.announced_at.setdefault(name, number)

    def _only_looks(self, event: Read | Open) -> bool:
        is_file = os.path.isfile(event.path) and not os.path.islink(event.path)
        if isinstance(event, Read):
            return not event.watched and (is_file or not os.path.lexists(event.path))
        may_update = event.flags & (os.O_ACCMODE | os.O_TRUNC | os.O_EXCL) == os.O_RDWR  # as Fortran opens any file
        return is_file and may_update and not (event.restored or self.shipped.is_borrowed(event.path))

    def _note_reading(self, path: str, result: int = 0) -> None:
        if self.noter:
            self.noter.note("reading", path)

    def _after_close(self, path: str, result: int) -> None:
        """Blocks. Reads are not traced, but all have come before any change if the last close has."""
        with suppress(FileNotFoundError):
            is_held = _may_hold(self.pids(), os.lstat(path).st_ino, is_open(path))
            if self.noter and not is_held and self.first_makers.is_unannounced(name := self.journal.relative(path)):
                with self.lock:
                    self.noter.uses.of("reading").pop(name, None)

    def _is_first(self, name: bytes, noter: Noter) -> bool:
        first = self.first_makers.of(name, Maker(self.rank, noter.iteration))
        return bool(first and first.rank == self.rank)

    def _settle_lookup(self, path: str, opened: bool, noter: Noter) -> None:
        received, name = self.count_received(), self.journal.relative(path)
        with self.lock:
            noter.misled.add(path)
            is_repeated = self._reservations.is_waiting
            if name in noter.uses.of("removed") or not (is_repeated or noter.should_ask_about(path, received)):
                return
        if follows := noter.follows_others(received):
            noter.misled.discard(path)
            if not opened:
                self._reservations.reserve(name, Maker(self.rank, noter.iteration))
        first = self.first_makers.of(name)
        if first and first.rank != self.rank and (follows or first.iteration < noter.iteration):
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

    def _keep(self, event: Change) -> list[After]:
        match event:
            case Create(path, _, link_to) if not os.path.lexists(path):
                if link_to and is_within(link_to, self.job_folder):  # so that a shipped file gets an entry too
                    return self._keep_name(link_to) + self._keep_name(path)
                return self._keep_name(path)
            case Remove(path) if os.path.lexists(path) or not self.is_private:  # another rank may make it meanwhile
                return self._keep_name(path)
            case Rename(old, new):
                return [after for name in _renamed_names(old, new) for after in self._keep_name(name)]
            case Write(path, handle, start, end) if start < end:
                self.journal.keep_bytes(path, handle, start, end)
                return []
            case SetAttributes(path) if os.path.lexists(path):
                if os.path.islink(path) or not os.path.isfile(path):
                    return self._keep_name(path)
                self.journal.keep_bytes(path, path, 0, 0)
        if not self.journal.folder.exists():  # a file that has no name in this tree may now belong to a newer one
            raise Fenced
        return []

    def _keep_name(self, path: str) -> list[After]:
        self.journal.check_name(path)
        self.journal.keep_time_above(path)
        link = self.journal.keep_name(path)
        afters: list[After] = [lambda _: self.journal.settle_name(path)]
        if link and not self.shipped.is_borrowed(path):
            afters.append(lambda _: self.journal.release(path, link))
        return afters

    def _keep_elsewhere(self, event: Change, names: list[bytes]) -> list[After]:
        elsewhere, rank = self.elsewhere, self.rank
        match event:
            case _ if not names:
                return []
            case Write():
                return [elsewhere.before_write(rank, event)]
            case Rename(replaces=replaces):
                afters, is_exchange = [], not replaces and os.path.lexists(names[1])
                for old, new in zip(names[::2], names[1::2], strict=True):
                    old_gets = structs.replace(state_of(new), path=old) if is_exchange else Entry(old)
                    afters += elsewhere.before_rename(rank, old, new, old == names[0], old_gets)
                return afters
            case Create() if names[1:]:
                return elsewhere.before_rename(rank, names[0], names[1], True, None)
            case Create(folder=folder, target=target):
                kind = stat.S_IFDIR if folder else stat.S_IFLNK if target else stat.S_IFREG
                call = Call(makes=kind, overwrites=not event.by_open)  # a file with no name may be given one
            case Remove():
                call = Call(leaves=Entry(names[0]))
            case SetAttributes():
                call = Call(sets_attributes=True)
        return [elsewhere.before_change(rank, names[0], call)]

    def _hear_of_renewals(self, event: FileEvent) -> None:
        """Blocks. Another worker's rank may have written a stale file anew, which counts if this host sees a change."""
        path = os.fsencode(event.old if isinstance(event, Rename) else event.path)
        for name in list(self.elsewhere.stale) if isinstance(event, List) else self.elsewhere.stale.keys() & {path}:
            key = self.elsewhere.stale_as[name]
            if name.startswith(path) and not key.endswith(digest(state_of(name))) and self.first_makers.of(key):
                with self.lock:
                    self.elsewhere.renew(name)

    def _check_fresh(self, event: FileEvent) -> bool:
        """A stale plain file may be appended to, or be written anew, which gives True. Any other use stops the job."""
        stale, path = self.elsewhere.stale, os.fsencode(event.new if isinstance(event, Rename) else event.path)
        needed, is_renewed = [path], False
        match event:
            case List():
                needed += [name for name in stale if os.path.dirname(name) == path]
            case Create(link_to=str(source)):
                needed.append(os.fsencode(source))
            case Write(start=start, end=end, unlinked=False) if start < end and path in stale:
                self.outside.of("spoiled")[path] = 0, 0
                return False
            case Create(by_open=True) | Write():  # its `Open` has been checked
                return False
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
            self.elsewhere.renew(path)
            self.outside.of("spoiled").pop(path, None)
        return is_renewed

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
            if is_open(path) and _may_hold(self.pids(), os.lstat(path).st_ino):
                noter.note("detached", path)  # that descriptor would miss the change
            self.journal.keep_name(path)
            os.replace(shutil.copy2(path, f"{self.job_folder}.copy"), path)
            for name in self.shipped.twins.get(self.journal.relative(path), ()):
                if self.shipped.is_borrowed(twin := f"{self.job_folder}/{os.fsdecode(name)}"):
                    self.journal.keep_name(twin)
                    os.unlink(twin)
                    noter.links.add(path, twin, is_a_link=True)
                    os.link(path, twin)


def _opens_a_file(event: FileEvent) -> bool:
    return (isinstance(event, Open) or (isinstance(event, Read) and event.opened)) and os.path.isfile(event.path)


def _may_hold(pids: list[int], inode: int, is_opened: bool = True) -> bool:
    """Devices are not compared, since a map may show another than `stat` does. O_PATH holds a file unopened."""
    held = set[int]()
    for pid in pids:
        with suppress(FileNotFoundError, ProcessLookupError):
            held.update(area.inode[1] for area in (procfs.areas(pid) if is_opened else ()))
            for link in os.scandir(f"/proc/{pid}/fd"):
                with suppress(FileNotFoundError):
                    held.add((status := link.stat()).st_ino)
                    is_channel = is_opened and stat.S_ISSOCK(status.st_mode)  # an unread message may hold any file
                    if is_channel and re.search(r"scm_fds: [1-9]", procfs.read(f"/proc/{pid}/fdinfo/{link.name}")):
                        return True
    return inode in held or (is_opened and not pids)  # a rank that is being restored has none yet


def _renamed_names(old: str, new: str) -> list[str]:
    """Each old name is followed by its new one."""
    return [top + below for below in sorted({"", *names_below(old), *names_below(new)}) for top in (old, new)]


def _changed_names(event: Change) -> list[bytes]:
    """The names outside the job's directory that a call may change."""
    names = []
    match event:
        case Create(path, _, link_to) if not os.path.lexists(path):
            # The old name of a hard link is recorded too, so that a change through the new one is noticed.
            names = [link_to, path] if link_to and not link_to.startswith("/proc/") else [path]
        case Remove(path) | SetAttributes(path) if os.path.lexists(path):
            names = [path]
        case Rename(old, new):
            names = _renamed_names(old, new)
        case Write(path, _, start, end, unlinked=False) if start < end:
            names = [path]
    return list(map(os.fsencode, names))
