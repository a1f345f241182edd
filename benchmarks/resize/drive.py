"""Runs one watched job through the public client, resizing it to and fro."""

import random
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

import ebbtide
from benchmarks.peers.stencil import T
from benchmarks.resize import trace
from benchmarks.resize.answers import stencil_answer
from ebbtide.client import Client
from ebbtide.lab.workload.costs import Costs
from ebbtide.lab.workload.format import Job
from ebbtide.lab.workload.synthetic import Synthetic
from ebbtide.protocol.api import ENDED

JOBS = Path(__file__).parent.parent / "peers" / "ebbtide_job.py"
POLL_S = 0.5
LAST_REQUEST = 8  # iterations before the end


@dataclass
class Trial:
    """A job of `peers/ebbtide_job.py` to measure: its two sizes, its stated costs and its right answer."""

    entry: str
    params: dict[str, Any]
    blocks: int
    iterations: int
    sizes: tuple[int, int]
    costs: Callable[[int], NDArray[Any]]
    answer: Callable[[], object]
    serial_s: float = 0.0


@dataclass
class Outcome:
    """What one run of a `Trial` measured."""

    iterations: list[trace.Iteration]
    pauses: list[trace.Pause]
    checkpoints: int
    saved_at: dict[int, float]  # when each checkpoint's iteration was first seen to be saved


def stencil(
    size: str, blocks: int, sizes: tuple[int, int], iterations: int, sweeps: int = 1, reductions: int = 1
) -> Trial:
    """An iteration takes as long as the peers' at the smaller size, and less at the larger."""
    cost_s = T / -(-blocks // min(sizes))
    params = {"size": size, "blocks": blocks, "iterations": iterations, "cost_s": cost_s}
    params |= {"sweeps": sweeps, "reductions": reductions}
    costs = np.full(blocks, cost_s)
    return Trial(
        "Stencil", params, blocks, iterations, sizes, lambda _: costs, lambda: stencil_answer(size, iterations * sweeps)
    )


def replayed(job: Job, seed: int, sizes: tuple[int, int], iterations: int) -> Trial:
    """The first iterations of a workload's job."""
    job = msgspec.structs.replace(job, iterations=iterations)
    params = {"job": msgspec.to_builtins(job), "seed": seed}

    def answer() -> object:
        return ebbtide.run(Synthetic, **params).result

    return Trial("Replayed", params, job.blocks, iterations, sizes, Costs(job, seed).blocks, answer, job.serial_s)


def drive(client: Client, trial: Trial, quiet: int) -> Outcome:
    """Asks for the other size whenever the job has been left alone for `quiet` iterations."""
    size, other = trial.sizes
    limits = {"workers": size, "min_workers": min(trial.sizes), "max_workers": max(trial.sizes)}
    # This policy assigns blocks as the default one does, and leaves the size to us.
    job = client.submit(f"{JOBS}:{trial.entry}", trial.params, policy="balanced", **limits).id
    asked_at, saves, due = [], {}, quiet + 2
    try:
        while (status := client.job(job, POLL_S)).state not in ENDED:
            if status.saved is not None:
                saves.setdefault(status.saved, time.time())
            if size != other and due <= status.iteration < trial.iterations - LAST_REQUEST:
                size, other = other, size
                time.sleep(random.uniform(0, T))  # or the polling puts every request at one moment of the iteration
                asked_at.append(time.time())
                client.wait_scaled(job, client.scale(job, size).key)
                due = client.job(job).iteration + quiet + 1
    except KeyboardInterrupt:
        client.cancel(job)
        raise
    run = checked_run(client, job, trial)
    pauses = [pause for pause in trace.pauses(run, asked_at, saves) if sorted(pause.sizes) == sorted(trial.sizes)]
    return Outcome(run, pauses, len(saves), saves)


def checked_run(client: Client, job: str, trial: Trial) -> list[trace.Iteration]:
    """Waits for the job, insists on the right answer and no rollback, and returns its iterations."""
    status = client.wait(job)
    if status.state != "completed" or status.rollbacks:
        raise SystemExit(f"job {job} is {status.state} after {status.rollbacks} rollbacks: {status.error}")
    result = client.result(job)
    if result["answer"] != trial.answer():
        raise SystemExit(f"job {job} gave a wrong answer")
    return trace.iterations(client.outputs(job), trial.blocks, trial.costs, trial.serial_s)
