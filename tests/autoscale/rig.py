"""Made-up jobs for the performance model and the policies."""

import math
from collections.abc import Callable
from dataclasses import dataclass, field

import msgspec
import numpy as np

from ebbtide.autoscale.policy import Recommendation, Situation
from ebbtide.autoscale.registry import make_policy
from ebbtide.job.spec import Limits
from ebbtide.lab.simulate.charges import Charges
from ebbtide.model.performance import PerformanceModel, Usage
from ebbtide.partition.assignment import shared_clocks

BOOT_S = 90.0
# Ranks that cost nothing to start, save or move, beyond their state.
LIGHT_RANKS = Charges(
    rank_bytes=0, start_s=0, start_rank_s=0, pause_s=0.008, move_rank_s=0, checkpoint_s=0.005, copy_rank_s=0
)


def tasks(size, per_machine=8):
    return {task: f"m{task // per_machine:02}" for task in range(size)}


@dataclass
class Solver:
    """Runs a performance model over timings that a test makes up, and keeps the true fixed-size time beside it."""

    blocks: int = 384
    limits: Limits = field(default_factory=lambda: Limits(32, 4, 96))
    work_s: Callable[[int], float] = lambda iteration: 32.0
    shape: Callable[[int], np.ndarray] | None = None  # the blocks' relative costs
    serial_s: float = 0.2
    noise: float = 0.0
    jitter: float = 0.0  # of whole iterations
    contention: Callable[[int], float] = lambda size: 1.0
    bus: Callable[[int], float] = lambda size: 1.0  # the slowness of memory, which the probe feels too
    has_neighbours: bool = False
    overhead_s: Callable[[int], float] = lambda size: 0.002
    messages_s: float = 0.0  # of the overhead, what an ideal MPI would spend too
    computes: bool = False  # or else it sleeps, as in a replay
    core_wait_s: Callable[[int], float] = lambda iteration: 0.0
    block_bytes: int = 4096
    per_machine: int = 8
    seed: int = 0

    def __post_init__(self):
        self.model = PerformanceModel(self.blocks, self.limits, None)
        self.model.describe({}, dict.fromkeys(range(self.blocks), self.block_bytes))
        self.random = np.random.default_rng(self.seed)
        self.slow = {}
        self.iteration = self.rebalances = 0
        self.now = self.fixed_s = self.worker_s = 0.0
        self.worst_stretch = 0.0
        self.resize(self.limits.workers)

    def resize(self, size):
        self.move_to(tasks(size, self.per_machine))

    def move_to(self, workers):
        self.workers, self.owners = workers, self.model.plan(workers)
        self.model.place(self.owners, workers)

    @property
    def size(self):
        return len(self.workers)

    def step(self, extra_s=0.0, disturbed=False, spoil=None):
        shape = self.shape(self.iteration) if self.shape else np.ones(self.blocks)
        timings = np.zeros((2, self.blocks))
        level = self.work_s(self.iteration) * self.random.lognormal(0, self.jitter)
        timings[0] = shape / shape.sum() * level * self.random.lognormal(0, self.noise, self.blocks)
        timings[1, 0] = self.serial_s
        firsts = np.arange(self.limits.workers) * self.blocks // self.limits.workers
        self.fixed_s += np.add.reduceat(timings[0], firsts).max() + self.serial_s
        timings[0] *= self.contention(self.size) * self.bus(self.size)
        if self.slow:
            timings *= [self.slow.get(self.workers[task], 1.0) for task in self.owners.tolist()]
        slowness = {task: self.slow.get(name, 1.0) for task, name in self.workers.items()}
        probes_s = {task: (1e-4 * slow, 4e-5 * slow * self.bus(self.size)) for task, slow in slowness.items()}
        self.model.probed(probes_s, self.per_machine * self.computes, self.has_neighbours)
        if spoil:
            spoil(timings)
        busiest_s = np.bincount(self.owners, timings[0]).max() + timings[1, 0]
        self.last_s = busiest_s + self.overhead_s(self.size) + extra_s
        usage = Usage(timings.sum(), self.core_wait_s(self.iteration), 2 * self.size, 1000, 1 << 26)
        clocks = shared_clocks([self.workers[task] for task in self.owners.tolist()], self.limits.workers)
        computing_s = np.bincount(clocks, timings[0]).max() + timings[1, 0]
        clock_s = computing_s + min(self.messages_s, self.overhead_s(self.size))
        self.last_s = float(self.last_s + usage.core_wait_s)
        timings = timings.astype(np.float32)
        self.model.observe(self.last_s, timings, disturbed, clock_s, usage)
        self.iteration += 1
        self.now += self.last_s
        self.worker_s += self.last_s * self.size
        if self.iteration > 10:
            self.worst_stretch = max(self.worst_stretch, self.now / self.fixed_s)
        if (owners := self.model.rebalance()) is not None:
            self.owners = owners
            self.rebalances += 1
            self.model.place(owners, self.workers)

    def run(self, iterations):
        for _ in range(iterations):
            self.step()
        return self.model.load()


class Steered:
    """A solver under a policy. Growth takes the longest boot; a shrink is made at once."""

    def __init__(self, solver, policy="adaptive", options=None, slot_memory_bytes=0):
        self.solver, self.policy, self.memory = solver, make_policy(policy, options or {}), slot_memory_bytes
        self.asked = solver.size
        self.recommendations: list[tuple[float, Recommendation]] = []  # each one that differed from the last
        self._booting = []

    def step(self, **trouble):
        solver = self.solver
        solver.step(**trouble)
        facts = solver.now, solver.now, solver.limits, solver.size, self.asked, BOOT_S, self.memory
        situation = Situation(*facts, ranks=solver.blocks)
        self.recommendation = recommendation = self.policy.decide(solver.model.load(), situation)
        msgspec.msgpack.encode(recommendation)  # fails on a stray NumPy scalar
        assert all(
            math.isfinite(number)
            for number in (recommendation.load, recommendation.upper, recommendation.lower, recommendation.slack_s)
        )
        if recommendation.size != self.asked:
            self.recommendations.append((solver.now, recommendation))
            self._booting.append((solver.now + BOOT_S, recommendation.size))
        self.asked = recommendation.size
        size = min(max([solver.size, *(size for up_s, size in self._booting if up_s <= solver.now)]), self.asked)
        self._booting = [(up_s, size) for up_s, size in self._booting if up_s > solver.now]
        if size != solver.size:
            solver.resize(size)

    def run(self, seconds):
        until = self.solver.now + seconds
        while self.solver.now < until:
            self.step()
        return self

    def sizes(self, since_s=0.0):
        return [recommendation.size for at_s, recommendation in self.recommendations if at_s >= since_s]
