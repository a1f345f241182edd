"""Runs a recorded step on a block that is built for the purpose and then thrown away.

Only what libraries keep in the process remains, such as compiled kernels. The block is built and run on a thread that
the kernel confines to a private folder, with its writes redirected there and what it prints dropped.
"""

import os
import sys
import tempfile
import threading
from contextlib import ExitStack
from pathlib import Path
from typing import Any

from msgspec import Struct

from ebbtide.base.folders import remove_tree
from ebbtide.job import values
from ebbtide.job.process.position import tracker
from ebbtide.job.ranks import constants, sharing
from ebbtide.job.ranks.context import add_numba_generators
from ebbtide.job.ranks.rank import MovableRank, ProgramRanks
from ebbtide.runtime.context import TaskContext
from ebbtide.runtime.warmup import sandbox
from ebbtide.runtime.warmup.recording import Player, Replies, attach
from ebbtide.runtime.warmup.redirection import WriteRedirection


class Recording(Struct):
    """All that is needed to run one step of one block again."""

    block: int
    iteration: int
    constant: bytes
    state: bytes
    variables: bytes
    replies: Replies


def warm_up(ranks: ProgramRanks, context: TaskContext, recording: Recording) -> str | None:
    """Replays the step. Returns why it stopped early, if it did."""
    private, known, stops = Path(tempfile.mkdtemp(prefix="warm-up-", dir=context.scratch)), dict(sharing.results), []

    def confined() -> None:
        try:
            if not sandbox.confine(private, context.launch.blobs):
                raise OSError("this kernel has no Landlock to confine it with")
            _replay(ranks, recording, private)
        except BaseException as error:
            stops.append(f"{error!a:.300}")

    _replace_results(sharing.harmless_results())  # neither the redirection nor the kernel covers an open file
    with ExitStack() as stack:
        stack.callback(remove_tree, private)
        _mute(stack)
        redirection = stack.enter_context(WriteRedirection(private))
        tracker.enter("step", recording.iteration, recording.block)
        stack.callback(tracker.leave)
        thread = threading.Thread(target=confined, name="warm-up")
        thread.start()
        thread.join()
    add_numba_generators()  # the step may have been the first to import it
    # A result that `once` has cached meanwhile may refer to a file that was never really written.
    _replace_results(known if redirection.used else sharing.harmless_results() | known)
    return next(iter(stops), None)


def _replace_results(results: dict[Any, Any]) -> None:
    sharing.results.clear()
    sharing.results.update(results)


def _replay(ranks: ProgramRanks, recording: Recording, private: Path) -> None:
    rank = MovableRank(ranks, recording.block, again=True)
    try:
        _, constant, cache = constants.build_again(rank, values.loads_apart(recording.constant))
        block, state = rank.block, values.loads_apart(recording.state)
        state, block.cache = rank.restore(memoryview(recording.variables), state, cache, None)
        block.constant, block.iteration = constant, recording.iteration
        attach(block, Player(recording.replies))
        with rank.entered():
            os.environ["TMPDIR"] = str(private)  # for a compiler that the step starts
            rank.contextvars.run(rank.job.step, block, state)
    finally:
        rank.close()


def _mute(stack: ExitStack) -> None:
    with open(os.devnull, "wb") as nowhere:
        for descriptor, stream in ((1, sys.stdout), (2, sys.stderr)):
            stream.flush()
            kept = os.dup(descriptor)
            stack.callback(os.close, kept)
            stack.callback(os.dup2, kept, descriptor)
            stack.callback(stream.flush)
            os.dup2(nowhere.fileno(), descriptor)
