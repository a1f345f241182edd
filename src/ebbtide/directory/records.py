"""The undo journal of files outside a job's directory. Each interval has a folder for each path:

    was             the state before the first change
    access          the owner and extended attributes, if the name has gone or they may have changed
    piece.<n>       old bytes, as in a tree's journal; all of them, if the name is removed or the file is mapped
    checksums       of all the old pieces, unless the file is large; its time hides a stranger's write during a call
    by.<worker>     that worker's `Note`; see `evidence.py`
    made.<worker>   the checksums of the whole pages that its calls were about to write; see `pages.py`
    shares.<worker> and of the parts of pages
    late.<worker>   a line for each of its appends that another may have overtaken
    renamed         the file has gone to another name, or come from those whose records are listed here
    from.<t>.<i>    a name from which the inode <i> has come, at the time <t>
    mapped          a rank could store into it with no call
    foreign         it must be left alone: something else has changed it, or it cannot be read
    linked          it has several names, so no copy can stand for it
    settled         it could not be undone, and a later attempt has changed the file since

Beside them, `<digest of a path>.time` has the time of a link that has gone, or of a folder in which a name has changed.
Only a file's owner can set its time back, so an undo may leave another state than the old one. Beside the attempts,
`same.<digest of that state>` then has the old one's digest.

A file is undone only on proof that this destroys nothing but the job's own bytes.
"""

import os
import stat
from collections.abc import Callable, Iterator
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import BinaryIO, Literal

import msgspec
import xxhash
from msgspec import Struct, structs

from ebbtide.directory.evidence import (
    Call,
    Note,
    accounts_for,
    digest,
    find_appends,
    is_below_a_link,
    read_between,
    state_of,
)
from ebbtide.directory.journal import decode_entry, pieces_between, publish, read_piece
from ebbtide.directory.pages import PAGE_BYTES, Logs, Writes, logs_of
from ebbtide.directory.putting_back import access_of, make_file, put_beside, set_access, sync_with_folders, writable
from ebbtide.directory.saving import checksum_in, checksum_of
from ebbtide.snapshot.file_events import END
from ebbtide.store.removed_files import Access
from ebbtide.store.trees import PIECE_BYTES, Entry

Mark = Literal["renamed", "mapped", "foreign", "linked", "settled"]
_UNDO = "undo"  # in place of a worker: whoever undoes the record, so that the next attempt can finish that


class KeptTime(Struct, frozen=True, array_like=True):
    path: bytes
    modified_ns: int
    is_the_jobs: bool  # a folder that the job has neither made nor removed keeps its new time, which others may rely on


