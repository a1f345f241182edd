"""The shared memory behind an allreduce: in every round, each process writes one row and then reads all rows.

There is no lock for a killed or stopped process to hold. Each cell has one writer, which marks its row with the number
of the round only after the row is complete. Rounds alternate between two copies of the table. A process may begin a
round only when every other has begun the round before, since by then nobody reads the copy that it will overwrite.
"""

from collections.abc import Sequence
from mmap import mmap
from typing import Any

from ebbtide.transport.ring import fence

_LINE_BYTES = 64


def _whole_lines(nbytes: int) -> int:
    return -(-nbytes // _LINE_BYTES) * _LINE_BYTES


def _copy_bytes(widths: Sequence[int]) -> int:
    return _whole_lines(len(widths)) + _whole_lines(8 * (2 * len(widths) + sum(widths)))


def table_bytes(widths: Sequence[int]) -> int:
    """How much memory a table needs."""
    return 2 * _copy_bytes(widths) + len(widths)


class AllreduceTable:
    """One process's view of the table. A row holds a label, a time, and as many floats as `widths` gives for it."""

    def __init__(self, memory: mmap, widths: Sequence[int], row: int) -> None:
        self._memory, self._row, self._first_cell, self._rows = memory, row, sum(widths[:row]), len(widths)
        rows, view, size = len(widths), memoryview(memory), _copy_bytes(widths)
        self._copies: list[tuple[slice, Any, Any, Any]] = []  # where the marks are; the labels, times and floats
        for start in (0, size):
            cells = view[start + _whole_lines(rows) : start + size]
            labels, numbers = cells.cast("Q")[:rows], cells.cast("d")[rows:]
            self._copies.append((slice(start, start + rows), labels, numbers[:rows], numbers[rows:][: sum(widths)]))
        self._round, self._marks, self._all_marked = 0, slice(0), b""
        self._opened = slice(2 * size, None)
        memory[2 * size + row] = 1

    @property
    def opened_by_all(self) -> bool:
        return all(self._memory[self._opened])

    def write(self, label: int, time_s: float, values: Sequence[Any]) -> None:
        """Begins the next round."""
        self._round = number = (self._round + 1) & 255
        marks, labels, times, cells = self._copies[number & 1]
        row = self._row
        labels[row], times[row] = label, time_s
        for at, value in enumerate(values, self._first_cell):
            cells[at] = value
        fence()
        self._memory[marks.start + row] = number
        fence()  # of two processes that write at once, at least one then finds the table full
        self._marks, self._all_marked = marks, number.to_bytes() * self._rows

    def is_full(self) -> bool:
        """Whether every row of this round has been written."""
        return self._memory[self._marks] == self._all_marked

    def read(self) -> tuple[list[int], list[float], list[Any]]:
        """The labels, the times and the floats of all rows. Call only once the table is full."""
        fence()
        _, labels, times, cells = self._copies[self._round & 1]
        return labels.tolist(), times.tolist(), cells.tolist()
