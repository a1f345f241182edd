"""Fleets and mishaps that try the steering in virtual time. `benchmarks.policies` prints them, and tests assert them.

Each scenario returns its figures, and the targets that it has missed.
"""

import dataclasses
import itertools
import math
import random
import statistics
import time
from collections.abc import Callable
from dataclasses import dataclass

from ebbtide.autoscale.registry import DEFAULT_POLICY, make_policy
from ebbtide.cloud.spec import Offer
from ebbtide.lab.simulate.charges import Charges
from ebbtide.lab.simulate.world import Trace, World
from ebbtide.lab.workload.format import Cloud, Hot, Job, Noise, Workload
from ebbtide.scheduler.settings import PoolSettings

STRETCH = 1.10
SETTLING_S = 600  # before a mishap
WATCH_S = 600  # after it
HANDOFFS_A_JOB = 5  # in the ten minutes of a stampede
STARVED_PACE, STARVED_MINUTES = 0.5, 3  # of its fixed-size pace, for twice as long as a boot can take
# A `stencil` stands for a tight job: conjugate gradients, with three waits in each of 100 steps.
CHARGES = Charges(speed_spread=0.3, exchanges={"sweep": 0, "relaxation": 2, "stencil": 300})
KINDS = {"spare": ("relaxation", 3), "plain": ("relaxation", 1), "tight": ("stencil", 1)}  # with its ranks a worker
MIX = ("spare", "spare", "plain", "spare", "tight", "spare", "plain", "spare")

Shape = Callable[[float], float]  # from seconds of the fixed-size run, to the parallel work over its usual amount


@dataclass(frozen=True)
class Setting:
    """What a scenario's fleet is made of. Up to 12 jobs have 8 workers each, and more have 8 to 120."""

    jobs: int
    seed: int = 1
    kinds: tuple[str, ...] = MIX
    cores: int = 0  # of a machine; if 0, then 8 for up to 12 jobs and 16 for more
    policy: str = DEFAULT_POLICY
    charges: Charges = CHARGES
    trace: Trace | None = None
    offers: tuple[Offer, ...] = (Offer(),)


@dataclass
class Outcome:
    """What a scenario measured."""

    figures: dict[str, object]
    misses: list[str]


def make_jobs(setting: Setting, length_s: float, shapes: Callable[[random.Random], Shape], noise: Noise) -> list[Job]:
    """At its usual load, a job that is not tight keeps about two thirds of its fixed size busy."""
    draw, jobs = random.Random(setting.seed), []
    for number, name in zip(range(setting.jobs), itertools.cycle(setting.kinds)):
        (kind, ranks), workers = KINDS[name], 8 if setting.jobs <= 12 else round(8 * 15 ** draw.random() ** 1.1)
        iteration_s, shape = draw.uniform(1.2, 2.5), shapes(draw)
        serial_s = iteration_s * (0.0 if name == "tight" else draw.uniform(0.1, 0.5))
        at_s, work_s = 0.0, []
        while at_s < length_s:
            parallel_s = (iteration_s - serial_s) * shape(at_s)
            work_s.append((len(work_s), parallel_s * workers))
            at_s += parallel_s + serial_s
        hot = Hot(0.2, 1.5, 0.002 * workers) if name == "spare" and draw.random() < 0.25 else None
        size = (workers, 1, workers * ranks, len(work_s), workers * ranks, 4 << 20)
        jobs.append(Job(f"{name}-{number}", kind, 0, *size, work_s, serial_s, hot, noise))
    return jobs


