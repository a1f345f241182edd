"""Default settings on a Garage store that is too small for them: `unshare -rm python -m benchmarks.save_interval`.

A replicated cluster lies on one tmpfs, which leaves each Garage node about 1 GiB. Two real jobs, whose steps mostly
sleep, hold 48 MiB of state. Saved every 10 s, that would take 3 GiB. The leader and a worker are killed on the way.
It prints a line a minute, and exits with 1 if a save was ever delayed or an answer is wrong.
"""

import argparse
import os
import signal
import sys
import tempfile
import time
from pathlib import Path

import numpy as np

import ebbtide
from ebbtide.cluster import CloudConfig, ClusterConfig, up

DISK_MIB = 4608


class Churn(ebbtide.Job):
    """Every byte changes in every step, since Garage stores equal blocks once."""

    blocks = 4

    def __init__(self, iterations, mib, nap_s=0.0):
        self.iterations, self.words, self.nap_s = iterations, (mib << 17) // self.blocks, nap_s

    def setup(self, block):
        return {"x": np.random.default_rng(block.index).integers(1 << 62, size=self.words, dtype=np.uint64)}

    def step(self, block, state):
        time.sleep(self.nap_s)
        state["x"] += np.uint64(0x9E3779B97F4A7C15)
        return block.iteration + 1 >= self.iterations


def main() -> None:
    from tests.small_disk import SmallDisk  # not at the top, since this file is also the jobs' code

    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--minutes", type=int, default=25)
    minutes = parser.parse_args().minutes
    folder = SmallDisk(Path(tempfile.mkdtemp()), DISK_MIB).folder
    config = ClusterConfig(directory=str(folder / "cluster"), replicated=True, cloud=CloudConfig(boot_s=(0, 1)))
    with up(config) as cluster, cluster.client() as client:
        params = [{"iterations": 60 * minutes, "mib": mib} for mib in (40, 8)]
        jobs = [client.submit(Churn, {**each, "nap_s": 0.5}, workers=2, policy="fixed").id for each in params]
        began, delayed_s = time.monotonic(), 0
        for second in range(60 * minutes):
            time.sleep(max(0.0, began + second - time.monotonic()))
            if second == 36 * minutes:
                (leader := cluster.leader()).kill()
                leader.start()
            if second == 48 * minutes:
                os.kill(client.seats(jobs[0])[-1].pid, signal.SIGKILL)
            statuses = [client.job(job) for job in jobs]
            delayed_s += any(status.save_trouble for status in statuses)
            if second % 60 == 0:
                free_mib, unsaved = client.storage(0).free_bytes >> 20, [s.iteration - (s.saved or 0) for s in statuses]
                interval = f"every {statuses[0].slowed_save_s or 10:.0f} s"
                print(f"minute {second // 60}: {free_mib} MiB free, {interval}, unsaved {unsaved}", flush=True)
        ended = [client.wait(job, 900) for job in jobs]
        answers = [client.answer(job).digest for job in jobs]
        right = answers == [ebbtide.run(Churn(**each)).digest for each in params]
    print(f"saving was delayed for {delayed_s} s; rollbacks {[job.rollbacks for job in ended]}; answers right: {right}")
    sys.exit(bool(delayed_s) or not right)


if __name__ == "__main__":
    main()
