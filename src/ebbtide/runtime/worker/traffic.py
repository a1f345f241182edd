"""The part of a worker's state machine that carries its blocks' messages and collectives during one iteration.

Every message between workers is counted at both ends, so that the coordinator can tell a deadlock from a slow link.
"""

from collections.abc import Callable, Container, Mapping, Sequence
from typing import Any, Protocol

from msgspec import Struct

from ebbtide.job.api import JobError
from ebbtide.job.engine import alltoall, collectives
from ebbtide.job.engine.collectives import GATHER, WORLD, CollectiveResult, Contribution
from ebbtide.job.engine.core import Engine
from ebbtide.job.engine.fiber import LARGE_BYTES, RENDEZVOUS_BYTES, OutgoingMessage
from ebbtide.job.engine.mailbox import ALLTOALL, KIND_MASK, SOURCE_MASK
from ebbtide.job.engine.rendezvous import RendezvousMessage, Spans, ZeroCopySend
from ebbtide.protocol import peer
from ebbtide.runtime.actions import Send, Stream, WorkerAction
from ebbtide.runtime.collective_routes import Route, route_of
from ebbtide.runtime.worker import rendezvous
from ebbtide.runtime.worker.shared_allreduce import SharedAllreduce

TrafficMessage = peer.BlockMessages | peer.Fragment | peer.BuffersRead | peer.Contribute | peer.Resolve

_ROUTES_KEPT = 256


class Carrier(Protocol):
    """Takes a worker's traffic to the other workers. It never blocks, and may be called on a block's greenlet."""

    @property
    def writers(self) -> Container[int]:
        """The tasks for which `send` is so cheap that messages need not be batched. It encodes those at once."""

    def send(self, tasks: Sequence[int], message: TrafficMessage) -> None: ...

    def is_read_by(self, task: int) -> bool:
        """Whether that worker can read this one's memory."""

    def read(self, task: int, table: bytes, target: Spans, nbytes: int) -> None:
        """See `rendezvous.ReadMemory`."""


class _ActionCarrier:
    """The carrier of a worker that shares no memory: each message is a `Send` action."""

    writers = ()

    def __init__(self, out: list[WorkerAction]) -> None:
        self._out = out

    def send(self, tasks: Sequence[int], message: TrafficMessage) -> None:
        self._out.append(Send(tasks, message))

    def is_read_by(self, task: int) -> bool:
        return False

    def read(self, task: int, table: bytes, target: Spans, nbytes: int) -> None:
        raise OSError("this worker cannot read the memory of others")


class _Collective(Struct):
    """The contributions that this worker has received for one collective call."""

    parts: dict[int, Contribution] = {}  # by the worker that sent them
    route: Route | None = None  # known once this worker's own blocks have made the call
    merged: bool = False  # its own part now includes those of the workers below it


