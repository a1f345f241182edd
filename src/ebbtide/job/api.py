"""What the author of a job sees: `Job` to subclass, and `Block` to communicate through."""

import traceback
from abc import ABC, abstractmethod
from collections.abc import Iterable, Mapping
from contextlib import suppress
from pathlib import Path
from typing import Any, Literal, Self

Op = Literal["sum", "prod", "min", "max", "all", "any"]

MAX_BLOCKS = 65_536


class JobError(Exception):
    """The job's own fault, which no retry would mend. Its text is the whole traceback or cause."""

    block: int | None = None  # the block whose code raised, if one did

    @classmethod
    def caused_by(cls, error: BaseException, where: str, block: int | None = None) -> Self:
        """Report an exception from the job's code, without the frames that are Ebbtide's."""
        if isinstance(error, AttributeError) and isinstance(error.obj, Block):
            # Not in a `__getattr__`, which would slow every attribute of a block.
            members = ", ".join(name for name in dir(Block) if name[0] != "_" and name not in ("index", "count"))
            error.args = (f"a block has no `{error.name}`; it has index (MPI's rank), count (MPI's size), {members}",)
        report = traceback.TracebackException.from_exception(error)
        ours = (f"{Path(__file__).parent}/", "<frozen importlib")
        report.stack[:] = [frame for frame in report.stack if not frame.filename.startswith(ours)]
        text = "".join(report.format()).rstrip()
        with suppress(OSError):  # a worker runs in its copy of the job's folder, whose path means nothing to the author
            text = text.replace(f'File "{Path.cwd()}/', 'File "')
        failure = cls(f"{where}:\n{text}")
        failure.__cause__, failure.block = error, block
        return failure


class Block(ABC):
    """One piece of a job, much as a rank is one piece of an MPI program.

    Calls block until they are complete. Values are copied when sent, and what comes back is the caller's to keep.
    Every block must make the same collective calls (all but `exchange` and `emit`) in the same order.
    """

    __slots__ = ("cache", "constant", "count", "index", "iteration")

    index: int
    count: int  # the job's number of blocks, which never changes
    iteration: int  # from 0; -1 before the first; in `result`, how many there were
    constant: Any  # what `Job.constant` returned, read-only
    cache: Any  # what `Job.cache` returned on this worker

    @abstractmethod
    def exchange(self, outgoing: Mapping[int, Any], sources: Iterable[int] | None = None) -> dict[int, Any]:
        """Send a value to each partner, then wait for one from each of `sources` (by default, the same partners).

        Values between two blocks arrive in order, and must be received in the iteration that sent them.
        """

    @abstractmethod
    def allreduce(self, value: Any, op: Op = "sum") -> Any:
        """Combine all blocks' numbers or arrays (or tuples, lists or dicts of them) in an order that never varies."""

    @abstractmethod
    def broadcast(self, value: Any = None, root: int = 0) -> Any:
        """Return the value that block `root` passed."""

    @abstractmethod
    def gather(self, value: Any, root: int = 0) -> list[Any] | None:
        """Return all blocks' values, in block order, to block `root`, and None to the others."""

    @abstractmethod
    def allgather(self, value: Any) -> list[Any]:
        """Return all blocks' values, in block order, to every block."""

    @abstractmethod
    def emit(self, value: Any) -> None:
        """Add a value to the job's output. It is published exactly once, whatever is rolled back."""


class Job(ABC):
    """An iterative computation over a fixed number of blocks.

    Each worker builds its own `Class(**params)`, so whatever changes must live in a block's state, not on `self`.
    """

    blocks: int

    def constant(self, block: Block) -> Any:
        """Return the block's data that never changes, such as a mesh. Called once; may not communicate."""
        return None

    def cache(self, block: Block) -> Any:
        """Return anything that can be rebuilt from `block.constant`. Called wherever the block arrives."""
        return None

    @abstractmethod
    def setup(self, block: Block) -> Any:
        """Return the block's first state: arrays and plain values, usually in a dict. May communicate."""

    @abstractmethod
    def step(self, block: Block, state: Any) -> object:
        """Advance `state` in place. The job ends after the iteration in which every block returns True."""

    def result(self, block: Block, state: Any) -> Any:
        """Called on every block at the end, and may communicate. What block 0 returns is the job's result."""
        return None


def count_blocks(job: Job) -> int:
    """Return `job.blocks`, once it is known to make sense."""
    blocks = getattr(job, "blocks", None)
    if type(blocks) is not int or not 1 <= blocks <= MAX_BLOCKS:
        raise JobError(f"{type(job).__name__}.blocks must be an int from 1 to {MAX_BLOCKS}, not {blocks!r}")
    return blocks
