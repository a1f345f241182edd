"""Chooses the iterations that the performance model learns from, and keeps moving averages of them."""

from collections import deque
from statistics import median

import numpy as np
from numpy.typing import NDArray

from ebbtide.model.state import Average, ModelState
from ebbtide.model.timing import TINY_S, Sample

SAMPLE_S = 0.25  # shorter iterations are batched, since the operating system's scheduling noise outlasts each one
MOST_DISTURBED = 3  # samples in a row; after that, the disturbance is taken to be normal for this job
STALL = 3.0  # times the usual share of the slowest fixed-size worker
WINDOW = 8  # samples between two updates of the blocks' weights
FIRST_WINDOW = 3
WINDOW_AFTER_SURPRISE = 2  # one more sample tells a lasting change from a brief one


class SampleFilter:
    """Recognises disturbed and stalled iterations, and joins short iterations into samples."""

    def __init__(self, state: ModelState) -> None:
        self._state = state
        self._disturbed_samples = 0.0  # in a row
        self._looked_stalled = False  # of the previous iteration
        self._batch: Sample | None = None

    @property
    def is_batching(self) -> bool:
        return self._batch is not None

    def accepts(self, wall_s: float, disturbed: bool) -> bool:
        """Takes each iteration once. False if it is disturbed, unless all recent iterations have been."""
        self._disturbed_samples = self._disturbed_samples + min(wall_s / SAMPLE_S, 1.0) if disturbed else 0.0
        return not disturbed or self._disturbed_samples > MOST_DISTURBED

    def is_stall(self, seen: Sample) -> bool:
        """Whether a frozen process has charged its lost time to the block that it was running.

        A spike is real work if it lasts a second iteration, or if the same block has spiked before.
        """
        state, again = self._state, self._looked_stalled
        self._looked_stalled = state.samples > 0 and seen.fixed_s > STALL * state.fixed_share.mean * seen.work_s
        return self._looked_stalled and not again and state.record_stall(int(seen.times.argmax()))

    def batch(self, seen: Sample) -> Sample | None:
        """Adds an accepted iteration. Returns the batch's mean once the batch is long enough to be a sample."""
        batch = self._batch.joined(seen) if self._batch and seen.wall_s < SAMPLE_S else seen
        self._batch = batch if batch.wall_s < SAMPLE_S else None
        return None if self._batch else batch.mean()

    def drop_batch(self) -> None:
        self._batch = None


class SampleWindow:
    """Collects the blocks' times from several samples, for the next update of their weights."""

    def __init__(self) -> None:
        self._times: list[NDArray[np.float32]] = []
        self._surprised = False

    @property
    def is_empty(self) -> bool:
        return not self._times

    def add(self, times: NDArray[np.float32], is_first: bool) -> NDArray[np.float64] | None:
        """Returns the times by [sample, block] once the window is full, and then starts the next window."""
        self._times.append(times)
        if len(self._times) < (WINDOW_AFTER_SURPRISE if self._surprised else FIRST_WINDOW if is_first else WINDOW):
            return None
        window = np.array(self._times, dtype=np.float64) + TINY_S / len(times)
        self._times, self._surprised = [], False
        return window

    def shorten(self) -> None:
        """Something unexpected has been seen, so this window ends early."""
        self._surprised = True

    def clear(self) -> None:
        self._times.clear()


class SampleAverages:
    """Feeds each sample to the stored moving averages, and keeps those that a new coordinator need not inherit."""

    def __init__(self, state: ModelState) -> None:
        self.share = Average(24)  # at the present size
        self.samples_at_size = 0
        self.core_wait_s = Average(4)
        self._state = state
        self._last_overhead_s = 0.0
        self._turns: deque[int] = deque(maxlen=9)

    @property
    def turns(self) -> float:
        """Of a typical iteration. A program's rounds differ widely, by where they cut its steps."""
        return median(self._turns or [0])

    def resized(self) -> None:
        self.samples_at_size, self.share = 0, Average(24)
        self._turns.clear()
        self._state.overhead_s.loosen()

    def add(self, seen: Sample, predicted_share: float, core_wait_s: float, turns: int) -> bool:
        """True if the busiest worker's share is far from its average. `predicted_share` is 0 if there is none yet."""
        state = self._state
        share, fixed_share = (seen.busiest_s + TINY_S) / seen.work_s, (seen.fixed_s + TINY_S) / seen.work_s
        surprised = self.share.surprised_by(share)
        self.share.add(share)
        state.fixed_share.follow(fixed_share)
        if predicted_share and state.weights.seen > WINDOW:
            state.miss.add(share / predicted_share)

        overhead_s = max(seen.wall_s - seen.busiest_s - seen.busiest_serial_s, 0.0)
        # One long wait is taken for a fault, and is capped. Two in a row show how this job now communicates.
        most_s = max(3 * state.overhead_s.mean + 0.02 * seen.busiest_s, self._last_overhead_s)
        state.overhead_s.add(min(overhead_s, most_s) if state.overhead_s.count else overhead_s)
        self._last_overhead_s = overhead_s

        state.iteration_s.add(seen.wall_s)
        state.serial_s.follow(seen.serial_s)
        self.core_wait_s.add(core_wait_s)
        self._turns.append(turns)
        self.samples_at_size += 1
        return surprised
