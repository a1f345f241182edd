"""Blocks on their way to or from a worker."""

from collections import defaultdict
from collections.abc import Callable, Iterable
from functools import partial
from itertools import accumulate

from ebbtide.job import values
from ebbtide.job.api import JobError
from ebbtide.job.engine import Engine, Held
from ebbtide.protocol.peer import Acknowledge, Cleared, Delayed, Move, Prepare, Ready, Stock
from ebbtide.runtime.actions import Connect, Note, Reserve, Send, Ship, WorkerAction
from ebbtide.runtime.worker.buffers import LEAST_BYTES
from ebbtide.runtime.worker.copies import dump_block, size_of

BULK_BYTES = 64 << 10
DEADLINE_FACTOR = 3  # the coordinator is asked to allow this many times what building or warming up should take
SLOW_BUILD_S = 0.5  # a quicker one is within any deadline


class Cargo:
    """The worker's side of a handoff: blocks are built beforehand, and their state and variables go at the boundary."""

    def __init__(
        self, engine: Engine, out: list[WorkerAction], clock: Callable[[], float], fail: Callable[[str], None]
    ) -> None:
        self.schedule: Callable[[Callable[[], None]], None] = lambda build: build()  # a shell may run builds in slices
        self._engine, self._fail = engine, fail
        self._out = out
        self._clock = clock
        self.sizes: dict[int, int] = {}  # of the states
        self._plan = 0
        self._built: dict[int, Held | memoryview] = {}  # or the constant of a block that cannot be built until it comes
        self._build_s = 0.0
        self._coming: dict[int, int] = {}  # the size of each block whose constant has come
        self._reserved: bool | None = None  # whether there is memory ready for them; None until it is asked for
        self._preparing: tuple[int, Prepare] | None = None  # who asked, until it is answered
        self._unconnected: set[int] = set()
        self._arrived: defaultdict[int, list[tuple[Move, memoryview]]] = defaultdict(list)
        self._unacknowledged: dict[int, dict[int, Held]] = {}  # by iteration; kept whole until the new owner has them
        self._given_at: dict[int, float] = {}

    @property
    def awaiting(self) -> bool:
        """A block or an acknowledgement is on its way here."""
        return bool(self._unacknowledged) or self._engine.expecting

    def prepare(self, coordinator: int, order: Prepare) -> None:
        self._turn_to(order.plan)
        self._preparing = coordinator, order
        self._unconnected = set(order.peers)
        self._out.append(Connect(order.places, order.peers))
        self._ask_for_time()
        for block, seat in order.gives.items():
            held = self._engine.held[block]
            parts = values.dump_parts(held.constant)
            # Taking the road that the state will take opens it in good time.
            size = self.sizes.get(block, 0) + held.rank.saved_bytes
            self._out.append(Ship(seat, Stock(order.plan, block, size), parts, max(size_of(parts), size) > BULK_BYTES))
        self._answer_if_ready()

    def connected(self, seat: int) -> None:
        self._unconnected.discard(seat)
        self._answer_if_ready()

    def stock(self, head: Stock, body: memoryview) -> None:
        self._turn_to(head.plan)
        if head.plan == self._plan and head.block not in self._coming:
            self._coming[head.block] = head.state_bytes
            self.schedule(partial(self._build, head, body))

    def _build(self, head: Stock, body: memoryview) -> None:
        if head.plan != self._plan:
            return
        began = self._clock()
        try:
            built: Held | memoryview = self._engine.build(head.block, values.loads_apart(body))
        except JobError as error:
            if not isinstance(error.__cause__, OSError):
                self._fail(str(error))
                return
            built = body  # it may need a file that its owner keeps locked, as HDF5 does
        self._build_s = self._clock() - began
        if head.plan == self._plan:
            self._built[head.block] = built
            self._ask_for_time()
            self._answer_if_ready()

    def _ask_for_time(self) -> None:
        if self._preparing:
            coordinator, order = self._preparing
            build_s = max(self._build_s, self._engine.ranks.build_s) * len(set(order.takes) - self._built.keys())
            if build_s > SLOW_BUILD_S:
                self._out.append(Send([coordinator], Delayed(order.plan, DEADLINE_FACTOR * build_s)))

    def reserved(self, plan: int) -> None:
        if plan == self._plan:
            self._reserved = True
            self._answer_if_ready()

    def size(self, block: int) -> int:
        """Of the state of a block that is here or on its way, as last measured."""
        return self.sizes.get(block) or self._coming.get(block, 0)

    def give(self, iteration: int, owners: dict[int, int]) -> None:
        """Sends each block to its new owner."""
        if not owners:
            return
        self._out.append(Note("gave", {"iteration": iteration, "blocks": list(owners), "to": list(owners.values())}))
        self._given_at[iteration] = self._clock()
        kept = self._unacknowledged[iteration] = {}
        for block, seat in owners.items():
            held = kept[block] = self._engine.remove(block)
            variables = held.save_variables()
            held.rank.close()
            head = Move(iteration, block, held.outputs, size_of(variables))
            parts = [*dump_block(block, held.state), *variables]
            self._out.append(Ship(seat, head, parts, size_of(parts) > BULK_BYTES))

    def acknowledged(self, sender: int, ack: Acknowledge) -> Cleared | None:
        """Returns the news for the coordinator, if this was the last block of its boundary."""
        self._out.append(Note("acknowledged", {"iteration": ack.iteration, "block": ack.block, "by": sender}))
        kept = self._unacknowledged[ack.iteration]
        del kept[ack.block]
        if kept:
            return None
        del self._unacknowledged[ack.iteration]
        return Cleared(ack.iteration, self._clock() - self._given_at.pop(ack.iteration))

    def receive(self, sender: int, head: Move, body: memoryview) -> None:
        self._arrived[head.iteration].append((head, body))
        self.sizes[head.block] = len(body) - head.variable_bytes
        self._out.append(Note("took", {"iteration": head.iteration, "block": head.block, "from": sender}))
        self._out.append(Send([sender], Acknowledge(head.iteration, head.block)))

    def unpack(self, iteration: int) -> None:
        """Hands the engine what has arrived for this iteration. Not sooner, or a checkpoint would copy it twice."""
        for head, body in self._arrived.pop(iteration, ()):
            built, end = self._built.pop(head.block), len(body) - head.variable_bytes
            held = built if isinstance(built, Held) else self._engine.build(head.block, values.loads_apart(built))
            self._engine.adopt(held, values.loads_apart(body[:end]), body[end:], head.outputs)

    def measure(self, blocks: Iterable[int]) -> dict[int, int]:
        """Sizes the blocks, which also finds out early if a state could not be sent."""
        held = self._engine.held
        self.sizes = {block: size_of(dump_block(block, held[block].state)) for block in blocks}
        return {block: size + held[block].rank.saved_bytes for block, size in self.sizes.items()}

    def _turn_to(self, plan: int) -> None:
        if plan > self._plan:
            self._plan, self._preparing, self._reserved = plan, None, None
            self._built.clear()
            self._coming.clear()

    def _room_for(self, order: Prepare) -> list[int]:
        """Only as much as the worker grows by, or one that swaps its blocks would hold both sets from the start."""
        sizes = [size for size in self._coming.values() if size >= LEAST_BYTES]
        freed = sum(self.sizes.get(block, 0) for block in order.gives)
        return [size for size, total in zip(sizes, accumulate(sizes), strict=True) if total > freed]

    def _answer_if_ready(self) -> None:
        if not self._preparing or not self._built.keys() >= set(self._preparing[1].takes):
            return
        coordinator, order = self._preparing
        if self._reserved is None:
            large = self._room_for(order)
            self._reserved = not large
            if large:
                self._out.append(Reserve(order.plan, large))
        if self._reserved and not self._unconnected:
            self._preparing = None
            self._out.append(Send([coordinator], Ready(order.plan)))
