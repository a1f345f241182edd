"""The part of a worker's state machine that carries its blocks' messages and collectives during one iteration.

Every message between workers is counted at both ends, so that the coordinator can tell a deadlock from a slow link.
"""

from collections.abc import Callable, Container, Mapping, Sequence
from typing import Any, Protocol

from msgspec import Struct

from ebbtide.job import alltoall, collectives
from ebbtide.job.api import JobError
from ebbtide.job.collectives import GATHER, WORLD, Contribution, Verdict
from ebbtide.job.engine import Engine
from ebbtide.job.fiber import LARGE_BYTES, LEND_BYTES, Letter
from ebbtide.job.loans import Lent, Loan, Spans
from ebbtide.job.mailbox import KIND_MASK, SOURCE_MASK, TILES
from ebbtide.protocol import peer
from ebbtide.runtime.actions import Send, Stream, WorkerAction
from ebbtide.runtime.relay import Route, route_of
from ebbtide.runtime.worker import lending
from ebbtide.runtime.worker.table_reductions import TableReductions

TrafficMessage = peer.Letters | peer.Fragment | peer.Returned | peer.Contribute | peer.Resolve

_ROUTES_KEPT = 256


class Carrier(Protocol):
    """Takes a worker's traffic to the other workers. It never blocks, and may be called on a block's greenlet."""

    @property
    def writers(self) -> Container[int]:
        """The seats for which `send` is so cheap that letters need not be saved up. It encodes those at once."""

    def send(self, seats: Sequence[int], message: TrafficMessage) -> None: ...

    def is_read_by(self, seat: int) -> bool:
        """Whether that worker can read this one's memory."""

    def read(self, seat: int, table: bytes, target: Spans, nbytes: int) -> None:
        """See `lending.ReadMemory`."""


class _ByActions:
    """The carrier of a worker that shares no memory: each message is a `Send` action."""

    writers = ()

    def __init__(self, out: list[WorkerAction]) -> None:
        self._out = out

    def send(self, seats: Sequence[int], message: TrafficMessage) -> None:
        self._out.append(Send(seats, message))

    def is_read_by(self, seat: int) -> bool:
        return False

    def read(self, seat: int, table: bytes, target: Spans, nbytes: int) -> None:
        raise OSError("this worker cannot read the memory of others")


class _Collective(Struct):
    """What this worker has heard of one collective call."""

    parts: dict[int, Contribution] = {}  # by the worker that sent them
    route: Route | None = None  # known once this worker's own blocks have made the call
    merged: bool = False  # its own part now includes those of the workers below it


