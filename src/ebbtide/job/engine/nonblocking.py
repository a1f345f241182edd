"""The requests of `Isend` and `Irecv`, whose arrays the job can reach while they are under way.

When a message travels depends on the job's size, so the job must not be able to tell. An `Isend` sends a copy of its
array, and the array of an `Irecv` changes only during its `Wait`.
"""

from bisect import bisect_left, insort
from collections import deque
from operator import attrgetter
from typing import TYPE_CHECKING
from weakref import WeakValueDictionary

import numpy as np
from numpy.lib.array_utils import byte_bounds

from ebbtide.job.api import Array, JobError, Request
from ebbtide.job.engine.mailbox import MATCH_MASK, Receive, receive_into
from ebbtide.job.engine.rendezvous import address_of

if TYPE_CHECKING:
    from ebbtide.job.engine.fiber import Fiber

_low = attrgetter("low")
_COMPARED_BYTES = 1 << 20
# By the address and the length of its original, each copy that some `Isend` has yet to deliver.
_copies: "WeakValueDictionary[tuple[int, int], Array]" = WeakValueDictionary()


def copy_to_send(data: memoryview) -> memoryview:
    """An array that goes to many blocks at once, unchanged, is copied only for the first."""
    original, key = np.frombuffer(data, np.uint8), (address_of(data), len(data))
    copy, pieces = _copies.get(key), (slice(at, at + _COMPARED_BYTES) for at in range(0, len(data), _COMPARED_BYTES))
    if copy is None or not all(np.array_equal(copy[piece], original[piece]) for piece in pieces):
        copy = _copies[key] = original.copy()
    return copy.data


class DeferredIrecv(Request):
    """An `Irecv`. Its receive starts when the job waits for it, or for a later one with the same source and tag."""

    def __init__(self, fiber: "Fiber", key: int, array: Array) -> None:
        self.fiber, self.key, self.array, self.open = fiber, key, array, True
        self.low, self.high = byte_bounds(array)
        self.overlapped = False  # by another receive's array, as two edges are at a corner. The later `Wait` wins.
        self.receive: Receive | None = None

    def _prepare(self) -> None:
        if self.receive is None:
            fiber = self.fiber
            fiber.enter()
            fiber.requests.start_earlier(self.key, self)
            self.receive = receive_into(fiber, self.key, self.array, self.overlapped)
            fiber.leave()

    def Wait(self) -> None:
        self._prepare()
        if self.open and self.receive is not None:
            self.fiber.requests.remove(self)
            self.receive.Wait()


class OpenRequests:
    """One block's `Irecv` requests that have not been waited for."""

    def __init__(self) -> None:
        self.by_address: list[DeferredIrecv] = []
        self._longest = 0
        self._unstarted: dict[int, deque[DeferredIrecv]] = {}  # by source and tag, in the order of the calls

    def add(self, request: DeferredIrecv) -> None:
        for other in self._overlapping(request.array, request.low, request.high):
            other.overlapped = request.overlapped = True
        insort(self.by_address, request, key=_low)
        self._longest = max(self._longest, request.high - request.low)
        self._unstarted.setdefault(request.key & MATCH_MASK, deque()).append(request)

    def remove(self, request: DeferredIrecv) -> None:
        request.open = False
        del self.by_address[self.by_address.index(request, bisect_left(self.by_address, request.low, key=_low))]

    def make_way(self, key: int, array: Array) -> None:
        """Prepares for a blocking receive into the array."""
        self._overlapping(array, *byte_bounds(array))  # for its refusal
        self.start_earlier(key, None)

    def start_earlier(self, key: int, last: DeferredIrecv | None) -> None:
        """Messages are matched in the order of the calls. Those that are not waited for yet go into stand-ins."""
        queue = self._unstarted.get(key & MATCH_MASK)
        while queue and (request := queue.popleft()) is not last:
            request.receive = receive_into(request.fiber, request.key, request.array, True)

    def _overlapping(self, array: Array, low: int, high: int) -> list[DeferredIrecv]:
        first, end = (bisect_left(self.by_address, at, key=_low) for at in (low - self._longest + 1, high))
        others = [one for one in self.by_address[first:end] if one.high > low and np.shares_memory(one.array, array)]
        if any((other.low, other.high, other.array.nbytes) == (low, high, array.nbytes) for other in others):
            raise JobError("two receives fill the same array at once: Wait for the first before you start the second")
        return others