class Record:
    """What one interval has of one path."""

    def __init__(self, interval: Path, path: bytes) -> None:
        self.path, self.folder = path, interval / xxhash.xxh3_128_hexdigest(path)

    @property
    def undone(self) -> Path:
        """A mark that outlasts the record."""
        return self.folder.with_suffix(".undone")

    def was(self) -> Entry:
        return decode_entry((self.folder / "was").read_bytes())

    def has(self, mark: Mark) -> bool:
        return (self.folder / mark).exists()

    def mark(self, mark: Mark) -> None:
        (self.folder / mark).touch()

    def notes(self) -> dict[str, Note]:
        """By worker."""
        return {note.suffix[1:]: Note.decode(note.read_bytes()) for note in self.folder.glob("by.*")}

    def write_note(self, worker: str, note: Note) -> None:
        with open(os.open(f"{self.folder}/by.{worker}", os.O_WRONLY | os.O_CREAT, 0o600), "wb") as file:
            file.write(note.encode())

    def log_write(self, worker: str, logs: Logs) -> None:
        for kind, log in zip(Logs._fields, logs, strict=True):
            self._append(f"{kind}.{worker}", log)

    def log_late(self, worker: str, call: Call, size: int) -> None:
        self._append(f"late.{worker}", msgspec.json.encode((call, size)) + b"\n")

    def log_source(self, source: "Record") -> None:
        self._append("renamed", f"{source.folder.name}\n".encode())

    def _append(self, name: str, data: bytes) -> None:
        if data:
            with open(f"{self.folder}/{name}", "ab") as file:
                file.write(data)

    def keep_pieces(self, start: int, end: int) -> None:
        for number in pieces_between(start, end):
            if not (piece := self.folder / f"piece.{number}").exists():
                try:
                    data = read_piece(os.fsdecode(self.path), number)
                except FileNotFoundError:  # if another rank has just removed the file, it has kept every piece
                    return
                except PermissionError:
                    return self.mark("foreign")
                publish(piece, data, durably=True)

    def keep_checksums(self, size: int) -> None:
        with suppress(FileNotFoundError, NotADirectoryError, PermissionError), open(self.path, "rb") as file:
            publish(self.folder / "checksums", b"".join(map(checksum_of, read_between(file, 0, size))), durably=True)

    def _has_its_other_pieces(self, file: BinaryIO, was: Entry) -> bool:
        was, kept = structs.replace(was, checksums=_contents(self.folder / "checksums")), self._pieces()
        pieces = enumerate(read_between(file, 0, was.size) if was.checksums else ())
        return all(number in kept or checksum_of(piece) == checksum_in(was, number) for number, piece in pieces)

    def keep_time(self, is_the_jobs: bool) -> None:
        with suppress(FileNotFoundError, NotADirectoryError):
            kept = KeptTime(self.path, os.lstat(self.path).st_mtime_ns, is_the_jobs)
            publish(self.folder.with_suffix(".time"), msgspec.msgpack.encode(kept))

    def keep_access(self, present_name: bytes = b"") -> None:
        if not (self.folder / "access").exists():
            with suppress(FileNotFoundError, NotADirectoryError):
                access = access_of(present_name or self.path)
                publish(self.folder / "access", msgspec.msgpack.encode(access), durably=True)

    def explains_the_file(self, inode: int | None = None) -> bool:
        """Whether the job may have put the file in its present state. Other workers may be writing it meanwhile.

        With `inode`, this machine may have another file of that name than theirs, which has that number.
        """
        state, notes = state_of(self.path), self.notes().values()
        calls = [call for note in notes for call in note.calls]
        if any(note.left == digest(state) for note in notes) or any(call.may_leave(state) for call in calls):
            return True
        is_theirs = inode in (None, state.inode) or any(
            note.state and note.state.inode == state.inode for note in notes
        )
        return (is_theirs and (bool(calls) or self.has("mapped"))) or state != state_of(self.path)

    def equivalents(self, state: Entry) -> set[bytes]:
        """The digests of this state, and of those that it stands for."""
        found, one = set(), digest(state)
        with suppress(FileNotFoundError):
            while one not in found:
                found.add(one)
                one = self._same(one).read_bytes()
        return found

    def _same(self, state: bytes) -> Path:
        return self.folder.parents[3] / f"same.{state.hex()}"

    def is_as_it_was(self) -> bool:
        if digest(state_of(self.path)) != digest(was := self.was()):
            return False
        with suppress(OSError):
            return not any(self._changed_pieces(was))  # a store into a map need not change the file's time
        return False

    def may_undo(self) -> bool:
        """Whether this machine finds the file as the job has provably left it, or as it was."""
        was, state, notes = self.was(), state_of(self.path), self.notes()
        if self.has("foreign"):
            return False
        calls = [call for note in notes.values() for call in note.calls]
        is_noted = not self.equivalents(state).isdisjoint([digest(was), *(note.left for note in notes.values())])
        is_noted |= any(call.may_leave(state) for call in calls)
        seen = [note.state for note in notes.values() if note.state and _identity(note.state) == _identity(state)]
        has_its_mode = any(one.mode == state.mode or any(call.sets_attributes for call in calls) for one in seen)
        if not (is_noted or (has_its_mode and (calls or self.has("mapped")))) or not self._has_pieces(state.size, was):
            return False
        if not stat.S_ISREG(state.mode):
            return True
        try:
            with open(self.path, "rb") as file:
                return self._has_only_the_jobs_bytes(file, was, state, notes, is_noted)
        except OSError:
            return is_noted and not self.has("mapped")

    def _has_only_the_jobs_bytes(
        self, file: BinaryIO, was: Entry, state: Entry, by_worker: dict[str, Note], is_noted: bool
    ) -> bool:
        notes = by_worker.values()
        calls = [call for note in notes for call in note.calls]
        if not self._has_its_other_pieces(file, was):
            return False
        if self.has("mapped"):
            return self._has_known_pages(file, was, state.size, calls)
        is_alone = len(by_worker.keys() - {_UNDO}) == 1 and not any(note.has_overlapped for note in notes)
        if is_alone and any(note.was_overtaken for note in notes):
            return False
        if is_noted and any(note.is_vague for note in notes):
            return True
        # A stranger's line may be just like the job's, so the appends must also add up.
        end = END if self.has("renamed") else min((note.appended_from for note in notes), default=END)
        rewriters = [note for note in notes if not note.only_appends]
        has_only_a_heading = len(rewriters) == 1 and rewriters[0].rewritten_to <= end
        is_log = not rewriters or (has_only_a_heading and not any(call.overwrites or call.leaves for call in calls))
        is_half_undone = _UNDO in by_worker and state.size == was.size
        if end != END and is_log and not (is_half_undone or accounts_for(notes, file, state.size - was.size)):
            return False
        return self._has_known_pages(file, was, state.size, calls)

    def _has_known_pages(self, file: BinaryIO, was: Entry, size: int, calls: list[Call]) -> bool:
        """Whether each byte that an undo would replace is an old one, or one that the job has written."""
        folders, writes, late = self._with_sources(), Writes(), [(call, END) for call in calls if call.appends]
        for folder in folders:
            for worker in (note.suffix[1:] for note in folder.glob("by.*")):
                writes.add(Logs(*(_contents(folder / f"{kind}.{worker}") for kind in Logs._fields)))
                lines = _contents(folder / f"late.{worker}").split(b"\n")[:-1]
                late += [msgspec.json.decode(line, type=tuple[Call, int]) for line in lines]
        ends = writes.ends(min((call.start for call, _ in late), default=size), size)
        for start, end in find_appends(late, file, ends):
            writes.add(logs_of(start, read_between(file, start, end))[0])
        for number in {*(kept := self._pieces()), *pieces_between(was.size, size)}:
            data = os.pread(file.fileno(), PIECE_BYTES, start := number * PIECE_BYTES)
            olds = [] if number in kept else [data[: max(was.size - start, 0)]]
            for folder in folders:
                with suppress(FileNotFoundError):
                    piece = (folder / f"piece.{number}").read_bytes()
                    olds.append(piece[: decode_entry((folder / "was").read_bytes()).size - start])
            for page in (slice(at, at + PAGE_BYTES) for at in range(0, len(data), PAGE_BYTES)):
                if not writes.explain(start + page.start, data[page], [old[page] for old in olds]):
                    return False
        return True

    def _with_sources(self) -> set[Path]:
        """This record's folder, and those of all the names from which its file may have come."""
        found, new = set[Path](), {self.folder}
        while new:
            found |= new
            new = {one.with_name(name) for one in new for name in _contents(one / "renamed").decode().split()} - found
        return found

    def _pieces(self) -> dict[int, Path]:
        return dict(sorted((int(piece.suffix[1:]), piece) for piece in self.folder.glob("piece.*")))

    def _has_pieces(self, start: int, was: Entry) -> bool:
        return all((self.folder / f"piece.{number}").exists() for number in pieces_between(start, was.size))

    def _changed_pieces(self, was: Entry) -> Iterator[tuple[int, bytes]]:
        """The offset and old bytes of each."""
        for number, piece in self._pieces().items():
            old = piece.read_bytes()[: was.size - number * PIECE_BYTES]
            if not read_piece(os.fsdecode(self.path), number).startswith(old):
                yield number * PIECE_BYTES, old

    def _access(self) -> Access | None:
        with suppress(FileNotFoundError):
            return msgspec.msgpack.decode((self.folder / "access").read_bytes(), type=Access)
        return None

    def before_undoing(self, *calls: Call, is_vague: bool = False) -> None:
        """The file is proved to be the job's, and the undo is about to change it so."""
        note = self.notes().get(_UNDO, Note())
        note.calls, note.is_vague = list(calls), note.is_vague or is_vague
        note.see(state_of(self.path))
        self.write_note(_UNDO, note)

    def undo(self, twin: bytes | None) -> bool:
        """False if there is nothing to undo here. The record then stays, since it may be of another machine's file."""
        was, state = self.was(), state_of(self.path)
        if was == state and not self._pieces() and not (was.mode and self._access()):
            return False
        if is_below_a_link(self.path):
            raise NotADirectoryError(self.path)
        self.before_undoing(Call(leaves=Entry(self.path)), Call(makes=stat.S_IFMT(was.mode), sets_attributes=True))
        if _identity(was) != _identity(state) and self._has_pieces(0, was):
            self._replace(was, state, twin)
        elif stat.S_ISREG(was.mode):
            self._mend(was, state)
        if was.mode:
            set_access(self.path, was.mode, self._access())
        sync_with_folders([self.path])
        return True

    def _replace(self, was: Entry, state: Entry, twin: bytes | None) -> None:
        os.makedirs(folder := os.path.dirname(self.path), exist_ok=True)
        with writable(folder):
            if state.mode:
                os.rmdir(self.path) if stat.S_ISDIR(state.mode) else os.unlink(self.path)
            if self.has("linked"):
                os.link(twin or b"", self.path)
            elif stat.S_ISREG(was.mode):
                make_file(self.path, was, self._access(), map(Path.read_bytes, self._pieces().values()))
            elif stat.S_ISDIR(was.mode):
                os.mkdir(self.path, 0o700)
            elif stat.S_ISLNK(was.mode):
                os.symlink(was.target, self.path)
            elif stat.S_ISFIFO(was.mode):
                os.mkfifo(self.path, 0o600)

    def _mend(self, was: Entry, state: Entry) -> None:
        if state.size != was.size or any(self._changed_pieces(was)):
            with ExitStack() as stack:
                with writable(self.path):
                    file = stack.enter_context(open(os.open(self.path, os.O_WRONLY), "wb"))
                file.truncate(was.size)
                for offset, old in self._changed_pieces(was):
                    file.seek(offset)
                    file.write(old)
        if state_of(self.path).modified_ns != was.modified_ns:
            try:
                os.utime(self.path, ns=(was.modified_ns, was.modified_ns))
            except PermissionError:
                if digest(was) not in (chain := self.equivalents(state_of(self.path))):
                    publish(next(same for same in map(self._same, chain) if not same.exists()), digest(was))

    def offer(self, job: str, on_made: Callable[[bytes], None]) -> bytes | None:
        """Puts the old file beside the present one, if the record has all of it. Returns the copy's path."""
        if not ((was := self.was()).size and self._has_pieces(0, was)) or self.has("linked"):
            return None
        access = self._access() or access_of(self.path)
        return put_beside(job, was, access, self.old_pieces(), on_made)

    def old_pieces(self) -> Iterator[bytes]:
        size = self.was().size
        return (piece.read_bytes()[: size - number * PIECE_BYTES] for number, piece in self._pieces().items())


def _contents(log: Path) -> bytes:
    with suppress(FileNotFoundError):
        return log.read_bytes()
    return b""


def _identity(state: Entry) -> tuple[int, bytes, int]:
    return stat.S_IFMT(state.mode), state.target, state.inode