class Traffic:
    """Turns what the engine's blocks send into actions, and hands them what arrives."""

    def __init__(
        self,
        seat: int,
        engine: Engine,
        out: list[WorkerAction],
        clock: Callable[[], float],
        on_lost: Callable[[int, str], None],
    ) -> None:
        self._seat, self._engine, self._out, self._clock = seat, engine, out, clock
        self._reads = lending.Reads(clock, on_lost)
        self.due_reads = self._reads.due
        self._board, self._ideal = engine.board, engine.ideal
        self._carrier: Carrier = _ByActions(out)
        self._table: TableReductions | None = None
        engine.board.send_now = self._send_now
        self._epoch = self._iteration = self._loans = 0
        self._owners: list[int] = []
        self._machines: dict[int, str] = {}  # of the members
        self._routes: dict[tuple[Sequence[int], bool], Route] = {}  # by the group's blocks, and whether bulky
        self._lent: dict[int, Lent] = {}
        self._streamed: dict[tuple[int, int], lending.Streamed] = {}  # by sender and number
        self._collectives: dict[tuple[int, int], _Collective] = {}  # by group and turn
        self._awaited: dict[int, tuple[Route, Contribution]] = {}  # by group, those whose verdict comes from above
        self.sent = self.received = self.posted_bytes = 0
        # Blocks that send large letters to another machine. They go first, so that those travel while the rest compute.
        self.outposts: set[int] = set()

    def use(self, carrier: Carrier, table: TableReductions) -> None:
        self._carrier, self._table = carrier, table

    def take_up(self, epoch: peer.Epoch, places: Mapping[int, peer.Place]) -> None:
        self._epoch, self._owners, self._routes = epoch.number, epoch.owners, {}
        self._machines = {seat: places[seat].machine for seat in set(epoch.owners)}
        self._ideal.restart(epoch.owners, self._seat)
        if self._table:
            together = len(self._machines) > 1 and set(self._machines.values()) == {places[self._seat].machine}
            self._table.take_up(self._seat, epoch.owners if together else [])

    def begin(self, iteration: int) -> None:
        self._iteration, self.outposts = iteration, set()
        self.sent = self.received = self.posted_bytes = 0

    def end(self) -> None:
        """This worker's blocks have all returned. Raises JobError if others wait for them in a collective."""
        for collective in self._collectives.values():
            raise self._unjoined(next(iter(collective.parts.values())))

    def too_late(self, message: TrafficMessage) -> JobError:
        """The error for a message of an iteration that this worker has finished."""
        if isinstance(message, peer.Contribute):
            return self._unjoined(message.contribution)
        assert isinstance(message, peer.Letters), "no block returns while a loan or a collective of its own is open"
        key, destination, *_ = message.letters[0]
        if key & KIND_MASK == TILES:
            return alltoall.unjoined(message.iteration, key, destination)
        return JobError(
            f"block {key & SOURCE_MASK} sent block {destination} a message in {collectives.when(message.iteration)}, "
            "which it never received: the blocks' exchanges do not match"
        )

    def _unjoined(self, made: Contribution) -> JobError:
        return collectives.mismatch(made.iteration, made.block, made.call, min(self._engine.held), None)

    def send(self) -> None:
        """Sends on what the blocks have posted."""
        engine = self._engine
        if self._board.letters:
            self._send_letters(*engine.take_timed_letters())
        while contribution := engine.take_contribution():
            self._contribute(contribution)

    def receive(self, sender: int, message: TrafficMessage) -> None:
        self.received += 1
        if type(message) is peer.Letters:
            assert message.epoch == self._epoch, "an iteration has one epoch"
            for key, destination, payload, arrival_s in message.letters:
                loan = payload if isinstance(payload, bytes) else self._borrow(sender, payload)
                self._engine.deliver(key, destination, loan, arrival_s)
        elif type(message) is peer.Contribute:
            self._hear(sender, message.contribution, None)
        elif type(message) is peer.Resolve:
            if message.table and self._table:
                self._table.accept(sender, message.table)
            self._resolve(*self._awaited.pop(message.verdict.group), message.verdict)
        elif type(message) is peer.Fragment:
            streamed = self._streamed[sender, message.number]
            streamed.add(message.pieces)
            if not streamed.missing:
                del self._streamed[sender, message.number]
        elif type(message) is peer.Returned:
            for number in message.numbers:
                self._lent.pop(number).give_back()

    def read(self) -> None:
        """Copies the large messages that blocks are ready for out of their senders' memory."""
        for seat, numbers in self._reads.carry_out(self._carrier.read).items():
            self._post([seat], peer.Returned(self._iteration, numbers))

    def _post(self, seats: Sequence[int], message: TrafficMessage) -> None:
        self._carrier.send(seats, message)
        self.sent += len(seats)

    # Messages from block to block.

    def _send_now(self, key: int, destination: int, payload: bytes | memoryview) -> bool:
        seat = self._owners[destination]
        if seat not in self._carrier.writers:
            return False
        self.sent += 1
        self.posted_bytes += len(payload)
        letter: Any = key, destination, payload, self._ideal.send()  # a view is encoded as bytes are, and at once
        self._carrier.send((seat,), peer.Letters(self._iteration, self._epoch, [letter]))
        return True

    def _send_letters(self, letters: list[Letter], sent_s: list[float]) -> None:
        machines, here = self._machines, self._machines[self._seat]
        batches: dict[int, list[tuple[int, int, bytes | peer.Large, float]]] = {}
        streams: list[Stream] = []
        for (key, destination, payload), arrival_s in zip(letters, sent_s, strict=True):
            seat = self._owners[destination]
            size = len(payload) if isinstance(payload, bytes) else payload.nbytes
            self.posted_bytes += size
            arrival_s = self._ideal.cross(arrival_s, size, seat)
            if machines[seat] != here and size > LARGE_BYTES:
                self.outposts.add(key & SOURCE_MASK)
            wire = payload if isinstance(payload, bytes) else self._lend(seat, payload, streams)
            batches.setdefault(seat, []).append((key, destination, wire, arrival_s))
        for seat, batch in batches.items():
            self._post([seat], peer.Letters(self._iteration, self._epoch, batch))
        self._out += streams

    def _lend(self, seat: int, loan: Lent, streams: list[Stream]) -> bytes | peer.Large:
        if loan.nbytes < LEND_BYTES:
            data = b"".join(loan.spans.views())
            loan.give_back()
            return data
        self._loans += 1
        if self._carrier.is_read_by(seat):
            self._lent[self._loans] = loan
            return peer.Large(self._loans, loan.nbytes, loan.spans.table().tobytes())
        streams.append(Stream(seat, lending.fragments(self._iteration, self._loans, loan)))
        self.sent += lending.count_fragments(loan.nbytes)
        return peer.Large(self._loans, loan.nbytes, b"")

    def _borrow(self, sender: int, large: peer.Large) -> Loan:
        if large.table:
            return lending.Borrowed(self._reads, sender, large)
        streamed = self._streamed[sender, large.number] = lending.Streamed(large.nbytes, self._clock)
        return streamed

    # Collectives.

    def _route(self, group: int) -> Route:
        team = self._board.teams[group]
        if (route := self._routes.get(name := (team.members, team.bulky))) is None:
            if len(self._routes) >= _ROUTES_KEPT:
                self._routes.clear()
            machines = self._machines
            if group != WORLD:
                machines = {seat: machines[seat] for seat in map(self._owners.__getitem__, team.members)}
            route = self._routes[name] = route_of(self._seat, machines, team.bulky, self._ideal.collective_s(machines))
        return route

    @property
    def table_is_full(self) -> bool:
        return self._table is not None and self._table.is_full()

    def on_table(self, outcome: Verdict | Contribution) -> None:
        """Takes what `TableReductions.conclude` has returned."""
        if isinstance(outcome, Verdict):
            self._end_collective(self._route(WORLD), outcome)
        else:
            self._send_part(outcome)

    def _contribute(self, own: Contribution) -> None:
        table = self._table
        if table is not None and table.in_use and own.group == WORLD:
            # The coordinator must see that this worker has moved. A row is never in flight, so both counts go up.
            self.sent += 1
            self.received += 1
            if table.enter(own):
                return
        self._send_part(own)

    def _send_part(self, own: Contribution) -> None:
        route = self._route(own.group)
        if route.below or route.above is None:
            self._hear(self._seat, own, route)
        else:
            self._pass_up(route, own)

    def _pass_up(self, route: Route, branch: Contribution) -> None:
        assert route.above is not None
        self._awaited[branch.group] = route, branch
        self._post([route.above], peer.Contribute(self._iteration, branch))

    def _hear(self, sender: int, part: Contribution, route: Route | None) -> None:
        name = part.group, part.turn  # another leader can be one turn ahead
        if (collective := self._collectives.get(name)) is None:
            collective = self._collectives[name] = _Collective()
        parts = collective.parts
        parts[sender] = part
        route = collective.route = route or collective.route
        if route is None:
            return
        seat = self._seat
        if not collective.merged:
            if len(parts) <= len(route.below) or (route.others and not all(map(parts.__contains__, route.below))):
                return
            collective.merged = True
            parts[seat] = collectives.merge([parts[seat], *map(parts.pop, route.below)])
            if route.others:
                self._post(route.others, peer.Contribute(self._iteration, parts[seat]))
        if len(parts) <= len(route.others):
            return
        del self._collectives[name]
        if route.above is not None:
            self._pass_up(route, parts[seat])
        else:
            whole = collectives.merge([parts[seat], *map(parts.pop, route.others)]) if route.others else parts[seat]
            self._resolve(route, whole, collectives.conclude(whole))

    def _resolve(self, route: Route, branch: Contribution, verdict: Verdict) -> None:
        if below := route.below:
            passed_on = verdict
            if branch.call.name == GATHER:  # what one block gathers goes down its own branch alone
                root = self._board.teams[verdict.group].members[branch.call.root]
                if (needy := route.towards(self._owners[root])) is not None:
                    self._post([needy], peer.Resolve(self._iteration, verdict))
                below = [seat for seat in below if seat != needy]
                passed_on = Verdict(verdict.group, [], 0, verdict.latest_s)
            offer = self._table.offer(branch) if self._table and verdict.group == WORLD else None
            self._post(below, peer.Resolve(self._iteration, passed_on, offer))
        self._end_collective(route, verdict)

    def _end_collective(self, route: Route, verdict: Verdict) -> None:
        self._ideal.collective(verdict.latest_s + route.ideal_s)
        self._engine.resolve(verdict)