class Traffic:
    """Sends what the engine's blocks post, and delivers to them what arrives."""

    def __init__(
        self,
        task: int,
        engine: Engine,
        out: list[WorkerAction],
        clock: Callable[[], float],
        on_lost: Callable[[int, str], None],
    ) -> None:
        self._task, self._engine, self._out, self._clock = task, engine, out, clock
        self._reads = rendezvous.PendingReads(clock, on_lost)
        self.due_reads = self._reads.due
        self._shared, self._critical_path = engine.shared, engine.critical_path
        self._carrier: Carrier = _ActionCarrier(out)
        self._table: SharedAllreduce | None = None
        engine.shared.send_now = self._send_now
        self._epoch = self._iteration = self._large_sent = 0
        self._owners: list[int] = []
        self._machines: dict[int, str] = {}  # of the members
        self._routes: dict[tuple[Sequence[int], bool], Route] = {}  # by the group's blocks, and whether bulky
        self._unread: dict[int, ZeroCopySend] = {}
        self._streamed: dict[tuple[int, int], rendezvous.StreamedMessage] = {}  # by sender and number
        self._collectives: dict[tuple[int, int], _Collective] = {}  # by group and turn
        self._awaited: dict[int, tuple[Route, Contribution]] = {}  # by group, those whose result comes from above
        self.sent = self.received = self.posted_bytes = 0
        # Blocks that send large messages to other machines run first, so that those travel while the rest compute.
        self.remote_senders: set[int] = set()

    def use(self, carrier: Carrier, table: SharedAllreduce) -> None:
        self._carrier, self._table = carrier, table

    def begin_epoch(self, epoch: peer.Epoch, places: Mapping[int, peer.Place]) -> None:
        self._epoch, self._owners, self._routes = epoch.number, epoch.owners, {}
        self._machines = {task: places[task].machine for task in set(epoch.owners)}
        self._critical_path.restart(epoch.owners, self._task)
        if self._table:
            together = len(self._machines) > 1 and set(self._machines.values()) == {places[self._task].machine}
            self._table.begin_epoch(self._task, epoch.owners if together else [])

    def begin(self, iteration: int) -> None:
        self._iteration, self.remote_senders = iteration, set()
        self.sent = self.received = self.posted_bytes = 0

    def end(self) -> None:
        """This worker's blocks have all returned. Raises JobError if others wait for them in a collective."""
        for collective in self._collectives.values():
            raise self._skipped_collective(next(iter(collective.parts.values())))

    def too_late(self, message: TrafficMessage) -> JobError:
        """The error for a message of an iteration that this worker has finished."""
        if isinstance(message, peer.Contribute):
            return self._skipped_collective(message.contribution)
        assert isinstance(message, peer.BlockMessages), (
            "no block returns while a large send or a collective of its own is open"
        )
        key, destination, *_ = message.messages[0]
        if key & KIND_MASK == ALLTOALL:
            return alltoall.unjoined(message.iteration, key, destination)
        return JobError(
            f"block {key & SOURCE_MASK} sent block {destination} a message in {collectives.when(message.iteration)}, "
            "which it never received: the blocks' exchanges do not match"
        )

    def _skipped_collective(self, made: Contribution) -> JobError:
        return collectives.mismatch(made.iteration, made.block, made.call, min(self._engine.held), None)

    def send(self) -> None:
        """Sends on what the blocks have posted."""
        engine = self._engine
        if self._shared.outbox:
            self._send_messages(*engine.take_timed_outbox())
        while contribution := engine.take_contribution():
            self._contribute(contribution)

    def receive(self, sender: int, message: TrafficMessage) -> None:
        self.received += 1
        if type(message) is peer.BlockMessages:
            assert message.epoch == self._epoch, "an iteration has one epoch"
            for key, destination, payload, arrival_s in message.messages:
                pending = payload if isinstance(payload, bytes) else self._accept_rendezvous(sender, payload)
                self._engine.deliver(key, destination, pending, arrival_s)
        elif type(message) is peer.Contribute:
            self._add_part(sender, message.contribution, None)
        elif type(message) is peer.Resolve:
            if message.table and self._table:
                self._table.accept(sender, message.table)
            self._resolve(*self._awaited.pop(message.result.group), message.result)
        elif type(message) is peer.Fragment:
            streamed = self._streamed[sender, message.number]
            streamed.add(message.pieces)
            if not streamed.missing:
                del self._streamed[sender, message.number]
        elif type(message) is peer.BuffersRead:
            for number in message.numbers:
                self._unread.pop(number).release()

    def read(self) -> None:
        """Copies the large messages that blocks are ready for out of their senders' memory."""
        for task, numbers in self._reads.carry_out(self._carrier.read).items():
            self._post([task], peer.BuffersRead(self._iteration, numbers))

    def _post(self, tasks: Sequence[int], message: TrafficMessage) -> None:
        self._carrier.send(tasks, message)
        self.sent += len(tasks)

    # Messages from block to block.

    def _send_now(self, key: int, destination: int, payload: bytes | memoryview) -> bool:
        task = self._owners[destination]
        if task not in self._carrier.writers:
            return False
        self.sent += 1
        self.posted_bytes += len(payload)
        entry: Any = key, destination, payload, self._critical_path.send()  # the carrier encodes a view at once
        self._carrier.send((task,), peer.BlockMessages(self._iteration, self._epoch, [entry]))
        return True

    def _send_messages(self, messages: list[OutgoingMessage], sent_s: list[float]) -> None:
        machines, here = self._machines, self._machines[self._task]
        batches: dict[int, list[tuple[int, int, bytes | peer.Large, float]]] = {}
        streams: list[Stream] = []
        for (key, destination, payload), arrival_s in zip(messages, sent_s, strict=True):
            task = self._owners[destination]
            size = len(payload) if isinstance(payload, bytes) else payload.nbytes
            self.posted_bytes += size
            arrival_s = self._critical_path.cross(arrival_s, size, task)
            if machines[task] != here and size > LARGE_BYTES:
                self.remote_senders.add(key & SOURCE_MASK)
            wire = payload if isinstance(payload, bytes) else self._start_rendezvous(task, payload, streams)
            batches.setdefault(task, []).append((key, destination, wire, arrival_s))
        for task, batch in batches.items():
            self._post([task], peer.BlockMessages(self._iteration, self._epoch, batch))
        self._out += streams

    def _start_rendezvous(self, task: int, pending: ZeroCopySend, streams: list[Stream]) -> bytes | peer.Large:
        if pending.nbytes < RENDEZVOUS_BYTES:
            data = b"".join(pending.spans.views())
            pending.release()
            return data
        self._large_sent += 1
        if self._carrier.is_read_by(task):
            self._unread[self._large_sent] = pending
            return peer.Large(self._large_sent, pending.nbytes, pending.spans.table().tobytes())
        streams.append(Stream(task, rendezvous.fragments(self._iteration, self._large_sent, pending)))
        self.sent += rendezvous.count_fragments(pending.nbytes)
        return peer.Large(self._large_sent, pending.nbytes, b"")

    def _accept_rendezvous(self, sender: int, large: peer.Large) -> RendezvousMessage:
        if large.table:
            return rendezvous.RemoteMessage(self._reads, sender, large)
        streamed = self._streamed[sender, large.number] = rendezvous.StreamedMessage(large.nbytes, self._clock)
        return streamed

    # Collectives.

    def _route(self, group: int) -> Route:
        local_group = self._shared.local_groups[group]
        if (route := self._routes.get(name := (local_group.members, local_group.bulky))) is None:
            if len(self._routes) >= _ROUTES_KEPT:
                self._routes.clear()
            machines = self._machines
            if group != WORLD:
                machines = {task: machines[task] for task in map(self._owners.__getitem__, local_group.members)}
            route = self._routes[name] = route_of(
                self._task, machines, local_group.bulky, self._critical_path.collective_s(machines)
            )
        return route

    @property
    def table_is_full(self) -> bool:
        return self._table is not None and self._table.is_full()

    def on_table(self, outcome: CollectiveResult | Contribution) -> None:
        """Takes the result from `SharedAllreduce`, or a contribution that must go as a message after all."""
        if isinstance(outcome, CollectiveResult):
            self._end_collective(self._route(WORLD), outcome)
        else:
            self._send_part(outcome)

    def _contribute(self, own: Contribution) -> None:
        table = self._table
        if table is not None and table.in_use and own.group == WORLD:
            # The deadlock detector compares messages sent and received. Count a shared-memory reduction as one of each,
            # so that it sees progress and no message in flight.
            self.sent += 1
            self.received += 1
            if table.enter(own):
                return
        self._send_part(own)

    def _send_part(self, own: Contribution) -> None:
        route = self._route(own.group)
        if route.below or route.above is None:
            self._add_part(self._task, own, route)
        else:
            self._pass_up(route, own)

    def _pass_up(self, route: Route, branch: Contribution) -> None:
        assert route.above is not None
        self._awaited[branch.group] = route, branch
        self._post([route.above], peer.Contribute(self._iteration, branch))

    def _add_part(self, sender: int, part: Contribution, route: Route | None) -> None:
        name = part.group, part.turn  # another node leader can be one call ahead
        if (collective := self._collectives.get(name)) is None:
            collective = self._collectives[name] = _Collective()
        parts = collective.parts
        parts[sender] = part
        route = collective.route = route or collective.route
        if route is None:
            return
        task = self._task
        if not collective.merged:
            if len(parts) <= len(route.below) or (route.others and not all(map(parts.__contains__, route.below))):
                return
            collective.merged = True
            parts[task] = collectives.merge([parts[task], *map(parts.pop, route.below)])
            if route.others:
                self._post(route.others, peer.Contribute(self._iteration, parts[task]))
        if len(parts) <= len(route.others):
            return
        del self._collectives[name]
        if route.above is not None:
            self._pass_up(route, parts[task])
        else:
            whole = collectives.merge([parts[task], *map(parts.pop, route.others)]) if route.others else parts[task]
            self._resolve(route, whole, collectives.conclude(whole))

    def _resolve(self, route: Route, branch: Contribution, result: CollectiveResult) -> None:
        if below := route.below:
            passed_on = result
            if branch.call.name == GATHER:  # a gather's result goes only down the branch that holds its root
                root = self._shared.local_groups[result.group].members[branch.call.root]
                if (towards_root := route.towards(self._owners[root])) is not None:
                    self._post([towards_root], peer.Resolve(self._iteration, result))
                below = [task for task in below if task != towards_root]
                passed_on = CollectiveResult(result.group, [], 0, result.latest_s)
            offer = self._table.offer(branch) if self._table and result.group == WORLD else None
            self._post(below, peer.Resolve(self._iteration, passed_on, offer))
        self._end_collective(route, result)

    def _end_collective(self, route: Route, result: CollectiveResult) -> None:
        self._critical_path.collective(result.latest_s + route.ideal_s)
        self._engine.resolve(result)
