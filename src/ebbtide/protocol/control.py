"""Messages between the controller and its agents and coordinators.

Each one states its sender's whole wish or view, and is sent on any change and again every `BEAT_S` (by the controller,
every other). So one that is lost, late or repeated does no harm. Agents and coordinators dial; only the leading
controller keeps the link.

A **seat** is one process of one job: a worker or a coordinator. Its number is never used twice in a job. It belongs to
one term, lives on one machine and is started at most once. A worker's seat takes a slot; a coordinator's does not.

`(leader, serial)` orders what controllers say, and a receiver ignores anything older than what it has seen. `leader`
rises with each change of leadership.
"""

from typing import Literal

from msgspec import Struct

from ebbtide.net.identity import Identity
from ebbtide.policy.load import Load
from ebbtide.protocol.jobs import CheckpointRef, JobSpec, Limits
from ebbtide.store.blobs import BlobsSpec

BEAT_S = 1.0
ABANDONED_S = 90.0  # a machine that hears no controller and serves no live job for this long powers itself off
VOUCH_EVERY_S = 10.0  # a live job's coordinator tells each member so at least this often
SAVE_EVERY_S = 10.0  # policy seconds; with the boundaries on either side, a crash loses at most about 15

Role = Literal["worker", "coordinator"]

# Whose doing it is that a process or a term has ended.
#   job      the job's own code: it exited, crashed, ran out of memory or hung
#   kill     a signal from somewhere unknown, which may be an operator, a supervisor or the job itself
#   machine  a machine, the network or a store
Blame = Literal["job", "kill", "machine"]


class Ticket(Struct, frozen=True):
    """All that a machine needs to run seats of one job."""

    spec: JobSpec
    identity: Identity  # named "job-<id>"
    blobs: BlobsSpec
    code_key: str
    code_checksum: str
    speed: float = 1.0  # policy seconds to a real second


class SeatOrder(Struct, frozen=True, array_like=True, gc=False):
    job: str
    term: int
    seat: int
    role: Role


class Orders(Struct, frozen=True, tag=True):
    """Controller to agent: run exactly these seats. Sent only once they are recorded."""

    leader: int
    serial: int
    incarnation: str  # an agent ignores orders meant for an earlier run of itself
    seats: list[SeatOrder]
    tickets: dict[str, Ticket] = {}  # for the jobs that the agent's last report did not list
    beats: int = 1  # with no news, report once in this many
    renews: bool = True  # if not, the machine stays on while it hears this, and gets no `ABANDONED_S` afterwards
    released: bool = False  # power off. A release is final, so this is for every run of the agent, and names none


class SeatStatus(Struct, frozen=True, array_like=True, gc=False):
    job: str
    seat: int
    port: int  # 0 until it listens
    pid: int
    ended: str | None = None  # why the process is gone (or was stopped for so long that the agent ended it)
    blame: Blame = "machine"  # for `ended`


class LogChunk(Struct, frozen=True, array_like=True):
    job: str
    seat: int
    text: str
    number: int  # rises with each chunk of the agent's incarnation, so that one which is sent again is taken once


class MachineReport(Struct, frozen=True, tag=True):
    """Agent to controller. A seat stays listed, ended or not, until it leaves the orders and its process is gone."""

    machine: str  # the provider's id
    incarnation: str  # drawn afresh each time that the agent starts
    serial: int  # rises with each report of this incarnation
    host: str
    slots: int
    memory_bytes: int
    seats: list[SeatStatus]
    tickets: list[str]  # the jobs whose tickets it has
    preempted: bool = False  # the cloud has given notice
    logs: list[LogChunk] = []  # what jobs printed since the last report; a new link repeats the latest
    arithmetic: str = ""  # the machine's fingerprint; see `ebbtide.arithmetic`


class Assignment(Struct, frozen=True):
    """The seats that a job should have. Numbers rise over the job's whole life, and a newer one replaces an older.

    A coordinator applies a number at most once. It declines one that names a seat that is lost or that it has let go.
    """

    number: int
    workers: dict[int, str]  # seat to machine
    coordinator: int


class Directive(Struct, frozen=True, tag=True):
    """Controller to each coordinator of the job's current term. Sent only once what it states is recorded."""

    leader: int
    serial: int
    term: int
    founder: int  # the coordinator that begins the term; any other waits to succeed it
    restore: CheckpointRef | None  # where the term begins; None runs the job's setup
    assignment: Assignment
    addresses: dict[int, str]  # "host:port" of each held seat that listens
    lost: list[int]  # held seats whose process or machine is gone
    saved: CheckpointRef | None  # the newest recorded checkpoint
    keep_from: int  # checkpoints of strictly earlier iterations may be deleted
    limits: Limits
    rebalance: bool  # whether the coordinator may move blocks among its members unasked
    save_every_s: float = SAVE_EVERY_S
    save_now: bool = False  # save at the next boundary, as before a suspension
    keeps_output: bool = False  # some output that is later than `restore` is published, and must not be deleted
    beats: int = 1  # with no news, report once in this many
    claim: float | None = None  # the cores that the job is guaranteed; None if each worker keeps a whole core
    lag_s: float = 0.0  # policy seconds of the job's time that lie outside the iterations that its gauge has counted


class Change(Struct, frozen=True):
    """One finished decision that changed the members or the partition map."""

    epoch: int  # the number of its last epoch; with the term, it names the change
    assignment: int | None  # None for a rebalance
    iteration: int  # the first that ran under it
    from_workers: int
    to_workers: int
    moved_blocks: int
    pause_s: float  # real seconds


class Broken(Struct, frozen=True):
    """The term cannot go on. The controller starts another."""

    cause: str
    damaged: bool = False  # `Directive.restore` failed its checksum or is missing: begin from an earlier one
    blame: Blame = "machine"
    output: bytes = b""  # with `damaged`: the `Manifest.output_links` of that checkpoint, if its manifest is intact


Phase = Literal["waiting", "starting", "running", "preparing", "switching", "finishing", "succeeded"]


class JobReport(Struct, frozen=True, tag=True):
    """Coordinator to controller.

    A coordinator in phase "waiting" (not yet in charge) or "succeeded" (no longer in charge) vouches only for being
    alive, and for `broken`. From one in charge, this is the word that frees seats: a seat that was first named by an
    assignment numbered `seen` or lower and is not in `holding` will never be used again.
    """

    job: str
    term: int
    seat: int
    serial: int  # rises with each report of this seat
    phase: Phase
    seen: int = 0  # the newest assignment that it has taken up
    settled: int = 0  # the newest that it has finished with, applied or declined
    declined: str | None = None  # why `settled` was not applied
    members: list[int] = []  # the workers that own blocks
    holding: list[int] = []  # every seat still needed, coordinators included
    iteration: int = 0  # whole iterations done
    running_s: float | None = None  # real seconds since this term's first iteration began; stops when the last ends
    load: Load | None = None
    changes: list[Change] = []  # the last few
    offer: CheckpointRef | None = None  # stored, and waiting to be recorded; a final one ends the job
    has_newer: bool = False  # a checkpoint newer than `offer` is stored, and is offered once `offer` is recorded
    save_trouble: str | None = None  # why saving is delayed
    broken: Broken | None = None
    failed: str | None = None  # the job's own fault, with its traceback or cause: it ends
