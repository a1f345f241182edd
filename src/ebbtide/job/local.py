"""Runs a whole job in this process: for debugging, and as the answer that every other run must match."""

import threading
import time
from collections.abc import Iterator, Mapping, Sequence
from contextlib import closing, contextmanager
from typing import Any

from threadpoolctl import threadpool_limits  # type: ignore[import-untyped]

from ebbtide.job import values
from ebbtide.job.api import Job, JobError
from ebbtide.job.engine import collectives
from ebbtide.job.engine.core import Engine, Stage
from ebbtide.job.mpi_guard import refuse_earlier_calls, refusing_mpi
from ebbtide.job.outcome import Outcome, decode_outcome
from ebbtide.job.outcome import Output as Output  # checkpoints may name it here
from ebbtide.job.ranks.cloning import cloned_ranks
from ebbtide.job.ranks.writers import flushing_new_files

_WAITS_SHOWN = 12
_ONE_AT_A_TIME = threading.RLock()  # a process has one current block, and one number of BLAS threads


def perform(stage: Stage, iteration: int, engines: Mapping[Engine, Sequence[int]]) -> bool:
    """Take engines, each with the blocks that it owns, through one stage. Return whether every block would stop."""
    owner = {index: engine for engine, owned in engines.items() for index in owned}
    collector = collectives.Collector(len(owner))
    owners = [id(owner[index]) for index in sorted(owner)]
    for engine, owned in engines.items():
        engine.shared.owners = owners
        engine.begin(stage, iteration, owned)
    while busy := [engine for engine in engines if engine.runnable]:
        for engine in busy:
            engine.run()
            for source, destination, payload in engine.take_outbox():
                owner[destination].deliver(source, destination, payload)
            if (contribution := engine.take_contribution()) and (result := collector.add(contribution)):
                for member in engines:
                    member.resolve(result)
    if waits := [line for engine in engines for line in engine.waiting()]:
        waits.sort(key=lambda line: "exchange" not in line)  # blocks in a collective are seldom the cause
        more = [f"and {len(waits) - _WAITS_SHOWN} more"] if len(waits) > _WAITS_SHOWN else []
        raise JobError(f"deadlock in {collectives.when(iteration)}: {'; '.join(waits[:_WAITS_SHOWN] + more)}")
    return all(engine.all_stop for engine in engines)


def encode_state(state: Any, block: int, iteration: int) -> bytearray:
    """A copy of a block's state after this iteration, as a move or a checkpoint would take it."""
    try:
        return bytearray().join(values.dump_state(state))
    except JobError as error:
        raise JobError(f"block {block} cannot be moved or saved after {collectives.when(iteration)}: {error}") from None


@contextmanager
def interruptible() -> Iterator[None]:
    """In the user's own process a KeyboardInterrupt is their Ctrl-C, not a fault of the job."""
    try:
        yield
    except JobError as error:
        if isinstance(error.__cause__, KeyboardInterrupt):
            raise error.__cause__ from None
        raise


def run(job: Job, max_iterations: int | None = None) -> Outcome:
    """Run the job to its end, or for `max_iterations` if that comes first."""
    # Workers run BLAS on one thread, and a dot product that is split among several rounds differently.
    with _ONE_AT_A_TIME, threadpool_limits(1), interruptible(), refusing_mpi():
        refuse_earlier_calls(job)
        with flushing_new_files(), cloned_ranks(job) as ranks, closing(Engine(ranks, time.perf_counter)) as engine:
            outcome = _run(engine, max_iterations)
            engine.held.clear()  # so that the blocks are freed now, each in its own context
            return outcome


def _run(engine: Engine, max_iterations: int | None) -> Outcome:
    blocks = range(engine.blocks)
    engines = {engine: blocks}
    perform(Stage.SETUP, -1, engines)
    iterations, stop = 0, False
    while not stop and (max_iterations is None or iterations < max_iterations):
        stop = perform(Stage.STEP, iterations, engines)
        if iterations == 0:  # a state that cannot move is better reported now than at the end
            for index in blocks:
                encode_state(engine.held[index].state, index, 0)
        iterations += 1
    encoded = [encode_state(engine.held[index].readable_state, index, iterations - 1) for index in blocks]
    perform(Stage.RESULT, iterations, engines)
    assert engine.result is not None
    emitted = [item for held in engine.held.values() for item in held.outputs]
    return decode_outcome(engine.result, iterations, emitted, encoded)