class Fleet:
    """A simulated deployment that a scenario steps through, and looks into."""

    def __init__(self, setting: Setting, jobs: list[Job]) -> None:
        self.jobs, self.cores = jobs, setting.cores or (8 if setting.jobs <= 12 else 16)
        quota = 2 * math.ceil(sum(job.workers for job in jobs) / self.cores)
        workload = Workload("scenario", setting.seed, Cloud(self.cores, (30, 90), [(0, quota)]), jobs)
        pool, policy = PoolSettings(self.cores, quota, 90, choices=setting.offers), make_policy(setting.policy)
        self.world, self._began_s = World(workload, pool, policy, setting.charges, setting.trace), time.process_time()

    def run(self, until_s: float) -> None:
        while self.world.now < until_s and (not self.world.done or self.world.cloud.running):
            self.world.tick()

    def progress_s(self) -> dict[str, float]:
        """The fixed-size time of what each unfinished job has done."""
        return {name: run.job.totals.fixed_s for name, run in self.world.runs.items()}

    def stretches(self) -> dict[str, float]:
        """Of the whole job if it has finished, and otherwise of its whole iterations so far."""
        so_far = {name: run.job.totals for name, run in self.world.runs.items()}
        ended = (one for one in self.world.outcomes.values() if one.finished_s)
        return {
            name: totals.wall_s / totals.fixed_s if totals.fixed_s else math.inf for name, totals in so_far.items()
        } | {one.name: (one.finished_s - one.started_s) / one.details["fixed_s"] for one in ended}

    def handoffs(self, since_s: float = 0.0) -> int:
        return sum(resize.at_s >= since_s for one in self.world.outcomes.values() for resize in one.resizes)

    def pool(self, since_s: float = 0.0) -> list[int]:
        """The billed machines then, and after each later change."""
        before = [size for at_s, size in self.world.pool if at_s <= since_s]
        return [*(before[-1:] or [0]), *(size for at_s, size in self.world.pool if at_s > since_s)]

    def outcome(self, figures: dict[str, object], misses: dict[str, bool], excused: str = "") -> Outcome:
        """Adds what every scenario shows. No job may be late, but the one that is `excused`."""
        world, stretches = self.world, self.stretches()
        stretches.pop(excused, None)
        late = sorted((name for name in stretches if stretches[name] > STRETCH), key=stretches.get, reverse=True)
        every_s = 60 * math.ceil(world.now / 60 / 30)
        figures |= {
            "worst stretch": f"{max(stretches.values()):.3f}, median {statistics.median(stretches.values()):.3f}",
            "late": " ".join([str(len(late)), *(f"{name}={stretches[name]:.2f}" for name in late[:6])]),
            f"pool, every {every_s} s": " ".join(
                str(self.pool(at)[0]) for at in range(every_s, int(world.now), every_s)
            ),
            "a pass": f"{1e3 * statistics.mean(world.passes_s):.1f} ms, at most {1e3 * max(world.passes_s):.0f}",
            "processor time": f"{time.process_time() - self._began_s:.1f} s, of which passes {sum(world.passes_s):.1f}",
        }
        misses |= {f"{len(late)} late": bool(late)}
        return Outcome(figures, [miss for miss, is_missed in misses.items() if is_missed])


def reversals(sizes: list[int]) -> int:
    """How often the pool grew after it had shrunk, or shrank after it had grown."""
    grew = [after > before for before, after in itertools.pairwise(sizes)]
    return sum(one != other for one, other in itertools.pairwise(grew))


def _steady(draw: random.Random) -> Shape:
    return lambda at_s: 1.0


def _step(before: float, after: float) -> Callable[[random.Random], Shape]:
    return lambda draw: lambda at_s: before if at_s < SETTLING_S else after


def swings(draw: random.Random) -> Shape:
    height, period_s, phase = draw.uniform(0.3, 0.7), draw.uniform(360, 1800), draw.random()
    return lambda at_s: 1 + height * math.sin(2 * math.pi * (at_s / period_s + phase))


def swinging(setting: Setting, length_s: float) -> Outcome:
    """Jobs whose loads swing, from submission to the end. Bills are over perfectly packed `mpiexec`."""
    fleet = Fleet(setting, make_jobs(setting, length_s, swings, Noise(0.05, 0.5, 0.08)))
    fleet.run(4 * length_s)
    world = fleet.world
    packed_s = sum(job.workers * world.outcomes[job.name].details.get("fixed_s", math.inf) for job in fleet.jobs)
    minutes = sum(machine.minutes(world.now) for machine in world.cloud.inventory.machines.values())
    parts = ", ".join(f"{part} {seconds / packed_s:.3f}" for part, seconds in world.slot_seconds.items())
    figures = {
        "bill": f"{minutes * 60 * fleet.cores / packed_s:.3f} ({minutes} machine-minutes: {parts})",
        "handoffs": f"{fleet.handoffs()}, or {fleet.handoffs() / setting.jobs / length_s * 3600:.1f} a job-hour",
        "machines launched": f"{len(world.cloud.inventory.machines)}, at most {max(fleet.pool())} at once",
        "machines a job": round(world.counts["job_machine_seconds"] / world.counts["job_seconds"], 1),
    }
    return fleet.outcome(
        figures, {"jobs are unfinished": not world.done, "machines are left": bool(world.cloud.running)}
    )


