"""A block whose calls all pass through one function, which can record them or answer them from a recording."""

from collections.abc import Callable, Mapping
from dataclasses import dataclass
from typing import Any, NamedTuple

import numpy as np

from ebbtide.job.api import Block, Group, Request


@dataclass(slots=True)
class Call:
    """One call of a block, or one `Wait`. It brings back either its return value or the contents of `filled`."""

    name: str
    partner: str  # such as " to block 3"; empty if the call names no destination
    sent: Any  # the value or array that leaves the block, if any
    filled: Any  # the caller's array that it receives into, if any
    make: Callable[[], Any]  # makes the real call; usable only if there is a real block


Answer = Callable[[Call], Any]
_Argument = tuple[int, str]  # its position and its name


class _Signature(NamedTuple):
    sent: _Argument | None = None
    filled: _Argument | None = None
    destination: _Argument | None = None
    root: _Argument | None = None  # set if only the root's value is sent


_TO, _FROM_ROOT = (1, "dest"), (1, "root")
_SIGNATURES = {
    "exchange": _Signature((0, "outgoing")),
    "send": _Signature((0, "obj"), destination=_TO),
    "sendrecv": _Signature((0, "sendobj"), destination=_TO),
    "Send": _Signature((0, "buf"), destination=_TO),
    "Isend": _Signature((0, "buf"), destination=_TO),
    "Recv": _Signature(filled=(0, "buf")),
    "Irecv": _Signature(filled=(0, "buf")),
    "Sendrecv": _Signature((0, "sendbuf"), (3, "recvbuf"), _TO),
    "Allreduce": _Signature((0, "sendbuf"), (1, "recvbuf")),
    "Alltoall": _Signature((0, "sendbuf"), (1, "recvbuf")),
    "alltoall": _Signature((0, "sendobj")),
    "broadcast": _Signature((0, "value"), root=_FROM_ROOT),
    "Bcast": _Signature((0, "buf"), (0, "buf"), root=_FROM_ROOT),
    "scatter": _Signature((0, "sendobj"), root=_FROM_ROOT),
    "Split": _Signature((0, "color")),
    **dict.fromkeys(("allreduce", "gather", "allgather", "emit"), _Signature((0, "value"))),
    **dict.fromkeys(("recv", "Barrier"), _Signature()),
}


class _TapedRequest(Request):
    def __init__(self, answer: Answer, request: Any, filled: Any) -> None:
        self._answer, self._request, self._filled = answer, request, filled

    def Wait(self) -> None:
        filled, self._filled = self._filled, None
        self._answer(Call("Wait", "", None, filled, lambda: self._request.Wait()))


def _taped(name: str) -> Callable[..., Any]:
    signature = _SIGNATURES[name]

    def method(self: "_TapedGroup", *args: Any, **kwargs: Any) -> Any:
        def argument(which: _Argument | None) -> Any:
            return None if which is None else args[which[0]] if which[0] < len(args) else kwargs.get(which[1])

        sent, filled, destination, root = map(argument, signature)
        # A buffer that goes nowhere may hold anything.
        if (signature.root and (root or 0) != self.index) or (signature.destination and destination in (None, -1)):
            sent = None
        elif name == "exchange" and isinstance(sent, Mapping):
            sent = dict(sent)
        filled = filled if isinstance(filled, np.ndarray) else None
        made: list[Any] = [None]  # the real request or group, which cannot be recorded

        def make() -> Any:
            value = made[0] = getattr(self._real, name)(*args, **kwargs)
            if isinstance(value, Group):
                return value.index, value.count
            return None if isinstance(value, Request) else value

        partner = "" if destination is None else f" to block {destination}"
        if name in ("Isend", "Irecv"):
            self._answer(Call(name, partner, sent, None, make))
            return _TapedRequest(self._answer, made[0], filled)
        value = self._answer(Call(name, partner, sent, filled, make))
        return _TapedGroup(self._answer, value[0], value[1], made[0]) if name == "Split" and value else value

    return method


class _TapedGroup(Group):
    def __init__(self, answer: Answer, index: int, count: int, real: Group | None) -> None:
        self._answer, self._real, self.index, self.count = answer, real, index, count

    exchange, send, recv, sendrecv = _taped("exchange"), _taped("send"), _taped("recv"), _taped("sendrecv")
    Isend, Irecv, Send, Recv = _taped("Isend"), _taped("Irecv"), _taped("Send"), _taped("Recv")
    Sendrecv, allreduce, Allreduce = _taped("Sendrecv"), _taped("allreduce"), _taped("Allreduce")
    broadcast, Bcast, gather, allgather = _taped("broadcast"), _taped("Bcast"), _taped("gather"), _taped("allgather")
    scatter, alltoall, Alltoall = _taped("scatter"), _taped("alltoall"), _taped("Alltoall")
    Barrier, Split = _taped("Barrier"), _taped("Split")


class TapedBlock(_TapedGroup, Block):
    """Passes each call to `answer`. Without a `real` block it needs no engine and no other block."""

    def __init__(
        self,
        answer: Answer,
        index: int,
        count: int,
        iteration: int,
        constant: Any,
        cache: Any,
        real: Block | None = None,
    ) -> None:
        super().__init__(answer, index, count, real)
        self.iteration, self.constant, self.cache = iteration, constant, cache

    emit = _taped("emit")
