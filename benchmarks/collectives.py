"""Where a reduction's time goes, on 32 workers that sleep 10 ms between two: `python benchmarks/collectives.py`."""

import tempfile
import time

import numpy as np

import ebbtide

WORKERS, BLOCKS_EACH, REDUCTIONS, ITERATIONS, PHASE_S = 32, 8, 50, 8, 0.01


class Timed(ebbtide.Job):
    blocks = WORKERS * BLOCKS_EACH

    def __init__(self):
        self.times, self.owed_s = [], 0.0

    def setup(self, block):
        return {}

    def step(self, block, state):
        for _ in range(REDUCTIONS):
            began, owed_s = time.monotonic(), self.owed_s + PHASE_S / BLOCKS_EACH
            if owed_s > 0:
                time.sleep(owed_s)
            ended = time.monotonic()
            self.owed_s = owed_s - (ended - began)
            self.times += began, ended
            block.allreduce(1.0, "max")
        return block.iteration + 1 == ITERATIONS

    def result(self, block, state):
        times = block.gather(None if block.index % BLOCKS_EACH else np.array(self.times))
        return times and np.array(times[::BLOCKS_EACH])


def main():
    from ebbtide.cluster import CloudConfig, ClusterConfig, up

    with tempfile.TemporaryDirectory() as folder:
        config = ClusterConfig(directory=f"{folder}/cluster", cloud=CloudConfig(boot_s=(0, 0)))
        with up(config) as cluster, cluster.client() as client:
            job = client.wait(client.submit(f"{__file__}:Timed", workers=WORKERS, policy="fixed").id).id
            times = client.result(job).reshape(WORKERS, -1, BLOCKS_EACH, 2)[:, 2 * REDUCTIONS :]
    began, ended = times[..., 0], times[..., 1]
    last_offer = ended[:, :-1, -1].max(axis=0)
    figures = {
        "overhead": np.diff(began[0, :, 0]) - PHASE_S,
        "between blocks": (began[:, :, 1:] - ended[:, :, :-1]).sum(axis=2),
        "slowest worker": (ended[:, :, -1] - began[:, :, 0]).max(axis=0) - PHASE_S,
        "last offer to first answer": began[:, 1:, 0].min(axis=0) - last_offer,
        "to last": began[:, 1:, 0].max(axis=0) - last_offer,
    }
    print("us:", "; ".join(f"{name} {np.median(seconds) * 1e6:.0f}" for name, seconds in figures.items()))


if __name__ == "__main__":
    main()
