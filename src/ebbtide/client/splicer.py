"""Joins a job's saved and unsaved output by their offsets, so that no byte repeats or goes missing without a remark."""

from collections import Counter, defaultdict, deque
from collections.abc import Callable, Iterable, Iterator, Mapping

from msgspec import structs

from ebbtide.job.printed import Printout, in_order
from ebbtide.protocol.api import LogLine

GAP_S = 30.0  # live output waits behind a gap for a checkpoint to fill that. After this long, the reader is told
HELD_BYTES = 8 << 20  # if more than this waits, it is left for that checkpoint to bring too
LINE_BYTES = 1 << 20  # a longer line is passed on in parts
UNSAVED_FOLLOWS = "the rest of the output was not saved, so the job's files are from before it"
_RECORD_BYTES = 256  # what a held record counts for, beside its data
_ROLLBACK = "rollback: what the job printed after its last checkpoint is printed again"

_Stream = tuple[int, int]  # a rank, and its standard output or error
Positions = Mapping[_Stream, tuple[int, int]]  # of the last entry that a reader has had: its attempt, and its end


def remark(text: str, at: float) -> LogLine:
    return LogLine(at, None, f"{text}\n")


class Splicer:
    """Yields whole lines, so that those of different ranks never run into each other. It has no I/O and no clock."""

    def __init__(self, never_repeats: bool = False, after: Positions | None = None) -> None:
        self._had = dict(after or {})  # of the streams in which no later attempt has printed yet
        self.losses: list[str] = []  # the gaps in saved output
        self._never_repeats = never_repeats
        self._saved_by: defaultdict[_Stream, int] = defaultdict(int)  # the attempt
        self._went_back_in = 0  # the last attempt that began before what had been saved
        self._repeats_in = 0  # the last attempt whose rollback has been marked
        self._lines = Counter[_Stream]()  # that are saved
        self._lines_to_skip = Counter[_Stream]()  # which were passed on before the job gave up their checkpoint
        self._before: dict[int, Splicer] = {}  # by an attempt that went back: the saved output from which it began
        self.last_at = 0.0  # of the last output that it passed on
        self.is_over = True  # otherwise a later checkpoint fills the gaps in unsaved output
        self.can_save = True  # otherwise a gap is waited for only for `GAP_S`
        self._attempt = 0  # of the last output
        self._shown: defaultdict[_Stream, int] = defaultdict(int)  # offsets
        self._saved: defaultdict[_Stream, int] = defaultdict(int)
        self._copied: dict[_Stream, int] = {}  # the streams in which the job's fast copy goes beyond what is saved
        self._unfinished: dict[_Stream, Printout] = {}  # each stream's bytes since its last newline
        self._held: list[Printout] = []  # unsaved output of the newest attempt
        self._newest_attempt = 0
        self._gaps: dict[tuple[_Stream, int], float] = {}  # by where each begins: since when it has held output back
        self._has_told_of_wait = self._has_marked_unsaved = False

    def saved(self, printout: Printout, history: Callable[[], Iterable[object]] = tuple) -> Iterator[LogLine]:
        """Takes the next saved record. Call `forget_copy` first, since the copy may be of another history.

        `history` reads all the records of the same checkpoint again, from the job's start.
        """
        stream = _stream(printout)
        if printout.attempt > self._saved_by[stream]:
            self._saved_by[stream] = printout.attempt
            if printout.offset < self._saved[stream]:
                yield from self._go_back(printout, history)
        elif printout.attempt < self._saved_by[stream] or printout.end <= self._saved[stream]:
            return  # it was read before
        if (missing := printout.offset - max(self._saved[stream], self._shown[stream])) > 0:
            self.losses.append(f"{missing} bytes of rank {printout.rank}'s output")
        yield from self._show(printout)
        self._saved[stream] = printout.end
        self._lines[stream] += printout.data.count(b"\n")

    def copied(self, printout: Printout) -> Iterator[LogLine]:
        """Takes the next record from the job's fast copy, after those that are saved. A rollback keeps it."""
        yield from self._mark_unsaved(printout)
        yield from self._show(printout)
        self._copied[_stream(printout)] = printout.end

    def forget_copy(self) -> None:
        self._copied.clear()

    def saved_by(self, attempt: int) -> None:
        """All that earlier attempts left unsaved has been rolled back."""
        self._newest_attempt = max(self._newest_attempt, attempt)
        self.hold([])

    def hold(self, unsaved: list[Printout]) -> None:
        """Takes output that may not be saved, in any order."""
        self._newest_attempt = max([self._newest_attempt, *(one.attempt for one in unsaved)])
        current = (one for one in self._held + unsaved if one.attempt == self._newest_attempt)
        self._held = [one for one in current if one.end > self._saved[_stream(one)]]

    def release(self, now: float, everything: bool, knows_checkpoints: bool = True) -> Iterator[LogLine]:
        """Passes on held output, but for what lies behind a gap that can yet be filled. Read the checkpoints first."""
        held, self._held, gaps, self._gaps = _by_offset_within_streams(self._held), [], self._gaps, {}
        is_overdue = now - min(gaps.values(), default=now) >= GAP_S
        everything |= is_overdue and not self.can_save
        # Only the checkpoints can tell where a new attempt began.
        is_in_doubt = 0 < self._attempt < self._newest_attempt and not (knows_checkpoints or everything)
        for printout in held:
            if not is_in_doubt:
                yield from self._follow_attempt(printout)
            gap = _stream(printout), self._shown[_stream(printout)]
            if is_in_doubt or (printout.offset > gap[1] and not everything):
                self._gaps[gap] = gaps.get(gap, now)
                self._held.append(printout)
            else:
                yield from self._mark_unsaved(printout)
                yield from self._show(printout, "" if self.is_over else ", until the next save")
        if sum(len(one.data) + _RECORD_BYTES for one in self._held) > HELD_BYTES:
            self._held = list({_stream(one): one for one in self._held}.values())
        waits_long = now - min(self._gaps.values(), default=now) >= GAP_S
        if waits_long and not self._has_told_of_wait:
            yield remark("some output waits for a checkpoint; `logs` without --follow shows the newest", self.last_at)
        self._has_told_of_wait = waits_long

    def unfinished_lines(self) -> Iterator[LogLine]:
        yield from map(LogLine.of, in_order(self._unfinished.values()))
        self._unfinished.clear()

    def _mark_unsaved(self, printout: Printout) -> Iterator[LogLine]:
        """A reader of saved output gets the rest once the job has ended, and is told where that begins."""
        if self._never_repeats and not self._has_marked_unsaved and printout.end > self._shown[_stream(printout)]:
            self._has_marked_unsaved = True
            yield from self.unfinished_lines()
            yield remark(UNSAVED_FOLLOWS, self.last_at)

    def _go_back(self, printout: Printout, history: Callable[[], Iterable[object]]) -> Iterator[LogLine]:
        """The job has given up saved work. Its lines may now have other lengths, so they are counted, not its bytes."""
        stream = _stream(printout)
        if self._went_back_in < printout.attempt:
            self._went_back_in = printout.attempt
            outcome = "as many lines as it had printed since are left out" if self._never_repeats else "prints again"
            yield remark(f"the job has gone back beyond its last checkpoint, and {outcome}", printout.at)
        self._unfinished.pop(stream, None)
        self._saved[stream] = self._shown[stream] = printout.offset
        if self._never_repeats:
            if not (kept := self._before.get(printout.attempt)):
                kept = self._before[printout.attempt] = Splicer()
                earlier = (one for one in history() if isinstance(one, Printout) and one.attempt < printout.attempt)
                deque((line for one in earlier for line in kept.saved(one)), maxlen=0)
            self._lines_to_skip[stream] += self._lines[stream] - kept._lines[stream]
            self._unfinished |= {stream: kept._unfinished[stream]} if stream in kept._unfinished else {}
            self._lines[stream] = kept._lines[stream]

    def _follow_attempt(self, printout: Printout) -> Iterator[LogLine]:
        if printout.attempt > self._attempt:
            kept = self._saved | self._copied
            if any(offset > kept[stream] for stream, offset in self._shown.items()):
                yield from self.unfinished_lines()
                self._repeats_in = printout.attempt
                yield remark(_ROLLBACK, printout.at)
            self._attempt, self._shown = printout.attempt, kept

    def _pass_over_what_was_had(self, printout: Printout) -> Iterator[LogLine]:
        """The reader may have had output that was never saved. A later attempt prints that again, perhaps otherwise."""
        attempt, end = self._had.get(stream := _stream(printout), (0, 0))
        if printout.attempt <= attempt:
            self._shown[stream] = max(self._shown[stream], min(end, printout.end))
        elif self._had.pop(stream, None) and printout.offset < end and self._repeats_in < printout.attempt:
            self._repeats_in = printout.attempt
            yield remark(_ROLLBACK, printout.at)

    def _show(self, printout: Printout, until: str = "") -> Iterator[LogLine]:
        yield from self._follow_attempt(printout)
        yield from self._pass_over_what_was_had(printout)
        stream = _stream(printout)
        if printout.end <= (shown := self._shown[stream]):
            return
        self._shown[stream], self.last_at = printout.end, printout.at
        begun, new = self._unfinished.pop(stream, None), printout.between(shown, printout.end)
        if missing := new.offset - shown:
            if begun:
                yield LogLine.of(begun)
            yield remark(f"{missing} bytes of rank {new.rank}'s output are missing here{until}", new.at)
        elif begun:
            new = structs.replace(new, offset=begun.offset, data=begun.data + new.data)
        whole = new.offset + new.data.rfind(b"\n") + 1
        if 0 < new.end - whole < LINE_BYTES:
            self._unfinished[stream], new = new.between(whole, new.end), new.between(new.offset, whole)
        if to_skip := self._lines_to_skip[stream]:
            *skipped, rest = new.data.split(b"\n", to_skip)
            self._lines_to_skip[stream] -= len(skipped)
            new = new.between(new.end - (0 if self._lines_to_skip[stream] else len(rest)), new.end)
        if new.data:
            yield LogLine.of(new)


def _stream(printout: Printout) -> _Stream:
    return printout.rank, printout.stream


def _by_offset_within_streams(printouts: list[Printout]) -> list[Printout]:
    """In the order of time, but for each stream's own records. Live ones are joined, so their times are rough."""
    streams: defaultdict[_Stream, deque[Printout]] = defaultdict(deque)
    for printout in sorted(printouts, key=lambda one: one.offset):
        streams[_stream(printout)].append(printout)
    return [streams[_stream(printout)].popleft() for printout in in_order(printouts)]
