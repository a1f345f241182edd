"""The collective calls of a group of blocks. `api.Group` documents them.

Every collective takes one *round*, in which the workers' contributions are merged and the result is sent back.
The round also finds blocks whose calls do not match. Small values travel within it. Large ones, and those that differ
for each receiver, go from block to block as messages.
"""

from collections.abc import Iterable, Sequence
from typing import Any, cast

import numpy as np

from ebbtide.job import buffers, reductions
from ebbtide.job.api import Array, Group, JobError, Op
from ebbtide.job.engine import alltoall
from ebbtide.job.engine.collectives import ALLGATHER, BROADCAST, GATHER, SCATTER, Call, CollectiveResult, call_on
from ebbtide.job.engine.local_group import LocalGroup
from ebbtide.job.engine.mailbox import COLLECTED, MAX_CONTEXT, Pending
from ebbtide.job.engine.point_to_point import PointToPoint
from ebbtide.job.values import dumps, encoded_if_under, loads, stays_put

# The sizes from which a value goes as a message. One for many blocks stays in the round for longer, since the round
# carries it to each machine only once.
FOR_ONE_BYTES, FOR_ALL_BYTES = 64 << 10, 1 << 30
BULKY_ITEMS = 4096  # a reduction of so many takes longer to merge than to pass on
PIECE_BYTES = 1 << 20  # a larger array takes several rounds, since a round copies its values for each worker
FEW_FLOATS = 16  # Python adds so few faster than NumPy does
_UNDEFINED = -32766  # `MPI.UNDEFINED`, in MPICH and in Open MPI
_AS_MESSAGE = b""  # stands in the round for a value that goes as a message; no encoded value is empty

_REDUCTIONS = {op: Call(op) for op in reductions.REDUCTIONS}
_FLOATS = frozenset({float, np.float64})
_FLOAT64 = np.dtype(np.float64)


