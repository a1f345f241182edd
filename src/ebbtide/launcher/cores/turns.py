"""One worker's side of the core scheduler: it takes a core to compute, lends it in its waits, and counts its use."""

import asyncio
import contextlib
import zlib
from collections.abc import Callable
from time import perf_counter

from ebbtide.launcher.cores.table import TURN_S, WHOLE, CoreTable

SLICES, SHORTEST_SLICE_S = 4, 0.01  # a worker yields to its own job's workers this often in a stretch of computing
ITERATION_S = 1e4  # what one iteration counts for in the table's `progress`
LONGEST_REVIEW_GAP_S = 1.0  # between a waiter's reviews of the table


class Turns:
    """One worker's turns on the machine's cores. A span is a period for which it is charged for a core.

    It never blocks. `wake` is called when a core may have been granted, or when another worker needs this one's.
    """

    def __init__(self, table: CoreTable, job: str, wake: Callable[[], None] = lambda: None) -> None:
        self._wake = wake
        self.whole = True  # it keeps its core through its waits
        self.queued_since = 0.0  # when it began to wait for a core, or 0
        self._table, self._loop = table, asyncio.get_running_loop()
        self.place = table.join(zlib.crc32(job.encode()))
        self._core: int | None = None
        self._review: asyncio.TimerHandle | None = None
        self._busy_since = 0.0  # when the present span began, or 0
        self._spans: list[tuple[float, float]] = []
        self._waited_s = 0.0
        self._turns, self._slice_s = 0, SHORTEST_SLICE_S
        self._loop.add_reader(table.socket.fileno(), self._on_wake_up)
        self.prioritise(None)

    @property
    def core(self) -> int | None:
        """The core that the worker held when it last looked."""
        return self._core

    @property
    def waited_s(self) -> float:
        """For a core, since the last `account`."""
        return self._waited_s + (self.queued_since and perf_counter() - self.queued_since)

    def prioritise(self, slack_s: float | None) -> None:
        """Takes the job's slack, or None if the job keeps whole cores."""
        table, place, now = self._table, self.place, perf_counter()
        was_whole, self.whole = self.whole, slack_s is None
        table.due_at[place], table.slack_s[place] = WHOLE if slack_s is None else now + slack_s, slack_s or 0.0
        if was_whole and not self.queued_since:  # a waiter's is the time of its grant, which another process writes
            table.charged_at[place] = now

    def take(self, now: float) -> bool:
        """Returns whether the worker may compute. If not, it has joined the queue, and given up any core it had."""
        if self._goes_on(now):
            return True
        table, place = self._table, self.place
        if not self.queued_since:
            self._end_span(now)
            self.queued_since = now
            with table.changing():
                table.release(place)
                table.waiting[place] = 1.0
        waiting = table.waiting[place]  # read first, since a grant clears it last
        self._core = table.core_of(place)
        if self._core is None:
            if not waiting:  # it was stopped, and has lost the core that it was given
                self._leave_queue()
                self._loop.call_soon(self._wake)
            elif not self._review:
                self._review_after(TURN_S)
            return False
        self._leave_queue()
        self._busy_since = table.charged_at[place]  # since the grant, no other job could have had the core
        table.turn_ends_at[place] = perf_counter() + TURN_S
        return True

    def _goes_on(self, now: float) -> bool:
        """Whether the worker holds a core, and may go on using it."""
        if self._core is None:
            return False
        table, place = self._table, self.place
        if not self.whole:
            table.turn_ends_at[place] = now + TURN_S
            table.charge(place, now)
            if (best := int(table.best_waiter[0])) and (
                table.outranks(best, place) or table.lags(best, place, self._slice_s)
            ):
                return False
        if table.holder[self._core] != place:  # it was late to look, and the core has been taken
            self._core = None
            return False
        self._busy_since = self._busy_since or now
        return True

    def rest(self, now: float, member: bool = True) -> None:
        """The worker has nothing to run. Only a member with a whole core keeps it."""
        if self._busy_since:
            self._turns += 1
            if not self.whole:
                self._table.charge(self.place, now)
        keeps = self._core is not None and self.whole and member and not self._table.crowded[0]
        self._end_span(now)
        if not keeps and (self._core is not None or self.queued_since):
            with self._table.changing():
                self._table.release(self.place)
            self._core = None
            self._leave_queue()

    def account(self, iteration: int) -> tuple[float, float, int, list[tuple[float, float]]]:
        """Returns, since the last call: the seconds with a core, those waiting for one, the turns, and the spans."""
        now, busy = perf_counter(), self._busy_since
        self._end_span(now)
        self._busy_since = busy and now
        held_s = sum(end - start for start, end in self._spans)
        counts = held_s, self._waited_s, max(self._turns, 1), self._spans
        self._slice_s = max(held_s / counts[2] / SLICES, SHORTEST_SLICE_S)
        self._table.progress[self.place] = (iteration + 1) * ITERATION_S
        self._waited_s, self._turns, self._spans = 0.0, 0, []
        return counts

    def _end_span(self, now: float) -> None:
        if self._busy_since:
            self._spans.append((round(self._busy_since, 6), round(max(now, self._busy_since), 6)))
        self._busy_since = 0.0

    def _leave_queue(self) -> None:
        if self._review:
            self._review.cancel()
        self._waited_s = self.waited_s
        self.queued_since, self._review = 0.0, None

    def _review_after(self, gap_s: float) -> None:
        def review() -> None:
            self._review_after(min(2 * gap_s, LONGEST_REVIEW_GAP_S))
            self._table.review()
            if not self._table.waiting[self.place]:
                self._wake()

        self._review = self._loop.call_later(gap_s, review)

    def _on_wake_up(self) -> None:
        with contextlib.suppress(BlockingIOError):
            self._table.socket.recv(1)
        self._wake()
