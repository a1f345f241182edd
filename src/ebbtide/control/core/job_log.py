"""A job's log, and with it the job's decisions, time series and resizes. Each of the four is bounded in size."""

import heapq
import zlib
from collections import deque
from collections.abc import Reversible
from itertools import accumulate, islice, takewhile

from msgspec import msgpack, structs

from ebbtide.control.core.outbox import Outbox
from ebbtide.control.core.records import (
    Loaded,
    LogRecord,
    NotesRecord,
    NumberedLine,
    Record,
    ResizesRecord,
    SeriesRecord,
)
from ebbtide.protocol.api import Decision, LogLine, Resize, Sample
from ebbtide.protocol.control import LogChunk

LOG_CHARS = 256 << 10
TAIL_CHARS = 8 << 10  # the whole log is recorded again only once this much has been added
DECISIONS = 50
RESIZES_A_PAGE = 64
RESIZE_PAGES = 64
_FORMER_MACHINES = 256  # output is still accepted from this many machines that the job has left
_LINE_OVERHEAD = 64
_TRIMMED_CHARS = LOG_CHARS * 7 // 8
_REMARK_CHARS = LOG_CHARS // 4
_STREAM_ENDS = 1024
_CUT = f"lines are missing here, since only the last {LOG_CHARS >> 10} KiB of this log are kept\n"
_LOST = "lines are missing here, since the record store had no room for them\n"
_MESSAGE_CHARS = 500
_SAVE_EVERY_S = 60.0


class LogSnapshot(Record):
    """A copy of a `JobLog`, as the API reads it and as the archive stores it."""

    lines: list[NumberedLine]
    decisions: list[Decision]
    samples: list[Sample]
    resizes: list[Resize]


def lines_after(lines: Reversible[NumberedLine], after: int) -> list[NumberedLine]:
    return list(takewhile(lambda line: line[0] > after, reversed(lines)))[::-1]