class CollectiveCalls(PointToPoint):
    """Adds the collective calls to the point-to-point ones, and so implements all of `api.Group`."""

    __slots__ = ()
    SLOTS = ("_channel", "_fiber", "_members", "_local_group")

    _local_group: LocalGroup

    def _unknown(self, op: Any) -> JobError:
        return JobError(f"{op!r} is not a reduction: choose from {', '.join(map(repr, _REDUCTIONS))}")

    def allreduce(self, value: Any, op: Op = "sum") -> Any:
        fiber, local_group, kind = self._fiber, self._local_group, type(value)
        fiber.enter()
        if type(op) is not str or op not in _REDUCTIONS:
            raise self._unknown(op)
        if kind is np.float64:
            value = float(value)
            local_group.boxed |= 1
        elif kind is tuple and op == "sum" and len(value) <= FEW_FLOATS and _FLOATS.issuperset(map(type, value)):
            local_group.boxed |= sum([1 << at for at, item in enumerate(value) if type(item) is not float])
            value = tuple(map(float, value))
        elif kind is not float:
            value = reductions.operand(value, op)
            local_group.bulky = kind is np.ndarray and value.size >= BULKY_ITEMS
        result = fiber.collect(local_group, _REDUCTIONS[op], value).reduced()
        fiber.leave()
        return result

    def Allreduce(self, sendbuf: Array, recvbuf: Array, op: Op = "sum") -> None:
        fiber = self._fiber
        fiber.enter()
        if type(op) is not str or op not in _REDUCTIONS:
            raise self._unknown(op)
        given, filled, name = buffers.paired(sendbuf, recvbuf)
        given, dtype, size = given.reshape(-1), given.dtype, given.size
        if dtype.kind not in "biufc":
            raise JobError(f"Allreduce takes numeric arrays, not arrays of {dtype}")
        if given.nbytes > PIECE_BYTES:
            self._reduce_in_pieces(call_on(op, 0, name, size), given, filled)
            fiber.leave()
            return
        operand: Any
        if dtype == _FLOAT64 and 0 < size <= FEW_FLOATS and op in ("sum", "min", "max"):
            operand = given.item() if size == 1 else tuple(given.tolist())
        else:
            # Another block of this worker might reuse the array.
            operand = given if len(self._local_group.blocks) == 1 and stays_put(given) else given.copy()
            self._local_group.bulky = size >= BULKY_ITEMS
        result = fiber.collect(self._local_group, call_on(op, 0, name, size), operand).reduced()
        filled[...] = result if type(result) is float else np.asarray(result).reshape(filled.shape)
        fiber.leave()

    def _reduce_in_pieces(self, call: Call, given: Array, filled: Array) -> None:
        is_shifted = np.may_share_memory(given, filled) and given.ctypes.data != filled.ctypes.data
        in_place = filled.flags.c_contiguous and not is_shifted
        reduced = filled.reshape(-1) if in_place else np.empty(given.size, given.dtype)
        for piece in _pieces(given):
            self._local_group.bulky = True
            reduced[piece] = self._fiber.collect(self._local_group, call, given[piece].copy()).reduced()
        if not in_place:
            filled[...] = reduced.reshape(filled.shape)

    def _distribute(
        self, call: Call, value: Any, is_source: bool, sources: Sequence[int], receivers: Sequence[int]
    ) -> list[Any]:
        """Take the values of blocks `sources` to blocks `receivers`."""
        fiber = self._fiber
        fiber.enter()
        limit = FOR_ONE_BYTES if len(receivers) == 1 else FOR_ALL_BYTES
        offer = encoded_if_under(limit, value, "value") if is_source else None
        large = isinstance(offer, list)
        sends = self._send_values(dict.fromkeys(receivers, value)) if large else []
        offers = cast(list[bytes], fiber.collect(self._local_group, call, _AS_MESSAGE if large else offer).values)
        if self.index not in receivers:
            sources, offers = [], []
        far = [source for source, offer in zip(sources, offers, strict=True) if not offer]
        taken = iter(self._receive_values(far, sends) if far or sends else ())
        values = [loads(offer) if offer else next(taken) for offer in offers]
        fiber.leave()
        return values

    def _send_values(self, outgoing: dict[int, Any]) -> list[Pending]:
        """Send the values of a collective as messages. Returns the sends that are not done yet."""
        fiber, key = self._fiber, self._channel | COLLECTED | self._fiber.index
        sent = [fiber.send_value(self._members[receiver], key, value, True) for receiver, value in outgoing.items()]
        return [send for send in sent if send]

    def _receive_values(self, sources: Iterable[int], sends: list[Pending]) -> list[Any]:
        """Receive the values of a collective whose round is over, and wait for this block's `sends`."""
        fiber, channel = self._fiber, self._channel | COLLECTED
        receives = [fiber.receive(channel | self._members[source]) for source in sources]
        fiber.wait([*receives, *sends])
        return [receive.take() for receive in receives]

    def broadcast(self, value: Any = None, root: int = 0) -> Any:
        root = self._rank(root)
        return self._distribute(Call(BROADCAST, root), value, root == self.index, [root], range(self.count))[0]

    def Bcast(self, buf: Array, root: int = 0) -> None:
        root = self._rank(root)
        is_source = root == self.index
        array = buffers.checked(buf) if is_source else buffers.writable(buf)
        layout = buffers.layout_of(array)
        call, pieces = call_on("Bcast", root, layout.dtype, array.size), _pieces(array)
        if is_source:
            elements = buffers.as_it_travels(array).reshape(-1)
            for piece in pieces:  # a lone array is quicker to send
                given = elements[piece] if layout.order == "C" else (elements[piece], layout.order, layout.shape)
                self._distribute(call, given, True, [root], range(self.count))
            return
        in_place = len(pieces) > 1 and array.flags.forc
        for piece in pieces:
            (value,) = self._distribute(call, None, False, [root], range(self.count))
            part, *details = value if type(value) is tuple else (value,)
            sent = buffers.Layout(layout.dtype, *details)
            if len(pieces) == 1:
                elements = part
                break
            if not piece.start:
                in_place &= buffers.in_memory_order(sent, array) or (array.flags.c_contiguous and sent.order != "F")
                elements = buffers.as_it_travels(array).reshape(-1) if in_place else np.empty(array.size, array.dtype)
            elements[piece] = part
        if not in_place:
            buffers.place(sent, elements, array)

    def gather(self, value: Any, root: int = 0) -> list[Any] | None:
        root = self._rank(root)
        values = self._distribute(Call(GATHER, root), value, True, range(self.count), [root])
        return values if root == self.index else None

    def allgather(self, value: Any) -> list[Any]:
        return self._distribute(Call(ALLGATHER), value, True, range(self.count), range(self.count))

    def _scatter_items(self, call: Call, items: Any, is_source: bool, sources: Sequence[int]) -> list[Any]:
        """A source sends one of its items to each block. Returns the items that `sources` sent to it."""
        fiber, count = self._fiber, self.count
        fiber.enter()
        if is_source and not (isinstance(items, Sequence | np.ndarray) and len(items) == count):
            raise JobError(f"{call.name} takes a list with one item for each of the {count} blocks")
        order = [(self.index + step) % count for step in range(count if is_source else 0)]  # not all to one block first
        sends = self._send_values({receiver: items[receiver] for receiver in order})
        fiber.collect(self._local_group, call)
        values = self._receive_values(sources, sends)
        fiber.leave()
        return values

    def scatter(self, sendobj: Sequence[Any] | None = None, root: int = 0) -> Any:
        root = self._rank(root)
        return self._scatter_items(Call(SCATTER, root), sendobj, root == self.index, [root])[0]

    def alltoall(self, sendobj: Sequence[Any]) -> list[Any]:
        return self._scatter_items(Call("alltoall"), sendobj, True, range(self.count))

    def Alltoall(self, sendbuf: Array, recvbuf: Array) -> None:
        self._fiber.enter()
        self._fiber.claim(buffers.checked(sendbuf))
        self._fiber.claim(buffers.checked(recvbuf))
        alltoall.transpose(self._fiber, self._local_group, self._channel, sendbuf, recvbuf)
        self._fiber.leave()

    def Barrier(self) -> None:
        self._fiber.enter()
        self._fiber.collect(self._local_group, Call("Barrier"))
        self._fiber.leave()

    def Split(self, color: int | None = 0, key: int = 0) -> Group | None:
        fiber, local_group = self._fiber, self._local_group
        fiber.enter()
        if not isinstance(key, int | np.integer) or not isinstance(color, int | np.integer | None):
            raise JobError(f"Split takes an int or None as the color, and an int as the key, not {color!r} and {key!r}")
        color = None if color is None or color == _UNDEFINED else int(color)
        if color is not None and color < 0:
            raise JobError(f"the color of Split cannot be negative, as {color} is: pass None to join no group")
        result = fiber.collect(local_group, Call("Split"), dumps((color, int(key), fiber.contexts)))
        if local_group.split is None:
            local_group.split = _groups(result, self._members)
        fiber.contexts, groups = local_group.split
        group = None if color is None else fiber.group(fiber.contexts, groups[color])
        fiber.leave()
        return group


def _pieces(array: Array) -> list[slice]:
    count = max(PIECE_BYTES // max(array.itemsize, 1), 1)
    return [slice(start, start + count) for start in range(0, max(array.size, 1), count)]


def _groups(result: CollectiveResult, members: Sequence[int]) -> tuple[int, dict[int | None, tuple[int, ...]]]:
    """From what each block passed to `Split`: a context that none of them has used, and the blocks of each color."""
    colors, keys, contexts = zip(*map(loads, cast(list[bytes], result.values)), strict=True)
    if max(contexts) >= MAX_CONTEXT:
        raise JobError(f"a block can call Split at most {MAX_CONTEXT} times in one iteration")
    groups: dict[int | None, list[int]] = {}
    for rank in sorted(range(len(members)), key=keys.__getitem__):
        groups.setdefault(colors[rank], []).append(members[rank])
    return max(contexts) + 1, {color: tuple(blocks) for color, blocks in groups.items()}
