"""What the core has decided and not yet handed to its driver. `Batch` states the order in which it may take effect."""

import math
import traceback
from collections.abc import Iterable, Iterator, Mapping
from contextlib import contextmanager
from typing import Any

from msgspec import Struct

from ebbtide.control.core.records import Record, encode
from ebbtide.job.spec import CheckpointRef
from ebbtide.protocol.control import Directive, Orders
from ebbtide.scheduler.ledger_records import Actions, Launch
from ebbtide.store.records import MAX_STEP_BYTES, MAX_STEP_WRITES

Peer = str | tuple[str, int]  # a machine's agent, or a job's full id and the number of one of its tasks
Writes = dict[str, bytes | None]  # None deletes the key

PULSE = "pulse"  # a record with no content, which is written to prove leadership; also its write group


class StoreRequest(Struct, frozen=True):
    """Work on the checkpoint store, which the driver does in the background. Most kinds are in `store_requests`.

    A field `job` holds a full id (see `base.job_ids`).
    """


class Adopt(StoreRequest, frozen=True):
    """Look for a checkpoint that this attempt has stored, and that is newer than the last one recorded."""

    job: str
    term: int
    after: CheckpointRef | None
    must_be_whole: bool = False  # see `job_events.offers`


class Batch(Struct):
    """The output of one step of the core. **A decision is recorded before anyone acts on it.**

    The driver commits `steps` to the record store first: in order, each atomically, and each on condition that this
    controller still leads. Only when all are committed may it act on any other field of this batch, act on a later
    batch, or answer a request that the core handled before this batch was taken. If a commit fails, the driver drops
    the batch and the core. A crash may commit only the first few steps, and the core orders them so that this is safe.
    """

    steps: list[Writes] = []
    messages: dict[Peer, Orders | Directive | None] = {}  # None: the peer is gone. Repeat the newest as the heartbeat
    launch: list[Launch] = []  # pass the cloud's replies to these three to `Controller.machines`
    terminate: list[str] = []
    list_now: bool = False
    store_requests: list[StoreRequest] = []  # pass each outcome to `Controller.store_request_done`
    notes: list[tuple[str, dict[str, object]]] = []  # lines for the history
    handoffs: list[str] = []  # jobs that have entered a phase of a handoff
    changed: list[str] = []  # jobs whose state, log or scaling request has changed
    errors: list[str] = []  # tracebacks of bugs that were contained; a test should fail on any


class AbandonedError(Exception):
    """An error interrupted a change that cannot be undone. The driver must start again from the records."""


