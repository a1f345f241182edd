"""The collective calls of a group of blocks. `api.Group` documents them.

Every collective begins with a *round*, up and down the `trees`, in which each parent checks that its children have made
the same call. Small values travel within the round. MPI's own reductions are never used, since the order of their
additions depends on the size of the array and on the release of MPI. See journal/blocks-on-mpi.md.
"""

from collections.abc import Callable, Sequence
from functools import partial
from itertools import chain
from typing import Any, NoReturn, cast

import msgspec
import numpy as np

from ebbtide.job import buffers, reductions, values
from ebbtide.job.api import Array, Group, JobError, Op, when
from ebbtide.job.reductions import REDUCTIONS
from ebbtide.rank.hook import Hook
from ebbtide.rank.native import FLOAT_REDUCTIONS
from ebbtide.rank.point_to_point import SHORT_BYTES, PointToPoint
from ebbtide.rank.trees import pack_numbers, relays, upward_tree
from ebbtide.rank.wire import ANSWER, ANY_RANK, COLLECTED, ROUND, Wire, mismatch

FEW_FLOATS = 16  # Python adds so few faster than NumPy does
# An `Allreduce` with this much for each block, and this much in all, is shared out among the blocks.
SLICE_BYTES, SLICED_BYTES = 8 << 10, 255 << 10
BUNDLED_BYTES = 256  # MPI's `Alltoall` bundles parts up to this size, and so sends fewer messages
MOST_REDUCED_BYTES = 1 << 32  # the limit of msgpack
RETURNED = b""  # stands for the call in the round that ends `setup` and `result`
_UNDEFINED = -32766  # `MPI.UNDEFINED`, in MPICH and in Open MPI
_FLOATS = frozenset({float, np.float64})
_ALLREDUCE = {op: f'allreduce("{op}")'.encode() for op in REDUCTIONS}

_encode, _decode = msgspec.msgpack.Encoder().encode, msgspec.msgpack.Decoder().decode

# A block's part of a reduction: a float or a list of floats, since most reductions are of those, or an encoded value.
# Bit i of the number is set if float i was a `numpy.float64` in some block, so that the answer is one too.
Operand = tuple[int, float | list[float] | bytes]


def _packed(value: Any) -> float | list[float] | bytes:
    if type(value) is float:
        return value
    if type(value) is tuple and set(map(type, value)) == {float}:
        return list(value)
    if len(encoded := values.dumps(value)) >= MOST_REDUCED_BYTES:
        raise JobError(f"a value to reduce must be under {MOST_REDUCED_BYTES >> 30} GiB: reduce it in parts")
    return encoded


def _unpacked(packed: float | list[float] | bytes) -> Any:
    if isinstance(packed, float):
        return packed
    return tuple(packed) if isinstance(packed, list) else values.loads(packed)


def _reduced(boxed: int, packed: Any) -> Any:
    """What the job gets for the `Operand` that ends a reduction."""
    if type(packed) is float:
        return np.float64(packed) if boxed else packed
    if not boxed or type(packed) is bytes:
        return _unpacked(packed)
    return tuple(np.float64(item) if boxed >> at & 1 else item for at, item in enumerate(packed))


def _joined(offers: list[list[Any]]) -> list[Any]:
    return list(chain.from_iterable(offers))


def _check_op(op: Any) -> None:
    if type(op) is not str or op not in REDUCTIONS:
        raise JobError(f"{op!r} is not a reduction: choose from {', '.join(map(repr, REDUCTIONS))}")


class _Expired:
    """Takes the place of the hook and the wire in a group whose hook has returned."""

    def __getattr__(self, name: str) -> NoReturn:
        raise JobError("a group lasts only until the hook that made it returns: call Split again in each step")


