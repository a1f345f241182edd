"""What the worker's and the coordinator's state machines ask their shells to do.

A shell carries actions out in order. In particular a `Note` is written before any later `Send` leaves.
"""

from collections import deque
from collections.abc import Iterator, Sequence
from dataclasses import dataclass

from ebbtide.protocol.control import JobReport
from ebbtide.protocol.jobs import CheckpointRef
from ebbtide.protocol.peer import Fragment, Move, PeerMessage, Place, Stock, WarmUp
from ebbtide.store.blobs import Buffer
from ebbtide.store.checkpoint import Draft, Extent, Kind, Piece


@dataclass(slots=True)
class Send:
    """Dials any of the seats that has no link yet."""

    seats: Sequence[int]
    message: PeerMessage


@dataclass(slots=True)
class Stream:
    """Send these in order, as fast as the link takes them. Each must be encoded before the next is asked for.

    Asking for one more than there are lets the sending block go on.
    """

    seat: int
    fragments: Iterator[Fragment]


@dataclass(slots=True)
class Connect:
    """Learn these places and open links to `seats`. Each is answered by `on_connected` or `on_link_lost`."""

    places: dict[int, Place]
    seats: Sequence[int]


@dataclass(slots=True)
class Note:
    event: str
    facts: dict[str, object]


@dataclass(slots=True)
class Ship:
    """Send a parcel, which may overtake messages or be overtaken. Its parts stay unchanged until it is acknowledged."""

    seat: int
    head: Stock | Move | WarmUp
    parts: Sequence[Buffer]
    bulk: bool  # on a connection of its own, which flows while user code computes


@dataclass(slots=True)
class Reserve:
    """Get memory ready for arriving blocks of these sizes. Answered by `on_reserved`."""

    plan: int
    sizes: list[int]


@dataclass(slots=True)
class Copy:
    """Take these, in order, and turn them into pieces. Each stays unchanged until `on_copied` has answered for it."""

    originals: deque[tuple[Kind, int, object]]  # kind, block, value
    bulk: bool  # in a thread, while the blocks that are already copied compute
    cpu_s: float = 0.0  # that saving the variables has taken already


@dataclass(slots=True)
class Store:
    """Answered by `on_stored`, after any number of `on_store_delayed`."""

    iteration: int
    pieces: list[Piece]


@dataclass(slots=True)
class StoreFiles:
    """Store the files that the job has written in the working directory. Then pass `then` to `on_files_stored`."""

    then: Send | Copy | Store
    close: bool  # the job's code will not run again, so files that it has left open may be closed


@dataclass(slots=True)
class Fetch:
    """Answered by `on_fetched` for each piece, states last, or by `on_damaged`."""

    extents: list[Extent]


@dataclass(slots=True)
class Report:
    report: JobReport


@dataclass(slots=True)
class FetchManifest:
    """Answered by `on_manifest`, with the checkpoint's pieces too if they are this small; or by `on_damaged`."""

    ref: CheckpointRef
    most_bytes: int


@dataclass(slots=True)
class Commit:
    """Answered by `on_committed`, after any number of `on_store_delayed`."""

    draft: Draft


@dataclass(slots=True)
class Announce:
    """Make a checkpoint findable in the store, and delete the one that it replaces. Answered by `on_announced`."""

    ref: CheckpointRef
    replaced: CheckpointRef | None


@dataclass(slots=True)
class DiscardRolledBack:
    """Delete what earlier terms stored after the checkpoint that this term began from."""

    restored: CheckpointRef | None


@dataclass(slots=True)
class Sweep:
    keep_from: int


WorkerAction = Send | Stream | Connect | Note | Ship | Reserve | Copy | Store | StoreFiles | Fetch
CoordinatorAction = Send | Connect | Note | Report | FetchManifest | Commit | Announce | DiscardRolledBack | Sweep
Action = WorkerAction | CoordinatorAction
