"""How closely the replayed job keeps to its stated costs, beside two other ways to pace it.

    python benchmarks/replayed_job.py

All three run at once on one cluster, at fixed size and real speed. Compute is sleep.
"""

import os
import tempfile
import time
from pathlib import Path
from typing import Any

import msgspec
import numpy as np

import ebbtide
from ebbtide.workload.costs import Costs
from ebbtide.workload.format import Job, Noise
from ebbtide.workload.synthetic import Pacer, Synthetic

WORKERS, BLOCKS, ITERATIONS = 16, 320, 60


class SleepsFirst(Synthetic):
    """The replayed job as it is, but for a result that is its workers' CPU time."""

    def result(self, block: ebbtide.Block, state: dict[str, Any]) -> Any:
        return sum(dict(block.allgather((os.getpid(), time.process_time()))).values())


class NoCarry(SleepsFirst):
    def __init__(self, job: dict[str, Any], seed: int) -> None:
        super().__init__(job, seed)

    def step(self, block: ebbtide.Block, state: dict[str, Any]) -> bool:
        time.sleep(float(self._costs.blocks(block.iteration)[block.index]))
        return super().step(block, state)


class SleepsLast(SleepsFirst):
    """After its exchanges, as a solver that first fetches its ghost cells would."""

    def __init__(self, job: dict[str, Any], seed: int) -> None:
        super().__init__(job, seed)
        self._late_pacer = Pacer(1.0)

    def step(self, block: ebbtide.Block, state: dict[str, Any]) -> bool:
        pacer, cost_s = self._late_pacer, float(self._costs.blocks(block.iteration)[block.index])

        class Sleeper:
            index, iteration, exchange = block.index, block.iteration, staticmethod(block.exchange)

            def allreduce(self, value: float, op: Any) -> Any:
                pacer.spend(cost_s, time.perf_counter())
                return block.allreduce(value, op)

        return super().step(Sleeper(), state)  # type: ignore[arg-type]


def main() -> None:
    from ebbtide.cluster import CloudConfig, ClusterConfig, up

    job = Job(
        "j", "relaxation", 0, *[WORKERS] * 3, ITERATIONS, BLOCKS, 4096, [(0, WORKERS / 2)], 0, None, Noise(block=0.1)
    )
    costs, firsts = Costs(job, 1), np.arange(WORKERS) * BLOCKS // WORKERS
    stated_s = sum(np.add.reduceat(costs.blocks(iteration), firsts).max() for iteration in range(ITERATIONS))
    variants = {"SleepsFirst": {"speed": 1.0}, "SleepsLast": {}, "NoCarry": {}}
    with tempfile.TemporaryDirectory() as folder:
        config = ClusterConfig(directory=str(Path(folder, "cluster")), cloud=CloudConfig(boot_s=(0, 0)))
        with up(config) as cluster, cluster.client() as client:
            for name, extra in variants.items():
                params = {"job": msgspec.to_builtins(job), "seed": 1, **extra}
                client.submit(f"{__file__}:{name}", params, name=name, workers=WORKERS, policy="fixed")
            for name in variants:
                status = client.wait(name)
                assert status.state == "completed" and status.started_at and status.finished_at, status.error
                stretch = (status.finished_at - status.started_at) / stated_s
                cpu_us = client.result(name) / BLOCKS / ITERATIONS * 1e6
                print(f"{name:12} {stretch:.4f} of its stated time, {cpu_us:.0f} us of CPU a block and iteration")


if __name__ == "__main__":
    main()
