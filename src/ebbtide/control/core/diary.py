"""What there is to tell about one job: its log, decisions, time series and resizes. Each is bounded."""

from collections import deque
from itertools import islice

from msgspec import structs

from ebbtide.control.core.outbox import Outbox
from ebbtide.control.core.records import Record, ResizesRecord, SeriesRecord
from ebbtide.protocol.api import Decision, LogLine, Resize, Sample

LOG_CHARS = 256 << 10
DECISIONS = 50
RESIZES_A_PAGE = 64
RESIZE_PAGES = 64
_LINE_OVERHEAD = 64
_MESSAGE_CHARS = 1000
_SAVE_EVERY_S = 60.0


class Archive(Record):
    """A diary as it is read, and as it lies in the checkpoint store once its job has ended."""

    lines: list[LogLine]
    next_line: int
    decisions: list[Decision]
    samples: list[Sample]
    resizes: list[Resize]

    def lines_after(self, after: int) -> list[LogLine]:
        return self.lines[max(0, len(self.lines) - max(0, self.next_line - after)) :]


class Diary:
    def __init__(
        self,
        job: str,
        outbox: Outbox,
        record: SeriesRecord | None = None,
        pages: dict[int, ResizesRecord] | None = None,
    ) -> None:
        self._job = job
        self._outbox = outbox
        self._record = record or SeriesRecord()
        self._pages = pages or {}
        self._saved_at = 0.0
        self._work_s: list[float] = []
        self._lines: deque[LogLine] = deque()
        self._chars = 0
        self.next_line = outbox.leader << 32  # so that a follower's place from an earlier leader lies behind

    def log(self, now: float, seat: int | None, text: str) -> None:
        line = LogLine(now, seat, text[-LOG_CHARS // 2 :])
        self._lines.append(line)
        self._chars += len(line.text) + _LINE_OVERHEAD
        self.next_line += 1
        while self._chars > LOG_CHARS:
            self._chars -= len(self._lines.popleft().text) + _LINE_OVERHEAD
        self._outbox.changed[self._job] = None

    def lines_after(self, after: int) -> list[LogLine]:
        return list(islice(reversed(self._lines), max(0, self.next_line - after)))[::-1]

    def decide(self, now: float, kind: str, message: str) -> None:
        """A repeat folds into its like among the last two, so that neither a run nor an alternation floods the list."""
        decisions, message = self._record.decisions, message[:_MESSAGE_CHARS]
        for index in range(max(0, len(decisions) - 2), len(decisions)):
            if decisions[index].kind == kind:
                like = decisions.pop(index)
                decisions.append(Decision(kind, message, like.first_at, now, like.count + 1))
                return
        decisions.append(Decision(kind, message, now, now))
        del decisions[:-DECISIONS]

    def remark(self, now: float, kind: str, message: str) -> None:
        """An event that matters enough to show in the job's log too."""
        self.decide(now, kind, message)
        self.log(now, None, f"{message}\n")

    def sample_due(self, now: float, speed: float, work_s: float) -> bool:
        self._work_s.append(work_s)
        return self._record.series.due(now, speed)

    def sample(self, sample: Sample) -> None:
        if self._work_s:
            sample = structs.replace(sample, work_s=sum(self._work_s) / len(self._work_s))
            self._work_s.clear()
        self._record.series.add(sample)
        if sample.at - self._saved_at >= _SAVE_EVERY_S:
            self._saved_at = sample.at
            self.save()

    def resized(self, count: int, resize: Resize) -> None:
        """`count` resizes came before it."""
        number = count // RESIZES_A_PAGE
        page = self._pages.setdefault(number, ResizesRecord())
        page.resizes.append(resize)
        self._outbox.write(self._job, self._page_key(number), page)
        if self._pages.pop(number - RESIZE_PAGES, None):
            self._outbox.write(self._job, self._page_key(number - RESIZE_PAGES), None)

    def archive(self) -> Archive:
        resizes = [resize for number in sorted(self._pages) for resize in self._pages[number].resizes]
        return Archive(
            list(self._lines), self.next_line, list(self._record.decisions), list(self._record.series.samples), resizes
        )

    def save(self) -> None:
        self._outbox.write(self._job, f"series/{self._job}", self._record)

    def erase(self) -> None:
        for key in (f"series/{self._job}", *map(self._page_key, self._pages)):
            self._outbox.write(self._job, key, None)

    def _page_key(self, number: int) -> str:
        return f"resizes/{self._job}/{number}"
