"""Reductions of one float over all blocks, through a table in shared memory, for a job that is on one machine.

Each worker writes the values of its subtrees in its row, waits until the table is full, and combines all the values in
the fixed order of `job.reductions`. So the result is the same as by messages, with no work for a leader.

Starting. Once an epoch has had many such reductions, the leader offers a table with each result. When all workers have
opened it, the leader says so with a result, and the table is in use from the next collective to the end of the epoch.

Other calls. Every collective of all blocks then takes a round of the table, and labels its row with its call and its
iteration. Unless all the labels name one reduction, all workers go on with messages, which also report a mismatch.

Sleeping. A worker that finds the table full wakes the leader, and the leader wakes the others, as their rings would.
"""

import contextlib
import os
from collections.abc import Callable, Iterable, Sequence
from itertools import chain, product
from mmap import mmap

import numpy as np

from ebbtide.job import reductions
from ebbtide.job.engine.collectives import WORLD, Call, CollectiveResult, Contribution, call_on
from ebbtide.protocol import peer
from ebbtide.transport.allreduce_table import AllreduceTable, table_bytes
from ebbtide.transport.shared_memory import SharedMemory, open_shared

WORTH_A_TABLE = 64  # reductions; by then the leader has rings with all the others

_OPS = ("sum", "prod", "min", "max")
_CALLS = [*map(Call, _OPS), *(call_on(op, 0, np.dtype(np.float64), 1) for op in _OPS)]
_CODES = {kind: code for code, kind in enumerate(product(_CALLS, (0, 1)), 1)}  # by the call, and its `boxed`
_OTHER_CALL = 0


def _label(own: Contribution) -> int:
    for value in own.values:
        if type(value) is not float:
            return _OTHER_CALL
    code = _CODES.get((own.call, own.boxed))
    return (own.iteration - peer.SETUP) << 8 | code if code else _OTHER_CALL


class SharedAllreduce:
    """One worker's part in the reductions.

    `has_rings` says whether the worker has rings to and from a task, and `wake` wakes tasks that sleep.
    """

    def __init__(self, has_rings: Callable[[int], bool], wake: Callable[[Iterable[int]], None]) -> None:
        self._has_rings, self._wake = has_rings, wake
        self.begin_epoch(0, [])

    def begin_epoch(self, task: int, owners: Sequence[int]) -> None:
        """Begins an epoch. `owners` gives the task of each block, or is empty if no table can be used."""
        self._task, self._owners, self._reductions = task, owners, 0
        self._made: SharedMemory | None = None
        self._table: AllreduceTable | None = None
        self.in_use = False
        self.watched: AllreduceTable | None = None  # set from writing a row until the table is found full
        self._withheld: Contribution | None = None
        self._label = _OTHER_CALL

    def offer(self, whole: Contribution) -> peer.AllreduceOffer | None:
        """Returns the offer of a table that the leader should send with this collective's result, if any."""
        if self.in_use or not self._owners or _label(whole) == _OTHER_CALL:
            return None
        self._reductions += 1
        if self._reductions == WORTH_A_TABLE:
            with contextlib.suppress(OSError):
                self._open(self._make)
        if self._table is None or self._made is None:
            return None
        self.in_use = self._table.opened_by_all
        return peer.AllreduceOffer(os.getpid(), self._made.descriptor, self._made.name, self.in_use)

    def accept(self, leader: int, offer: peer.AllreduceOffer) -> None:
        """If this worker cannot open the table, then no worker ever uses it."""
        self.in_use = offer.in_use
        if self._table is None and self._owners and self._has_rings(leader):
            try:
                self._open(lambda _: open_shared(offer.pid, offer.descriptor, offer.name))
            except OSError:
                self._owners = []

    def _make(self, nbytes: int) -> mmap:
        self._made = SharedMemory("table", nbytes)
        return self._made.memory

    def _open(self, memory_of: Callable[[int], mmap]) -> None:
        blocks: dict[int, list[int]] = {task: [] for task in sorted(set(self._owners))}
        for block, task in enumerate(self._owners):
            blocks[task].append(block)
        subtrees = [reductions.subtrees(len(self._owners), held) for held in blocks.values()]
        tasks, widths = list(blocks), list(map(len, subtrees))
        self._nodes, self._to_wake = tuple(chain(*subtrees)), tasks[1:] if self._task == tasks[0] else tasks[:1]
        self._table = AllreduceTable(memory_of(table_bytes(widths)), widths, tasks.index(self._task))

    def enter(self, own: Contribution) -> bool:
        """Writes this worker's row. Returns False if the contribution must go as a message, whatever the others do."""
        assert self._table is not None
        self._label = label = _label(own)
        self._table.write(label, own.latest_s, own.values if label else ())
        self.watched, self._withheld = self._table, own if label else None
        return label != _OTHER_CALL

    def is_full(self) -> bool:
        """Whether `conclude` is due."""
        return self.watched is not None and self.watched.is_full()

    def conclude(self) -> CollectiveResult | Contribution | None:
        """Returns the result; or this worker's contribution, if that must go as a message after all."""
        assert self.watched is not None
        (labels, times_s, values), own = self.watched.read(), self._withheld
        self.watched = self._withheld = None
        self._wake(self._to_wake)
        if own is None or labels.count(self._label) != len(labels):
            return own
        _, result = reductions.reduce(own.call.name, own.size, self._nodes, values)
        return CollectiveResult(WORLD, result, own.boxed, max(times_s))
