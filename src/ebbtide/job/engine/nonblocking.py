"""The requests of `Isend` and `Irecv`, whose arrays the job can reach while they are under way.

When a message arrives depends on the job's size, so the job must not be able to tell. The array of an `Irecv` changes
only during its `Wait`. That of a large `Isend` is read in place, and its `Wait` fails if the job has changed it.
"""

from bisect import bisect_left, insort
from collections import deque
from operator import attrgetter
from typing import TYPE_CHECKING

import numpy as np
from numpy.lib.array_utils import byte_bounds

from ebbtide.job.api import Array, JobError, Request
from ebbtide.job.engine.mailbox import MATCH_MASK, Pending, Receive, receive_into
from ebbtide.job.values import checksum

if TYPE_CHECKING:
    from ebbtide.job.engine.fiber import Fiber

_low = attrgetter("low")


class _OpenRequest(Request):
    """A request that has not been waited for, whose array lies between the addresses `low` and `high`."""

    def __init__(self, fiber: "Fiber", array: Array) -> None:
        self.fiber, self.array, self.open = fiber, array, True
        self.low, self.high = byte_bounds(array)


class ZeroCopyIsend(_OpenRequest):
    """An `Isend` whose array is read in place."""

    def __init__(self, send: Pending, data: memoryview, dest: object) -> None:
        super().__init__(send.fiber, np.frombuffer(data, np.uint8))
        self._send, self._dest, self._checksum = send, dest, checksum([data])
        self.fiber.requests.add(self)

    def Wait(self) -> None:
        if self.open:
            self.fiber.requests.remove(self)
            self._send.Wait()
            if checksum([self.array.data]) != self._checksum:
                raise JobError(f"the array of an Isend to block {self._dest} was changed before its Wait")


class DeferredIrecv(_OpenRequest):
    """An `Irecv`. Its receive starts when the job waits for it, or for a later one with the same source and tag."""

    def __init__(self, fiber: "Fiber", key: int, array: Array) -> None:
        super().__init__(fiber, array)
        self.key = key
        self.overlapped = False  # by another receive's array, as two edges are at a corner. The later `Wait` wins.
        self.receive: Receive | None = None

    def _prepare(self) -> None:
        if self.open:
            fiber = self.fiber
            fiber.requests.finish_sends(self.array, self.low, self.high)
            if self.receive is None:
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
    """One block's requests that have not been waited for."""

    def __init__(self) -> None:
        self.by_address: list[_OpenRequest] = []
        self._longest = self._sends = 0
        self._unstarted: dict[int, deque[DeferredIrecv]] = {}  # by source and tag, in the order of the calls

    def add(self, request: _OpenRequest) -> None:
        insort(self.by_address, request, key=_low)
        self._longest = max(self._longest, request.high - request.low)
        self._sends += type(request) is ZeroCopyIsend

    def remove(self, request: _OpenRequest) -> None:
        request.open = False
        del self.by_address[self.by_address.index(request, bisect_left(self.by_address, request.low, key=_low))]
        self._sends -= type(request) is ZeroCopyIsend

    def add_receive(self, request: DeferredIrecv) -> None:
        for other in self._other_receives(request.array, request.low, request.high):
            other.overlapped = request.overlapped = True
        self.add(request)
        self._unstarted.setdefault(request.key & MATCH_MASK, deque()).append(request)

    def make_way(self, key: int, array: Array) -> None:
        """Prepares for a blocking receive into the array."""
        low, high = byte_bounds(array)
        self._other_receives(array, low, high)  # for its refusal
        self.finish_sends(array, low, high)
        self.start_earlier(key, None)

    def start_earlier(self, key: int, last: DeferredIrecv | None) -> None:
        """Messages are matched in the order of the calls. Those that are not waited for yet go into stand-ins."""
        queue = self._unstarted.get(key & MATCH_MASK)
        while queue and (request := queue.popleft()) is not last:
            request.receive = receive_into(request.fiber, request.key, request.array, True)

    def finish_sends(self, array: Array, low: int, high: int) -> None:
        """Waits for the sends that read any of the array, which is about to be filled."""
        for request in self._overlapping(array, low, high) if self._sends else ():
            if type(request) is ZeroCopyIsend:
                request.Wait()

    def conclude(self) -> None:
        """Called when the hook has returned."""
        for request in [request for request in self.by_address if type(request) is ZeroCopyIsend]:
            request.Wait()
        if self.by_address:
            raise JobError(f"it returned without a Wait for {len(self.by_address)} of the requests that Irecv gave it")

    def _other_receives(self, array: Array, low: int, high: int) -> list[DeferredIrecv]:
        others = [request for request in self._overlapping(array, low, high) if type(request) is DeferredIrecv]
        if any((other.low, other.high, other.array.nbytes) == (low, high, array.nbytes) for other in others):
            raise JobError("two receives fill the same array at once: Wait for the first before you start the second")
        return others

    def _overlapping(self, array: Array, low: int, high: int) -> list[_OpenRequest]:
        first, end = (bisect_left(self.by_address, at, key=_low) for at in (low - self._longest + 1, high))
        return [one for one in self.by_address[first:end] if one.high > low and np.shares_memory(one.array, array)]
