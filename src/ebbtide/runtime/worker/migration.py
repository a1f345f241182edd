"""The worker's side of a handoff: it moves blocks to and from other workers.

On `Prepare`, an old owner sends each departing block's constant (`Prefetch`), and the new owner builds the block while
the job iterates. At the boundary the state, variables and files follow (`Move`). The old owner keeps each block
until the new one sends `Acknowledge`, and reports `Cleared` to the coordinator after the last.
"""

from collections import defaultdict
from collections.abc import Callable, Iterable
from functools import partial

import msgspec

from ebbtide.arithmetic.libraries import imports
from ebbtide.job import values
from ebbtide.job.api import JobError
from ebbtide.job.engine.core import Engine, HeldBlock
from ebbtide.job.output import Emitted
from ebbtide.protocol.files import CarriedFile
from ebbtide.protocol.peer import Acknowledge, Cleared, Delayed, Move, Prefetch, Prepare, Ready
from ebbtide.runtime.actions import Connect, Note, Send, SendPayload, WorkerAction
from ebbtide.runtime.worker.copies import dump_block, size_of
from ebbtide.runtime.worker.workdir import Files

BULK_BYTES = 64 << 10  # a larger payload takes the bulk channel
DEADLINE_FACTOR = 3  # the coordinator is asked to allow this many times what building or warming up should take
SLOW_BUILD_S = 0.5  # a quicker build needs no extension of the deadline

_decode_belongings = msgspec.msgpack.Decoder(tuple[list[Emitted], list[CarriedFile]]).decode


