"""What the core has decided and not yet handed to its driver."""

import traceback
from collections.abc import Iterable, Mapping

from msgspec import Struct

from ebbtide.control.core.records import Record, encode
from ebbtide.pool.machines import Launch
from ebbtide.protocol.control import Directive, Orders
from ebbtide.protocol.jobs import CheckpointRef
from ebbtide.store.records import MAX_STEP_BYTES, MAX_STEP_WRITES

Peer = str | tuple[str, int]  # a machine's agent, or a job's coordinator seat
Writes = dict[str, bytes | None]

PULSE = "pulse"  # a record with no content, and its write group


class Chore(Struct, frozen=True):
    """Work on the checkpoint store, which the driver does in the background. Most kinds are in `chores`."""


class Discard(Chore, frozen=True):
    """Delete the code bundle, and any copied state, of a submission that was cut short."""

    job: str
    upload: str
    key: str


class Adopt(Chore, frozen=True):
    """Look for a checkpoint that this term has stored, and that is newer than the last one recorded."""

    job: str
    term: int
    after: CheckpointRef | None


class Batch(Struct):
    """Commit `steps` in order, each atomically. Nothing else in it, or in a later batch, may act or be seen before."""

    steps: list[Writes] = []
    messages: dict[Peer, Orders | Directive | None] = {}  # None: the peer is gone. Repeat the newest as the heartbeat
    launch: list[Launch] = []  # answer the cloud's replies to `Controller.cloud`
    terminate: list[str] = []
    list_now: bool = False
    chores: list[Chore] = []  # answer each to `Controller.chore_done`
    notes: list[tuple[str, dict[str, object]]] = []  # for the history
    handoffs: list[str] = []  # jobs that have entered a phase of a handoff
    changed: list[str] = []  # jobs whose state, log or request has changed
    errors: list[str] = []  # bugs that were contained; a test should fail on any


class Outbox:
    """Dicts stand for sets wherever order matters, so that a seeded run repeats exactly."""

    def __init__(self, leader: int) -> None:
        self.leader = leader
        self.batch = Batch()
        self.stale_machines: dict[str, None] = {}  # their orders must be rebuilt
        self.stale_jobs: dict[str, None] = {}  # their directives must be
        self.changed: dict[str, None] = {}
        self._groups: dict[str, dict[str, Record | None]] = {}
        self._sealed: list[tuple[str, Writes]] = []
        self._last: dict[str, Record | None] = {}
        self._taken: set[str] = set()  # groups that are sealed, or in the last batch, whose commit may be under way
        self._serial = 0

    @property
    def pending(self) -> bool:
        batch = self.batch
        marked = self._groups or self._last or self.stale_machines or self.stale_jobs or self.changed
        return bool(marked or batch.messages or batch.chores or batch.notes or batch.handoffs or batch.errors)

    def serial(self) -> int:
        self._serial += 1
        return self._serial

    def write(self, group: str, key: str, record: Record | None) -> None:
        """A group's writes land together or not at all. A record is encoded as it stands when the batch is taken."""
        self._groups.setdefault(group, {})[key] = record

    def write_last(self, key: str, record: Record | None) -> None:
        """Lands only after every group of the batch."""
        self._last[key] = record

    def prove_leadership(self) -> None:
        """Makes sure that the next batch writes something, so that it is released only if this controller leads."""
        self.write_last(PULSE, Record())

    def defer(self, group: str) -> None:
        """Makes a group land after those written so far."""
        self._groups[group] = self._groups.pop(group)

    def is_recorded(self, group: str) -> bool:
        return group not in self._groups and group not in self._taken

    def is_sealed(self, group: str) -> bool:
        """Whether it needs no later batch than the one under way."""
        return group not in self._groups

    def committed(self) -> None:
        """The last batch is in the records."""
        self._taken = set()

    def seal(self) -> None:
        """Makes the groups so far land as they now stand, and no later than whatever is written next."""
        self._sealed += [(name, _encoded(group)) for name, group in self._groups.items()]
        self._taken.update(self._groups)
        self._groups = {}

    def backlog(self, group: str) -> int:
        return len(self._groups.get(group, ()))

    def note(self, event: str, /, **facts: object) -> None:
        self.batch.notes.append((event, facts))

    def containing(self, subject: str) -> "_Containment":
        """An error over one job or machine must not stop the others."""
        return _Containment(self, subject)

    def take(self, ledger_writes: Mapping[str, bytes | None], joined: Iterable[str]) -> Batch:
        """A crash part way must not leave a live seat on a released machine, a new incarnation or an unknown machine.

        So jobs go first, but for the machines that have just `joined`.
        """
        self.seal()
        groups: list[Writes] = [{key: ledger_writes[key]} for key in joined]
        groups += [group for _, group in self._sealed]
        groups += [{key: value} for key, value in _encoded(self._last).items()]
        groups.append(dict(ledger_writes))
        batch, self.batch = self.batch, Batch()
        batch.steps = _pack(groups)
        batch.changed = list(self.changed)
        self._taken = {name for name, _ in self._sealed}
        self._sealed, self._last, self.changed = [], {}, {}
        return batch


class _Containment(Struct):
    """Entered for every report, so it is a class: `contextmanager` showed in the profile."""

    outbox: Outbox
    subject: str

    def __enter__(self) -> None:
        pass

    def __exit__(self, kind: object, error: BaseException | None, trace: object) -> bool:
        if not isinstance(error, Exception):
            return False
        self.outbox.batch.errors.append(f"{self.subject}: {''.join(traceback.format_exception(error))}")
        return True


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
