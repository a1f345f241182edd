"""A queue of programs with one rank a core, in virtual time."""

import dataclasses
import math
import random
from dataclasses import dataclass

from benchmarks.scenarios import CHARGES
from benchmarks.throughput.score import Finished, Score
from ebbtide.autoscale.registry import DEFAULT_POLICY, make_policy
from ebbtide.lab.simulate.world import World
from ebbtide.lab.workload.format import Cloud, Job, Noise, Workload
from ebbtide.scheduler.settings import PoolSettings

CORES, BOOT_S = 32, 20


@dataclass(frozen=True)
class Queue:
    """What its jobs are drawn from."""

    length_s: float = 600
    swing: float = 0.3  # the most by which a job's parallel work rises and falls
    tight: float = 0.0  # the part of the jobs that cannot lend cores
    sizes: tuple[int, ...] = (3, 4, 6, 8)
    machines: int = 1
    jobs: int = 40


QUEUES = {
    "usual": Queue(),
    "a fifth tight, wide swings": Queue(swing=0.6, tight=0.2),
    "large jobs": Queue(sizes=(4, 8, 12, 16)),
    "long jobs, wide swings": Queue(length_s=2400, swing=0.5),
    "four machines": Queue(machines=4, jobs=120),
}


def _job(name: str, queue: Queue, draw: random.Random) -> Job:
    size, iteration_s, is_tight = draw.choice(queue.sizes), draw.uniform(1, 2), draw.random() < queue.tight
    serial_s = (1 - draw.uniform(0.6, 0.8)) / (1 - 1 / size) * iteration_s * (not is_tight)
    length_s, height = queue.length_s * draw.uniform(0.6, 1.4), queue.swing * draw.uniform(0.5, 1)
    period_s, phase, at_s, work_s = draw.uniform(360, 1800), draw.random(), 0.0, []
    while at_s < length_s:
        parallel_s = (iteration_s - serial_s) * (1 + height * math.sin(2 * math.pi * (at_s / period_s + phase)))
        work_s.append((len(work_s), parallel_s * size))
        at_s += parallel_s + serial_s
    kind, noise = "stencil" if is_tight else "relaxation", Noise(0.05, 0.5, 0.05)
    return Job(name, kind, 0, size, 1, size, len(work_s), size, 4 << 20, work_s, serial_s, None, noise)


def measure(queue: Queue, seed: int, by_load: bool) -> Score:
    draw, finished = random.Random(seed), []
    jobs = [_job(f"job-{number}", queue, draw) for number in range(queue.jobs)]
    workload = Workload("queue", seed, Cloud(CORES, (0, 0), [(0, queue.machines)]), jobs)
    pool = PoolSettings(CORES, queue.machines, BOOT_S, admit_by_load=by_load)
    world = World(workload, pool, make_policy(DEFAULT_POLICY), dataclasses.replace(CHARGES, speed_spread=0), None)
    while not world.done:
        assert world.now < 2 * queue.jobs * queue.length_s, "the queue is stuck"
        world.tick()
    for job in jobs:
        one, computing_s = world.outcomes[job.name], sum(work_s + job.serial_s for _, work_s in job.work_s)
        times = one.started_s, one.finished_s - one.started_s, one.details["fixed_s"], computing_s
        finished.append(Finished(job.name, job.workers, *times))
    return Score(CORES * queue.machines, finished)
