"""Records what one block's communication calls return in one step, and answers the same calls later with no peers."""

from collections.abc import Callable
from typing import Any, cast

import numpy as np

from ebbtide.job import values
from ebbtide.job.api import Group, Request
from ebbtide.job.engine.collective_calls import CollectiveCalls
from ebbtide.job.engine.fiber import LiveBlock, Subgroup

MOST_BYTES = 128 << 20  # of one recording; its later calls are left out

Replies = list[tuple[str, bytes]]  # each call's name, and what it returned or filled its array with

# The place and the name of the argument that each call fills.
_FILLS = {"Recv": (0, "buf"), "Irecv": (0, "buf"), "Bcast": (0, "buf"), "Sendrecv": (3, "recvbuf")}
_FILLS |= dict.fromkeys(("Allreduce", "Alltoall"), (1, "recvbuf"))
_OTHERS = "exchange send recv sendrecv Send Isend alltoall broadcast scatter Split allreduce gather allgather Barrier"


class EndOfRecording(BaseException):
    """Unwinds a replay whose next call has no answer."""


class Recorder:
    """Makes each call for real, and keeps its reply."""

    def __init__(self) -> None:
        self.replies: Replies = []
        self._bytes = self._depth = 0

    def answer(self, name: str, filled: Any, make: Callable[[], Any]) -> Any:
        self._depth += 1  # one call may be made of others
        try:
            value = make()
        finally:
            self._depth -= 1
        if not self._depth and self._bytes < MOST_BYTES:
            reply = (value.index, value.count) if isinstance(value, Group) else value if filled is None else filled
            self.replies.append((name, values.dumps(None if isinstance(reply, Request) else reply)))
            self._bytes += len(self.replies[-1][1])
        return value

    @property
    def is_nested(self) -> bool:
        return self._depth > 0


class Player:
    """Answers each call with the next recorded reply."""

    is_nested = False

    def __init__(self, replies: Replies) -> None:
        self._replies = iter(replies)

    def answer(self, name: str, filled: Any, make: Callable[[], Any]) -> Any:
        recorded, encoded = next(self._replies, ("", b""))
        if recorded != name:
            raise EndOfRecording(f"its call of {name} is not in the recording")
        reply = values.loads(encoded)
        if name == "Split" and reply:
            group = Subgroup.__new__(Subgroup)
            group.index, group.count = reply
            return group
        if filled is not None and filled.flags.writeable:
            filled[...] = reply
        return reply if filled is None else None


class _ProxiedRequest(Request):
    def __init__(self, proxy: Recorder | Player, request: Request, filled: Any) -> None:
        self._proxy, self._request, self._filled = proxy, request, filled

    def Wait(self) -> None:
        filled, self._filled = self._filled, None
        self._proxy.answer("Wait", filled, lambda: self._request.Wait())


def attach(group: CollectiveCalls, proxy: Recorder | Player) -> None:
    """Passes the group's calls through `proxy`. The object's class is changed, since the job may hold a reference."""

    def proxied(name: str) -> Callable[..., Any]:
        def method(self: CollectiveCalls, *args: Any, **kwargs: Any) -> Any:
            place, keyword = _FILLS.get(name, (len(args), ""))
            filled = args[place] if place < len(args) else kwargs.get(keyword)
            filled, starts = filled if isinstance(filled, np.ndarray) else None, name in ("Isend", "Irecv")
            value = proxy.answer(name, None if starts else filled, lambda: getattr(real, name)(self, *args, **kwargs))
            if isinstance(value, Subgroup):
                attach(value, proxy)
            return _ProxiedRequest(proxy, value, filled) if starts and not proxy.is_nested else value

        return method

    real = type(group)
    methods: dict[str, Any] = {name: proxied(name) for name in (*_FILLS, *_OTHERS.split())}
    if isinstance(proxy, Player):
        methods["emit"] = lambda self, value: None
    group.__class__ = cast(type[CollectiveCalls], type(real.__name__, (real,), {"__slots__": (), **methods}))


def detach(block: LiveBlock) -> None:
    block.__class__ = LiveBlock