class Collectives(PointToPoint):
    """Adds the collective calls to the point-to-point ones, and so implements all of `api.Group`."""

    def __init__(self, hook: Hook, wire: Wire) -> None:
        super().__init__(hook, wire)
        self._parent, self._levels = upward_tree(self.index, self.count)
        self._relays = partial(relays, wire.members, self.index)
        self._others = b"" if self.index else pack_numbers(range(1, self.count))

    def _round(self, name: bytes, offer: Any = None, merge: Callable[[list[Any]], Any] | None = None) -> Any:
        """Merges the blocks' offers, in the order of the blocks, and returns the result to all. Offers are msgpack."""
        wire = self._wire
        wire.collective = name
        for level in self._levels:
            offers = [offer]
            for child in level:
                its_name, body = wire.take(child, ROUND)
                if its_name != name:
                    self._refuse_mismatch(name, child, its_name)
                offers.append(_decode(body))
            if merge:
                offer = merge(offers)
        if self._parent is None:
            self._pass_down(self._others, _encode(offer))
            return offer
        if wire.post(name, _encode(offer), self._parent, ROUND):
            wire.complete([self._parent])
        return self._take_answer()

    def _take_answer(self) -> Any:
        due_to, body = self._wire.take(ANY_RANK, ANSWER)
        self._pass_down(due_to, body)
        return _decode(body)

    def _pass_down(self, due_to: bytes, answer: values.Buffer) -> None:
        wire = self._wire
        if due_to:
            branches = self._relays(self._hook.places, due_to)
            for relay, its_due in branches.items():
                wire.post(its_due, answer, relay, ANSWER)
            wire.complete(branches)
        if wire.is_world:
            self._hook.next_phase()

    def _refuse_mismatch(self, name: bytes, child: int, its_name: bytes) -> NoReturn:
        calls = [(self._hook.block, name.decode()), (self._wire.members[child], its_name.decode())]
        first, second = calls if name != RETURNED else reversed(calls)
        self._hook.fail(mismatch(self._hook.iteration, *first, *second))

    def _merge_operands(self, op: Op, operands: list[Operand]) -> Operand:
        boxed, items = 0, []
        for its_boxed, packed in operands:
            boxed |= its_boxed
            items.append(packed if type(packed) is float else _unpacked(packed))
        try:
            return boxed, _packed(reductions.reduce_all(op, items))
        except (ArithmeticError, TypeError, ValueError) as error:
            self._hook.fail(f"{self._wire.collective.decode()} failed in {when(self._hook.iteration)}: {error}")

    def _reduce(self, name: bytes, op: Op, value: Any, boxed: int = 0) -> Any:
        merge = partial(self._merge_operands, op) if self._levels else None
        return _reduced(*self._round(name, (boxed, _packed(value)), merge))

    def allreduce(self, value: Any, op: Op = "sum") -> Any:
        if type(op) is str and op in FLOAT_REDUCTIONS:
            wire, hook = self._wire, self._hook
            wire.collective = name = _ALLREDUCE[op]
            if wire.calls.offer_float(value, name, FLOAT_REDUCTIONS.index(op), self._others):
                if (answer := wire.calls.answer_float(self._relays, hook.places)) is None:
                    return _reduced(*self._take_answer())
                if wire.is_world:
                    hook.next_phase()
                return answer
        self._hook.admit()
        _check_op(op)
        kind, boxed = type(value), 0
        if op in ("all", "any"):
            value = reductions.operand(value, op)
        elif kind is np.float64:
            value, boxed = float(value), 1
        elif kind is tuple and op == "sum" and len(value) <= FEW_FLOATS and _FLOATS.issuperset(map(type, value)):
            boxed = sum(1 << at for at, item in enumerate(value) if type(item) is not float)
            value = tuple(map(float, value))
        elif kind is not float:
            value = reductions.operand(value, op)
        return self._reduce(_ALLREDUCE[op], op, value, boxed)

    def Allreduce(self, sendbuf: Array, recvbuf: Array, op: Op = "sum") -> None:
        self._hook.admit()
        _check_op(op)
        given, filled, dtype = buffers.paired(sendbuf, recvbuf)
        if given.dtype.kind not in "biufc":
            raise JobError(f"Allreduce takes numeric arrays, not arrays of {given.dtype}")
        given, name = given.ravel(), f'Allreduce({given.size} of {dtype}, "{op}")'.encode()
        if given.nbytes >= max(SLICE_BYTES * self.count, SLICED_BYTES):
            self._round(name)
            self._reduce_in_slices(op, given, filled)
            return
        is_few = given.dtype == np.float64 and 0 < given.size <= FEW_FLOATS and op in ("sum", "min", "max")
        reduced = self._reduce(name, op, tuple(given.tolist()) if is_few else given)
        filled[...] = np.asarray(reduced).reshape(filled.shape)

    def _reduce_in_slices(self, op: Op, given: Array, filled: Array) -> None:
        """Each block combines one slice of all blocks' arrays."""
        comm, count = self._wire.comm, self.count
        ends = np.arange(count + 1) * given.size // count * given.itemsize
        cuts = np.diff(ends).tolist(), ends[:-1].tolist()
        rows = np.empty((count, cuts[0][self.index] // given.itemsize), given.dtype)
        comm.Alltoallv([buffers.bytes_of(given), cuts], [buffers.bytes_of(rows), rows[0].nbytes])
        own = np.asarray(reductions.reduce_all(op, list(rows)), given.dtype)
        target = filled if filled.flags.c_contiguous else np.empty(filled.shape, filled.dtype)
        comm.Allgatherv(buffers.bytes_of(own), [buffers.bytes_of(target), cuts])
        if target is not filled:
            filled[...] = target

    def _share(self, name: str, value: Any, sources: Sequence[int]) -> list[Any]:
        """Gives every block the values of `sources`. A long one is only announced in the round, by its length."""
        encoded = values.dumps(value) if self.index in sources else None
        own = [] if encoded is None else [encoded if len(encoded) <= SHORT_BYTES else len(encoded)]
        shared = []
        for source, offer in zip(sources, self._round(name.encode(), own, _joined), strict=True):
            if type(offer) is int:
                offer = encoded if source == self.index else np.empty(offer, np.uint8).data
                self._wire.comm.Bcast(offer, source)
            shared.append(values.loads(offer))
        return shared

    def broadcast(self, value: Any = None, root: int = 0) -> Any:
        self._hook.admit()
        root = self._rank(root)
        return self._share(f"broadcast(root={root})", value, [root])[0]

    def allgather(self, value: Any) -> list[Any]:
        self._hook.admit()
        return self._share("allgather", value, range(self.count))

    def Bcast(self, buf: Array, root: int = 0) -> None:
        self._hook.admit()
        is_source = (root := self._rank(root)) == self.index
        array = buffers.checked(buf) if is_source else buffers.writable(buf)
        own = buffers.layout_of(array)
        name = f"Bcast({array.size} of {own.dtype}, root={root})"
        order, shape = self._round(name.encode(), [own.order, own.shape] if is_source else [], _joined)
        in_place = is_source or (array.flags.forc and order == own.order)
        elements = buffers.as_it_travels(array) if in_place else np.empty(array.size, array.dtype)
        self._wire.comm.Bcast(buffers.bytes_of(elements), root)
        if not in_place:
            buffers.place(buffers.Layout(own.dtype, order, tuple(shape)), elements, array)

    def _deal(self, outgoing: list[tuple[int, Any]], sources: Sequence[int], name: str = "message") -> list[Any]:
        """Moves the values of a collective whose round is over, and returns those that `sources` sent to this block."""
        self._send_values(outgoing, COLLECTED, name)
        received = [self._receive_value(source, COLLECTED) for source in sources]
        self._wire.complete(peer for peer, _ in outgoing)
        return received

    def _one_each(self, name: str, items: Any) -> list[tuple[int, Any]]:
        count = self.count
        if not (isinstance(items, Sequence | np.ndarray) and len(items) == count):
            raise JobError(f"{name} takes a list with one item for each of the {count} blocks")
        return [(peer, items[peer]) for peer in chain(range(self.index, count), range(self.index))]

    def gather(self, value: Any, root: int = 0) -> list[Any] | None:
        self._hook.admit()
        is_root = (root := self._rank(root)) == self.index
        self._round(f"gather(root={root})".encode())
        return self._deal([(root, value)], range(self.count) if is_root else (), "value") or None

    def scatter(self, sendobj: Sequence[Any] | None = None, root: int = 0) -> Any:
        self._hook.admit()
        outgoing = self._one_each("scatter", sendobj) if (root := self._rank(root)) == self.index else []
        self._round(f"scatter(root={root})".encode())
        return self._deal(outgoing, [root])[0]

    def alltoall(self, sendobj: Sequence[Any]) -> list[Any]:
        self._hook.admit()
        outgoing = self._one_each("alltoall", sendobj)
        self._round(b"alltoall")
        return self._deal(outgoing, range(self.count))

    def Alltoall(self, sendbuf: Array, recvbuf: Array) -> None:
        self._hook.admit()
        given, filled, dtype = buffers.paired(sendbuf, recvbuf)
        count = self.count
        if given.size % count:
            raise JobError(
                f"Alltoall takes arrays that can be cut into {count} equal parts, not {given.size} of {dtype}"
            )
        self._round(f"Alltoall({given.size} of {dtype})".encode())
        in_place = filled.flags.c_contiguous and not np.may_share_memory(given, filled)
        target = filled if in_place else np.empty(filled.shape, filled.dtype)
        swap = self._wire.calls.swap_parts if given.nbytes > BUNDLED_BYTES * count else self._wire.comm.Alltoall
        swap(buffers.bytes_of(given), buffers.bytes_of(target))
        if not in_place:
            filled[...] = target

    def Barrier(self) -> None:
        self._hook.admit()
        self._round(b"Barrier")

    def Split(self, color: int | None = 0, key: int = 0) -> Group | None:
        self._hook.admit()
        if not isinstance(key, int | np.integer) or not isinstance(color, int | np.integer | None):
            raise JobError(f"Split takes an int or None as the color, and an int as the key, not {color!r} and {key!r}")
        color = None if color is None or color == _UNDEFINED else int(color)
        if color is not None and color < 0:
            raise JobError(f"the color of Split cannot be negative, as {color} is: pass None to join no group")
        offers = self._share("Split", (color, int(key), self._hook.next_wire), range(self.count))
        colors, keys, free_numbers = zip(*offers, strict=True)
        self._hook.next_wire = max(free_numbers) + 1
        if color is None:
            return None
        ranks = sorted((rank for rank in range(self.count) if colors[rank] == color), key=keys.__getitem__)
        group = Collectives(self._hook, self._wire.among(ranks, max(free_numbers)))
        self._hook.at_end.append(group._expire)
        return group

    def _expire(self) -> None:
        self._wire.refuse_unreceived()
        self._wire.close()
        self._hook, self._wire = cast(Hook, _Expired()), cast(Wire, _Expired())