def thrash(setting: Setting, length_s: float = 1800) -> Outcome:
    """Noise alone, at a steady mean load: once the pool has settled, it must not reverse."""
    fleet = Fleet(setting, make_jobs(setting, 2 * (SETTLING_S + length_s), _steady, Noise(0.2, 0.8, 0.15)))
    fleet.run(SETTLING_S + length_s)
    sizes = fleet.pool(SETTLING_S)
    figures = {
        "reversals": f"{reversals(sizes)}, between {min(sizes)} and {max(sizes)} machines",
        "handoffs a job-hour": round(fleet.handoffs(SETTLING_S) / setting.jobs / length_s * 3600, 1),
    }
    return fleet.outcome(figures, {f"{reversals(sizes)} reversals": reversals(sizes) > 0})


def stampede(setting: Setting) -> Outcome:
    """Every job's parallel work grows tenfold at the same point. The watch begins once a tenth have got there."""
    fleet = Fleet(setting, make_jobs(setting, 2 * (SETTLING_S + WATCH_S), _step(0.3, 3.0), Noise(0.05, 0.5, 0.08)))
    risen = 0
    while risen < setting.jobs / 10 and fleet.world.now < 2 * SETTLING_S:
        fleet.run(fleet.world.now + 1)
        risen = sum(done_s >= SETTLING_S for done_s in fleet.progress_s().values())
    since_s, marks = fleet.world.now, [fleet.progress_s()]
    for minute in range(1, WATCH_S // 60 + 1):
        fleet.run(since_s + 60 * minute)
        marks.append(fleet.progress_s())
    spans = list(zip(marks, marks[STARVED_MINUTES:], strict=False))
    slowest = {name: min(b[name] - a[name] for a, b in spans) / 60 / STARVED_MINUTES for name in marks[-1]}
    handoffs, starved = fleet.handoffs(since_s), sum(pace < STARVED_PACE for pace in slowest.values())
    figures = {"handoffs": handoffs, "starved": f"{starved}; the slowest pace was {min(slowest.values()):.2f}"}
    misses = {f"{handoffs} handoffs": handoffs > HANDOFFS_A_JOB * setting.jobs, f"{starved} starved": starved > 0}
    return fleet.outcome(figures, misses)


def one_late(setting: Setting) -> Outcome:
    """One job of a steady fleet loses two minutes. The pool may grow by what that job could use, and by 1%."""
    jobs = make_jobs(setting, 2 * (SETTLING_S + WATCH_S), _steady, Noise(0.05, 0.5, 0.08))
    victim, calm, struck = jobs[0], Fleet(dataclasses.replace(setting, trace=None), jobs), Fleet(setting, jobs)
    calm.run(SETTLING_S + WATCH_S)
    struck.run(SETTLING_S)
    struck.world.runs[victim.name].job.stall(120)
    struck.run(SETTLING_S + WATCH_S)
    usual, seen = (
        [fleet.pool(at_s)[0] for at_s in range(SETTLING_S, SETTLING_S + WATCH_S)] for fleet in (calm, struck)
    )
    added = max(more - fewer for more, fewer in zip(seen, usual, strict=True))
    allowed = math.ceil(victim.max_workers / struck.cores + 0.01 * max(usual))
    figures = {
        "machines added": f"at most {added} to {usual[0]}, where {allowed} are allowed",
        "the late job's stretch": round(struck.stretches()[victim.name], 3),
    }
    return struck.outcome(figures, {f"{added} machines added": added > allowed}, excused=victim.name)


def slow_machine(setting: Setting) -> Outcome:
    """A machine loses a third of its speed. Five minutes later the load falls, and that machine must go first."""
    fleet = Fleet(setting, make_jobs(setting, 2 * (SETTLING_S + WATCH_S), _step(1.0, 0.3), Noise(0.05, 0.5, 0.08)))
    fleet.run(SETTLING_S / 2)
    world = fleet.world
    slow = max(world.runs[fleet.jobs[0].name].members.values())
    world.slow_machine(slow, 1.5)
    held, gone = set(world.cloud.running), []
    while slow in world.cloud.running and world.now < SETTLING_S + WATCH_S:
        gone = sorted(held - world.cloud.running.keys())
        fleet.run(world.now + 1)
    has_gone, at_s = slow not in world.cloud.running, world.now
    fleet.run(SETTLING_S + WATCH_S)
    verdict = f"went at {at_s:.0f} s" if has_gone else "stayed"
    figures = {"the slow machine": f"{verdict}, after {len(gone)} of {len(held)} others"}
    misses = {"the slow machine stayed": not has_gone, f"{len(gone)} went first": len(gone) > len(held) // 50}
    return fleet.outcome(figures, misses)