class JobLog:
    """What `ebbtide logs` and `ebbtide explain` show about one job.

    It is held in memory, and written to the record store about once a minute, at every `event`, when a task
    ends, and before any of it is shown. Of ranks' output it has only the newest: the checkpoint store has it all.
    """

    def __init__(self, job: str, outbox: Outbox, loaded: Loaded | None = None) -> None:
        loaded = loaded or Loaded({})
        self._job = job
        self._outbox = outbox
        self._notes = loaded.one(f"notes/{job}", NotesRecord)
        self._series = loaded.one(f"series/{job}", SeriesRecord)
        self._pages = {int(number): page for number, page in loaded.folder(f"resizes/{job}", ResizesRecord).items()}
        self._phase_s = zlib.crc32(job.encode()) / 2**32 * _SAVE_EVERY_S
        self._period: float | None = None
        self._work_s: list[float] = []
        packed = loaded.one(f"logs/{job}", LogRecord).lines
        self.lines = deque(msgpack.decode(zlib.decompress(packed), type=list[NumberedLine]) if packed else ())
        self._whole_to = self._newest  # the newest line in the record of the whole log
        self.lines += lines_after(self._notes.tail, self._whole_to)
        self._saved_to = self._newest
        self._cut_at = self._newest if self.has_gap else -1
        self.stored_to = -1  # the newest line that this leader has put in the checkpoint store: see `shell.long_logs`
        self._chars = sum(_weight(line) for _, line in self.lines)
        self._last_line = outbox.leader << 32  # so that line numbers from earlier leaders are always lower

    @property
    def sampled_at(self) -> float:
        return max((sample.at for sample in self._series.series.samples[-1:]), default=0.0)

    def listen_to(self, machines: list[str]) -> None:
        """Accepts output from these machines, and from recent ones, since a task's last lines come after it ends."""
        sources = self._notes.sources
        kept = islice(dict.fromkeys([*machines, *sources]), len(machines) + _FORMER_MACHINES)
        self._notes.sources = {machine: sources.get(machine, ("", 0)) for machine in kept}

    def printed(self, now: float, machine: str, incarnation: str, chunk: LogChunk) -> None:
        """Appends output from an agent, unless the chunk is a repeat or the job never ran on that machine."""
        last = self._notes.sources.get(machine)
        if last and (incarnation != last[0] or chunk.number > last[1]):
            self._notes.sources[machine] = incarnation, chunk.number
            for printout in chunk.printouts:
                self._add(LogLine.of(printout))
            if chunk.text:
                self.append(now, chunk.task, chunk.text)
            if chunk.is_last:
                self.save_lines()

    def append(self, now: float, task: int | None, text: str) -> None:
        self._add(LogLine(now, task, text[-LOG_CHARS // 2 :]))
        self._save_now_and_then(now)

    def tick(self, now: float) -> None:
        """Call it every few seconds while the job runs. Agents keep what they have sent for only a little longer."""
        if self.has_unsaved_lines:
            self._save_now_and_then(now)

    def decision(self, now: float, kind: str, message: str) -> None:
        """Notes a decision for `explain`. If one of the last two is of the same kind, it is counted there instead.

        So neither a repeated decision nor two that alternate can flood the list.
        """
        decisions, message = self._notes.decisions, message[:_MESSAGE_CHARS]
        for index in range(max(0, len(decisions) - 2), len(decisions)):
            # An operator's requests are all shown, since each explains what follows it.
            if decisions[index].kind == kind and (kind != "request" or decisions[index].message == message):
                earlier = decisions.pop(index)
                decisions.append(Decision(kind, message, earlier.first_at, now, earlier.count + 1))
                return
        decisions.append(Decision(kind, message, now, now))
        del decisions[:-DECISIONS]

    def event(self, now: float, kind: str, message: str) -> None:
        """Notes a decision that is important enough to be a line of the log too, and to be recorded at once."""
        self.decision(now, kind, message)
        self.append(now, None, f"{message}\n")
        self._save_notes()

    def event_once(self, now: float, kind: str, message: str) -> None:
        if not any(decision.message == message[:_MESSAGE_CHARS] for decision in self._notes.decisions):
            self.event(now, kind, message)

    def drop_older_output(self, now: float) -> None:
        """For a job that starts again. Up to 0.5.0 its lines were logged as its tasks', so no repeat replaces them."""
        kept = deque((number, line) for number, line in self.lines if line.seat is None or line.rank is not None)
        if len(kept) < len(self.lines):
            self.lines, self._chars = kept, sum(_weight(line) for _, line in kept)
            self.append(
                now, None, "the job's earlier lines are left out, since it starts again and prints them again\n"
            )
            self._save_whole_log()
            self._save_notes()

    def sample_due(self, now: float, speed: float, work_s: float) -> bool:
        self._work_s.append(work_s)
        return not self._last_sample_has_workers or self._series.series.due(now, speed)

    def sample(self, sample: Sample) -> None:
        """Adds to the time series. Of several samples in a row with no workers, only the first is kept."""
        if not (sample.workers or self._last_sample_has_workers):
            return
        if sample.workers and self._work_s:
            sample = structs.replace(sample, work_s=sum(self._work_s) / len(self._work_s))
            self._work_s.clear()
        self._series.series.add(sample)
        self._save_now_and_then(sample.at)

    def resized(self, count: int, resize: Resize) -> None:
        """Records a resize. `count` is the number of resizes before it."""
        number = count // RESIZES_A_PAGE
        page = self._pages.setdefault(number, ResizesRecord())
        page.resizes[count % RESIZES_A_PAGE :] = [resize]  # in the place of any whose change was undone
        self._outbox.write(self._job, self._page_key(number), page)
        if self._pages.pop(number - RESIZE_PAGES, None):
            self._outbox.write(self._job, self._page_key(number - RESIZE_PAGES), None)

    def snapshot(self) -> LogSnapshot:
        resizes = [resize for number in sorted(self._pages) for resize in self._pages[number].resizes]
        return LogSnapshot(list(self.lines), list(self._notes.decisions), list(self._series.series.samples), resizes)

    def save(self) -> None:
        self._save_notes()
        self._outbox.write(self._job, f"series/{self._job}", self._series)

    @property
    def has_unsaved_lines(self) -> bool:
        return self._newest > self._saved_to

    def save_lines(self) -> None:
        if self.has_unsaved_lines:
            self._save_notes()

    @property
    def has_gap(self) -> bool:
        return any(line.text == _LOST for _, line in self.lines)

    @property
    def awaits_store(self) -> bool:
        """Whether it has lines for which the record store had no room, and that no other store has yet."""
        return self._cut_at > self.stored_to

    def fill_gaps(self, stored: list[NumberedLine]) -> None:
        """A gap's mark has the number of its last line. Agents send any lines beyond the recorded ones again."""
        lines, pairs = dict(self.lines), zip([(-1, None), *self.lines], self.lines, strict=False)
        for first, last in [(before + 1, number) for (before, _), (number, line) in pairs if line.text == _LOST]:
            lines.update(one for one in stored if first <= one[0] <= last and one[1].text != _LOST)
            self._saved_to = self._whole_to = min(self._whole_to, first - 1)
        self.lines, self._chars = deque(sorted(lines.items())), sum(map(_weight, lines.values()))
        if self._chars > LOG_CHARS:
            self._trim()
        self.save_lines()

    def restore(self, snapshot: LogSnapshot, resizes: int) -> None:
        """Fills an empty log from the archive. The job has had `resizes` resizes in all."""
        self.lines = deque(snapshot.lines)
        self._chars = sum(_weight(line) for _, line in self.lines)
        self._last_line = max(self._last_line, self._newest)
        self._notes.decisions, self._series.series.samples = list(snapshot.decisions), list(snapshot.samples)
        for count, resize in enumerate(snapshot.resizes, resizes - len(snapshot.resizes)):
            self._pages.setdefault(count // RESIZES_A_PAGE, ResizesRecord()).resizes.append(resize)

    def save_all(self) -> None:
        """For a job that leaves the archive, which will no longer hold its log."""
        self._save_whole_log()
        self.save()
        for number, page in self._pages.items():
            self._outbox.write(self._job, self._page_key(number), page)

    def erase(self) -> None:
        for key in (
            *(f"{kind}/{self._job}" for kind in ("notes", "logs", "series")),
            *map(self._page_key, self._pages),
        ):
            self._outbox.write(self._job, key, None)

    @property
    def _newest(self) -> int:
        return self.lines[-1][0] if self.lines else -1

    @property
    def _last_sample_has_workers(self) -> bool:
        return any(sample.workers for sample in self._series.series.samples[-1:])

    def _add(self, line: LogLine) -> None:
        self._last_line += 1
        self.lines.append((self._last_line, line))
        self._chars += _weight(line)
        if self._chars > LOG_CHARS:
            self._trim()
        self._outbox.mark_changed(self._job)

    def _trim(self) -> None:
        """Drops the oldest lines, but spares remarks up to their share. It marks a loss that the store cannot fill.

        A stream's last line leaves an empty one, from whose offset a reader can tell what is not saved yet.
        """
        lasts = {(line.rank, line.stream): number for number, line in self.lines if line.rank is not None}
        ends = set(heapq.nlargest(_STREAM_ENDS, lasts.values()))
        remarks = sum(_weight(line) for _, line in self.lines if line.seat is None)
        spared: list[NumberedLine] = []
        while self._chars > _TRIMMED_CHARS:
            number, line = self.lines.popleft()
            if line.seat is None and remarks <= _REMARK_CHARS:
                spared.append((number, line))
                continue
            self._chars -= _weight(line)
            remarks -= _weight(line) * (line.seat is None)
            if line.rank is None:
                if spared and spared[-1][1].text == _CUT:
                    spared.pop()
                spared.append((number, LogLine(line.at, None, _CUT)))
            elif number in ends:
                spared.append((number, structs.replace(line, text="", raw=b"", offset=line.printout.end)))
                self._chars += _LINE_OVERHEAD
        self.lines.extendleft(reversed(spared))
        self._chars = sum(_weight(line) for _, line in self.lines)

    def _save_now_and_then(self, now: float) -> None:
        """Each job saves at its own offset in the minute, or after a takeover all would write their series at once."""
        before, self._period = self._period, (now + self._phase_s) // _SAVE_EVERY_S
        if before not in (None, self._period):
            self.save()

    def _save_notes(self) -> None:
        sizes = accumulate(_weight(line) for _, line in reversed(self.lines))
        count = sum(1 for _ in takewhile(lambda size: size <= TAIL_CHARS, sizes))
        self._notes.tail = list(islice(reversed(self.lines), count))[::-1]
        self._saved_to = self._newest
        if count < len(self.lines) and self.lines[-count - 1][0] > self._whole_to:
            if self._outbox.take_spare(self._chars):
                self._save_whole_log()
            else:
                self._saved_to, (number, line) = self._whole_to, self.lines[-count - 1]
                self._cut_at = self._newest
                self._notes.tail.insert(0, (number, LogLine(line.at, None, _LOST)))  # only a new leader sees this
        # The record is encoded later. Copy `sources`, or it would count chunks as received that its tail lacks.
        notes = structs.replace(self._notes, sources=dict(self._notes.sources))
        self._outbox.write(self._job, f"notes/{self._job}", notes)

    def _save_whole_log(self) -> None:
        packed = zlib.compress(msgpack.encode(list(self.lines)), 1)
        self._outbox.write(self._job, f"logs/{self._job}", LogRecord(packed))
        self._whole_to = self._newest

    def _page_key(self, number: int) -> str:
        return f"resizes/{self._job}/{number}"


def _weight(line: LogLine) -> int:
    return len(line.text) + len(line.raw) + _LINE_OVERHEAD
