"""The record of one save or fast copy in progress: which workers still owe what, and what the others have sent."""

import math
from dataclasses import dataclass, field

from ebbtide.arithmetic.libraries import OPTIONAL, unused_by_both
from ebbtide.protocol.peer import Epoch, Part
from ebbtide.store.chunks import Span
from ebbtide.store.manifest import Extent, KeptRank, Manifest, Piece
from ebbtide.store.trees import SavedTree
from ebbtide.transport.pacing import UploadPriority


@dataclass
class Upload:
    """The ranks that one worker has captured for a save, until they are stored."""

    task: int  # that has them now
    rank: int  # the first of them
    heir: int | None = None  # to which they are on their way
    passed_on_at: float = math.inf


@dataclass
class Save:
    """One step of a save, or a fast copy. `Checkpointer` describes the steps."""

    iteration: int
    model: bytes
    began_at: float
    unstored: set[int] = field(default_factory=set)  # the workers that owe a `Part`
    uploads: dict[int, Upload] = field(default_factory=dict)  # in the second step, by the worker that captured them
    final: bool = False
    stopped: bool = False
    unused_libraries: tuple[str, ...] = tuple(OPTIONAL)
    is_given_up: bool = False
    was_delayed: bool = False  # by trouble with the store, so its time says nothing of the store's load
    paid_off_s: float = 0.0  # after this long, the processor time that it took is within every worker's shares
    priority: UploadPriority | None = None  # as the workers were last told
    paced_at: float = 0.0
    crawled_s: float = 0.0
    files_s: float = 0.0
    trees: list[SavedTree] = field(default_factory=list)
    digests: list[str] = field(default_factory=list)
    pieces: list[Piece] = field(default_factory=list)
    extents: list[Extent] = field(default_factory=list)
    cpu_s: float = 0.0  # of the worker that took most
    of_copy: Manifest | None = None  # in the second step: what the first has stored
    # The rest is for a first step, or a fast copy.
    saved_in: Epoch | None = None  # its members go on to the second step, if there is to be one
    kept: list[KeptRank] = field(default_factory=list)
    refusals: dict[str, str] = field(default_factory=dict)
    mapped: dict[str, Span] = field(default_factory=dict)

    @property
    def is_complete(self) -> bool:
        return not (self.unstored or self.uploads)

    @property
    def uploaders(self) -> set[int]:
        """The workers that have ranks to store, or are about to."""
        heirs = {upload.heir for upload in self.uploads.values() if upload.heir is not None}
        return {
            *(upload.task for upload in self.uploads.values()),
            *heirs,
            *(self.saved_in.owners if self.saved_in else ()),
        }

    def store_s(self, now: float) -> float:
        """For how long its ranks have kept the store busy."""
        return max(now - self.began_at - self.crawled_s - self.files_s, 0.0)

    def add(self, part: Part, paid_off_s: float) -> None:
        self.pieces += part.pieces
        self.extents += part.extents
        self.trees += part.trees
        self.digests += part.digests
        self.kept += part.kept
        self.refusals |= part.refusals
        self.mapped |= part.mapped
        self.cpu_s, self.paid_off_s = max(self.cpu_s, part.cpu_s), max(self.paid_off_s, paid_off_s)
        self.files_s = max(self.files_s, part.files_s)
        self.unused_libraries = unused_by_both(self.unused_libraries, part.unused_libraries)
