"""Generates workloads from a seed. Most families are designed to be hard for a policy."""

import itertools
import math
import random
from collections.abc import Callable
from dataclasses import dataclass

import msgspec

from ebbtide.lab.workload.format import Cloud, Hot, Job, Noise, Workload

Shape = Callable[[float], float]  # seconds into a fixed-size run, to how heavy the load is then: from 0 to 1

SMALLEST, LARGEST = 8, 120
SLOTS = 16


def _waves(draw: random.Random, length_s: float) -> Shape:
    period_s, phase = draw.uniform(900, 5400), draw.random()
    return lambda at_s: (1 + math.sin(2 * math.pi * (at_s / period_s + phase))) / 2


def _steps(draw: random.Random, length_s: float) -> Shape:
    period_s, phase, heavy = draw.uniform(600, 4000), draw.random(), draw.uniform(0.2, 0.7)
    return lambda at_s: float((at_s / period_s + phase) % 1 < heavy)


def _slope(draw: random.Random, length_s: float) -> Shape:
    first, last = draw.choice([(0, 1), (1, 0), (1, 1), (0.3, 0.3)])
    return lambda at_s: first + (last - first) * at_s / length_s


def _cliff(draw: random.Random, length_s: float) -> Shape:
    """A long lull, and the job ends soon after the cliff: just when it is furthest behind."""
    edge_s = length_s - draw.uniform(10, min(150, length_s / 2))
    return lambda at_s: float(at_s > edge_s)


def _spikes(draw: random.Random, length_s: float) -> Shape:
    period_s, width_s = draw.uniform(100, 500), draw.uniform(5, 70)
    return lambda at_s: float((length_s - at_s) % period_s < width_s)


def _saw(draw: random.Random, length_s: float) -> Shape:
    period_s, rising = draw.uniform(60, 600), draw.random() < 0.5
    return lambda at_s: (at_s if rising else -at_s) / period_s % 1


def _one_of(*shapes: Callable[[random.Random, float], Shape]) -> Callable[[random.Random, float], Shape]:
    return lambda draw, length_s: draw.choice(shapes)(draw, length_s)


_any = _one_of(_waves, _steps, _slope, _cliff, _spikes, _saw)
_sudden = _one_of(_cliff, _spikes, _saw)
_slow_swings = _one_of(_waves, _steps, _slope)


@dataclass(frozen=True)
class Family:
    """The ranges from which one family's jobs are drawn."""

    about: str
    shape: Callable[[random.Random, float], Shape]
    length_s: tuple[float, float] = (900, 3600)
    growths: tuple[float, ...] = (3.0,)  # `max_workers` over `workers`, for one job after another
    overweight: bool = False
    hot_part: float = 0.35  # the share of jobs that have a hot spot
    serial_s: tuple[float, ...] = (0.01, 0.05, 0.2, 0.45)
    block_noise: tuple[float, ...] = (0, 0.05, 0.15, 0.3)
    arrivals_s: float = 600.0


FAMILIES = {
    "mixed": Family("slow waves, steps and slopes", _slow_swings, (1200, 7200)),
    "cliffs": Family("a long lull, a cliff, and the end soon after", _cliff),
    "spikes": Family("bursts shorter than a boot, the last at the very end", _spikes),
    "saw": Family("saw teeth of one to ten minutes", _saw),
    "short": Family("jobs of three minutes", _any, (170, 190)),
    "capped": Family("jobs that cannot grow past their fixed size", _any, growths=(1.0,)),
    "overweight": Family("one block costs as much as 3 to 60 others", _any, overweight=True),
    "scalable": Family(
        "a fifth have hot spots, and most scale well",
        _slow_swings,
        (1800, 7200),
        hot_part=0.2,
        serial_s=(0.01, 0.02, 0.05, 0.05, 0.3),
    ),
    "sudden": Family("cliffs, spikes and saw teeth; half of the jobs cannot grow", _sudden, growths=(1.0, 3.0)),
    "herd": Family("all fall off a cliff at once, and end soon after", _cliff, (700, 701), (1.0, 3.0), arrivals_s=0),
    "parallel": Family("perfectly parallel jobs", _any, hot_part=0, serial_s=(0,), block_noise=(0,)),
}


def generate(family: str, seed: int, jobs: int = 100) -> Workload:
    if family not in FAMILIES:
        raise ValueError(f"unknown family {family!r}; choose from {', '.join(FAMILIES)}")
    if jobs < 1:
        raise ValueError(f"a workload needs at least one job, not {jobs}")
    draw = random.Random(f"{family}/{seed}")
    growths = itertools.cycle(FAMILIES[family].growths)
    made = [_job(f"{family}-{number}", FAMILIES[family], next(growths), draw) for number in range(jobs)]
    machines = sum(math.ceil(job.max_workers / SLOTS) for job in made) + 2
    return Workload(f"{family}-{seed}", seed, Cloud(SLOTS, (30, 90), [(0, machines)]), made)


def _job(name: str, family: Family, growth: float, draw: random.Random) -> Job:
    workers = round(SMALLEST * (LARGEST / SMALLEST) ** draw.random())
    largest = min(round(workers * growth), LARGEST)
    blocks = largest * draw.randint(4, 12) + draw.choice([0, 0, draw.randrange(largest)])
    hot = None
    if family.overweight:
        hot = Hot(1 / blocks, round(3 * 20 ** draw.random(), 1), draw.choice([0, 0, 0.02]))
    elif draw.random() < family.hot_part:
        hot = Hot(draw.choice([0.02, 0.05, 0.15]), draw.choice([2, 3, 5]), draw.choice([0, 0.01, 0.1]))
    noise = Noise(draw.choice([0, 0.03, 0.1, 0.2]), draw.choice([0, 0.5, 0.9]), draw.choice(family.block_noise))
    job = Job(
        name=name,
        kind=draw.choice(["stencil", "relaxation", "sweep"]),
        submit_s=round(draw.uniform(0, family.arrivals_s)),
        workers=workers,
        min_workers=SMALLEST,
        max_workers=largest,
        iterations=1,
        blocks=blocks,
        block_bytes=4096,
        work_s=[(0, 1)],
        serial_s=draw.choice(family.serial_s),
        hot=hot,
        noise=noise,
    )
    length_s = draw.uniform(*family.length_s)
    work_s = _trace(job, family.shape(draw, length_s), length_s, draw.uniform(0.5, 0.8), draw.uniform(2, 5))
    return msgspec.structs.replace(job, iterations=int(work_s[-1][0]) + 1, work_s=work_s)


def _trace(job: Job, shape: Shape, length_s: float, lightest_s: float, heaviest_s: float) -> list[tuple[float, float]]:
    """Work by iteration, such that a fixed-size iteration takes from `lightest_s` to `heaviest_s`."""
    share = 1 / job.workers
    if job.hot:
        hot, held = round(job.hot.fraction * job.blocks), job.blocks / job.workers
        share = (held + min(hot, held) * (job.hot.factor - 1)) / (job.blocks + hot * (job.hot.factor - 1))
    levels: list[float] = []
    at_s = 0.0
    while at_s < length_s:
        iteration_s = lightest_s + (heaviest_s - lightest_s) * round(shape(at_s) * 50) / 50
        levels.append(round((iteration_s - job.serial_s) / share, 3))
        at_s += iteration_s
    corners = (k for k in range(len(levels)) if k in (0, len(levels) - 1) or len(set(levels[k - 1 : k + 2])) > 1)
    return [(k, levels[k]) for k in corners]