class Migration:
    """The blocks that are on their way to or from one worker."""

    def __init__(
        self,
        engine: Engine,
        out: list[WorkerAction],
        clock: Callable[[], float],
        fail: Callable[[JobError], None],
        schedule_build: Callable[[Callable[[], None]], None],
        files: Files,
    ) -> None:
        self._files = files
        self._engine, self._fail, self._schedule_build = engine, fail, schedule_build
        self._out = out
        self._clock = clock
        self._sizes: dict[int, int] = {}  # of each block's state, as last measured
        self._handoff_id = 0
        # By block: its build, or the constant of a block that cannot be built until it comes.
        self._built: dict[int, HeldBlock | memoryview] = {}
        self._build_s = 0.0
        self._coming: dict[int, int] = {}  # the size of each block whose constant has come
        self._preparing: tuple[int, Prepare] | None = None  # the coordinator and its order, until `Ready` is sent
        self._unconnected: set[int] = set()
        self._arrived: defaultdict[int, list[tuple[Move, memoryview]]] = defaultdict(list)
        # By iteration: the blocks that were sent, which are kept whole until the new owner has them.
        self._unacknowledged: dict[int, dict[int, HeldBlock]] = {}
        self._given_at: dict[int, float] = {}

    @property
    def awaiting(self) -> bool:
        """Whether a block or an acknowledgement is on its way here."""
        return bool(self._unacknowledged) or self._engine.expecting

    def prepare(self, coordinator: int, order: Prepare) -> None:
        self._follow_handoff(order.handoff_id)
        self._preparing = coordinator, order
        self._unconnected = set(order.peers)
        self._out.append(Connect(order.places, order.peers))
        self._ask_for_time()
        for block, task in order.gives.items():
            held = self._engine.held[block]
            parts = values.dump_parts(held.constant)
            # The constant takes the channel that the state will take, which opens that channel in good time.
            size = self._sizes.get(block, 0) + held.rank.saved_bytes
            head = Prefetch(order.handoff_id, block, size, held.rank.may_be_built_ahead)
            self._out.append(SendPayload(task, head, parts, max(size_of(parts), size) > BULK_BYTES))
        self._answer_if_ready()

    def connected(self, task: int) -> None:
        self._unconnected.discard(task)
        self._answer_if_ready()

    def prefetch(self, head: Prefetch, body: memoryview) -> None:
        """Has a block built from its constant, ahead of its state."""
        self._follow_handoff(head.handoff_id)
        if head.handoff_id == self._handoff_id and head.block not in self._coming:
            self._coming[head.block] = head.state_bytes
            self._schedule_build(partial(self._build, head, body))

    def _build(self, head: Prefetch, body: memoryview) -> None:
        if head.handoff_id != self._handoff_id:
            return
        began = self._clock()
        try:
            built = self._engine.build(head.block, values.loads_apart(body)) if head.may_build else body
        except JobError as error:
            if not isinstance(error.__cause__, OSError):
                self._fail(error)
                return
            built = body  # build it later: it may need a file that its old owner keeps locked, as HDF5 does
        self._build_s = self._clock() - began
        if head.handoff_id == self._handoff_id:
            self._built[head.block] = built
            self._ask_for_time()
            self._answer_if_ready()

    def _ask_for_time(self) -> None:
        if self._preparing:
            coordinator, order = self._preparing
            build_s = max(self._build_s, self._engine.ranks.build_s) * len(set(order.takes) - self._built.keys())
            if build_s > SLOW_BUILD_S:
                self._out.append(Send([coordinator], Delayed(order.handoff_id, DEADLINE_FACTOR * build_s)))

    def size(self, block: int) -> int:
        """The size of the state of a block that is here or on its way, as last measured."""
        return self._sizes.get(block) or self._coming.get(block, 0)

    def give(self, iteration: int, owners: dict[int, int]) -> None:
        """Sends each block to its new owner."""
        if not owners:
            return
        self._out.append(Note("gave", {"iteration": iteration, "blocks": list(owners), "to": list(owners.values())}))
        self._given_at[iteration] = self._clock()
        kept = self._unacknowledged[iteration] = {block: self._engine.remove(block) for block in owners}
        variables = {block: held.save_variables() for block, held in kept.items()}
        states = {block: held.readable_state for block, held in kept.items()}
        files = self._files.take(kept, self._engine.held)
        for block, task in owners.items():
            staged = [file.staged for file in files.get(block, ()) if file.staged]
            belongings = msgspec.msgpack.encode((kept[block].outputs, files.pop(block, [])))
            head = Move(iteration, block, len(belongings), size_of(variables[block]), imports.unused())
            parts = [*dump_block(block, states[block]), *variables[block], belongings]
            self._out.append(SendPayload(task, head, parts, bool(staged) or size_of(parts) > BULK_BYTES, staged))

    def acknowledged(self, sender: int, ack: Acknowledge) -> Cleared | None:
        """Frees the block. Returns a `Cleared` for the coordinator if it was the last of its boundary."""
        self._out.append(Note("acknowledged", {"iteration": ack.iteration, "block": ack.block, "by": sender}))
        kept = self._unacknowledged[ack.iteration]
        del kept[ack.block]
        if kept:
            return None
        del self._unacknowledged[ack.iteration]
        return Cleared(ack.iteration, self._clock() - self._given_at.pop(ack.iteration))

    def receive(self, sender: int, head: Move, body: memoryview) -> None:
        self._arrived[head.iteration].append((head, body))
        imports.narrow(head.unused_libraries)
        self._sizes[head.block] = len(body) - head.variable_bytes - head.belongings_bytes
        self._out.append(Note("took", {"iteration": head.iteration, "block": head.block, "from": sender}))
        self._out.append(Send([sender], Acknowledge(head.iteration, head.block)))

    def unpack(self, iteration: int) -> None:
        """Hands the engine the blocks that have arrived for this iteration.

        Call it only once the boundary's checkpoint copies are made, since the old owners have copied these blocks.
        """
        for head, body in self._arrived.pop(iteration, ()):
            built, end = self._built.pop(head.block), len(body) - head.belongings_bytes
            outputs, files = _decode_belongings(body[end:])
            early, constant = (
                (built, built.constant) if isinstance(built, HeldBlock) else (None, values.loads_apart(built))
            )
            build = partial(self._engine.build, constant=constant)
            state, variables = body[: end - head.variable_bytes], body[end - head.variable_bytes : end]
            saved = {head.block: variables}
            (held,) = self._files.receive(files, {head.block: early}, build, self._engine.held, saved).values()
            self._engine.adopt(held, values.loads_apart(state), variables, outputs)

    def measure(self, blocks: Iterable[int]) -> dict[int, int]:
        """Returns the blocks' sizes. It serialises their states, so one that could not be sent fails early."""
        held = self._engine.held
        self._sizes = {block: size_of(dump_block(block, held[block].state)) for block in blocks}
        return {block: size + held[block].rank.saved_bytes for block, size in self._sizes.items()}

    def _follow_handoff(self, handoff_id: int) -> None:
        if handoff_id > self._handoff_id:
            self._handoff_id, self._preparing = handoff_id, None
            self._built.clear()
            self._coming.clear()

    def _answer_if_ready(self) -> None:
        if not self._preparing or self._unconnected:
            return
        coordinator, order = self._preparing
        if self._built.keys() >= set(order.takes):
            self._preparing = None
            self._out.append(Send([coordinator], Ready(order.handoff_id)))