class Outbox:
    """Collects the next batch. Dicts stand for sets wherever order matters, so that a seeded run repeats exactly.

    Each write belongs to a **group**, usually a job's id. A group's writes are committed together or not at all.
    """

    def __init__(self, leader: int) -> None:
        self.leader = leader
        self.spare_bytes = math.inf  # the room in the record store for what can be done without, as the driver says
        self._batch = Batch()
        self._stale_orders: dict[str, None] = {}
        self._stale_directives: dict[str, None] = {}
        self._changed: dict[str, None] = {}
        self._groups: dict[str, dict[str, Record | None]] = {}
        self._sealed: list[Writes] = []
        self._last: dict[str, Record | None] = {}
        self._written: set[str] = set()  # the groups of the next batch, sealed or not
        self._taken: set[str] = set()  # those of the last batch, whose commit may be under way
        self._earlier: dict[str, Any] = {}  # by group, its owner as it was before the next batch's writes,
        self._earlier_taken: dict[str, Any] = {}  # and before the last batch's
        self._serial = 0
        self._failure: Exception | None = None

    @property
    def pending(self) -> bool:
        batch = self._batch
        marked = self._written or self._last or self._stale_orders or self._stale_directives or self._changed
        queued = batch.messages or batch.store_requests or batch.notes or batch.handoffs or batch.errors
        return bool(marked or queued or self._failure)

    def serial(self) -> int:
        """A number that rises with each call, within this leader term."""
        self._serial += 1
        return self._serial

    # Writes to the record store

    def write(self, group: str, key: str, record: Record | None) -> None:
        """The record is encoded later, as it stands when the group is sealed or the batch is taken."""
        self._groups.setdefault(group, {})[key] = record
        self._written.add(group)
        self._last.pop(key, None)  # or that earlier write would be committed over this one

    def write_last(self, key: str, record: Record | None) -> None:
        """The record is committed only after every group of the batch."""
        self._last[key] = record

    def take_spare(self, size: int) -> bool:
        """Whether a record of this size that is not essential may be written."""
        if fits := size <= self.spare_bytes:
            self.spare_bytes -= size
        return fits

    def prove_leadership(self) -> None:
        """Makes sure that the next batch writes something, so that it takes effect only if this controller leads."""
        self.write_last(PULSE, Record())

    def defer(self, group: str) -> None:
        """Has a group committed after the others that have been written so far."""
        self._groups[group] = self._groups.pop(group)

    def seal(self) -> None:
        """Has the groups so far committed as they now stand, and no later than whatever is written next."""
        self._sealed += map(_encoded, self._groups.values())
        self._groups = {}

    def backlog(self, group: str) -> int:
        """The number of the group's writes that wait for the next batch."""
        return len(self._groups.get(group, ()))

    def is_taken(self, group: str) -> bool:
        """Whether the group needs no later batch than the one that is being committed."""
        return group not in self._written and self._failure is None

    def is_recorded(self, group: str) -> bool:
        return self.is_taken(group) and group not in self._taken

    def committed(self) -> None:
        """The last batch that was taken is in the records."""
        self._taken, self._earlier_taken = set(), {}

    def keep_earlier(self, group: str, state: object) -> None:
        """Takes a copy of the group's owner, just before a change. It is kept if that change is the first to write."""
        if self.is_taken(group):
            self._earlier.setdefault(group, state)

    def forget_earlier(self, group: str, unless_written: bool = False) -> None:
        if not unless_written:
            self._earlier_taken.pop(group, None)
        if not (unless_written and group in self._written):
            self._earlier.pop(group, None)

    def earlier(self, group: str) -> Any:
        """The group's owner as it was just before its first write that is not yet committed, or None."""
        return None if self._failure else (self._earlier_taken if group in self._taken else self._earlier).get(group)

    # What happens once those writes are committed

    def send(self, peer: Peer, message: Orders | Directive | None) -> None:
        self._batch.messages[peer] = message

    def resend_orders(self, machines: Iterable[str]) -> None:
        """Has the next step build these machines' orders afresh."""
        for machine in machines:
            self._stale_orders[machine] = None

    def resend_directives(self, jobs: Iterable[str]) -> None:
        """Has the next step build these jobs' directives afresh."""
        for job in jobs:
            self._stale_directives[job] = None

    def take_stale(self) -> tuple[list[str], list[str]]:
        """The machines and the jobs whose messages are to be built afresh."""
        stale = list(self._stale_orders), list(self._stale_directives)
        self._stale_orders, self._stale_directives = {}, {}
        return stale

    def request(self, request: StoreRequest) -> None:
        self._batch.store_requests.append(request)

    def note(self, event: str, /, **facts: object) -> None:
        self._batch.notes.append((event, facts))

    def announce_handoff(self, job: str) -> None:
        self._batch.handoffs.append(job)

    def mark_changed(self, job: str) -> None:
        """Wakes the API calls that wait on this job."""
        self._changed[job] = None

    def take(self, ledger: Actions) -> Batch:
        """Ends the batch, adding the ledger's writes, its notes and its calls to the cloud.

        A crash part way must not leave a live task on a machine that is released, has a new agent or is unknown. So
        jobs are committed before machines, except for the machines that have just joined.
        """
        if self._failure is not None:
            raise AbandonedError("a change was left unfinished, so nothing more is recorded") from self._failure
        self.seal()
        groups: list[Writes] = [{key: ledger.writes[key]} for key in ledger.joined]
        groups += self._sealed
        groups += [{key: value} for key, value in _encoded(self._last).items()]
        groups.append(dict(ledger.writes))
        batch, self._batch = self._batch, Batch()
        batch.steps, batch.changed = _pack(groups), list(self._changed)
        batch.launch, batch.terminate, batch.list_now = ledger.launch, ledger.terminate, ledger.list_now
        # The history shows causes first: what befell machines, then what jobs did, then the releases that followed.
        pool: dict[bool, list[tuple[str, dict[str, object]]]] = {False: [], True: []}
        for one in ledger.notes:
            pool[one.is_planned].append(("pool", {"machine": one.machine, "kind": one.kind, "text": one.text}))
        batch.notes = [*pool[False], *batch.notes, *pool[True]]
        self._taken, self._earlier_taken = self._written, self._earlier
        self._written, self._earlier, self._sealed, self._last, self._changed = set(), {}, [], {}, {}
        return batch

    # Errors. No change is ever recorded or acted on half made: it is undone, or the whole batch is abandoned.

    def savepoint(self) -> tuple[int, int, int]:
        return len(self._batch.notes), len(self._batch.store_requests), len(self._batch.handoffs)

    def undo_to(self, savepoint: tuple[int, int, int]) -> None:
        """Drops the notes, store requests and handoffs since a savepoint. The caller rewrites its records."""
        batch, (notes, requests, handoffs) = self._batch, savepoint
        del batch.notes[notes:], batch.store_requests[requests:], batch.handoffs[handoffs:]

    @contextmanager
    def containing(self, subject: str) -> Iterator[None]:
        """Reports an error and goes on. Only for code that changes nothing, or is within `Job.transaction`."""
        try:
            yield
        except Exception as error:
            self._batch.errors.append(f"{subject}: {''.join(traceback.format_exception(error))}")

    @contextmanager
    def all_or_nothing(self) -> Iterator[None]:
        """For a change that cannot be undone. After an error in it no batch can be taken, whoever catches the error."""
        try:
            yield
        except Exception as error:
            self._failure = error
            raise


def _encoded(records: Mapping[str, Record | None]) -> Writes:
    return {key: None if record is None else encode(record) for key, record in records.items()}


def _pack(groups: Iterable[Writes]) -> list[Writes]:
    """As few commits as can be, each small enough to be atomic, with no group cut in two."""
    steps: list[Writes] = []
    room = 0
    for group in filter(None, groups):
        size = sum(len(key.encode()) + len(value or b"") for key, value in group.items())
        if size > room or len(steps[-1]) + len(group) > MAX_STEP_WRITES:
            steps.append({})
            room = MAX_STEP_BYTES
        steps[-1].update(group)
        room -= size
    return steps
