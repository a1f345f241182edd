"""What a seed means: the deployment, its jobs, the operator's requests and the faults."""

import hashlib
import random
import traceback
from collections import Counter
from dataclasses import dataclass

from tests.sim.aims import AIMS
from tests.sim.faults import KINDS
from tests.sim.world import BEGINNING, World

STORM_S = 14.0
POLICIES = ("fixed", "fixed", "balanced", "adaptive", "adaptive", "static", "hpa")


@dataclass
class Outcome:
    seed: int
    failure: str | None
    marks: Counter[str]
    seconds: float  # of virtual time
    story: list[str]

    @property
    def fingerprint(self):
        return hashlib.sha256("\n".join(self.story).encode()).hexdigest()[:16]

    def __str__(self):
        return f"seed {self.seed}: {self.failure}\nto see it again: python -m tests.sim {self.seed} --story"


def play(seed, story=False):
    """Seeds take the aims in turn, so any `len(AIMS)` running seeds try every party at every step."""
    draw = random.Random(f"storm {seed}")
    step, party = AIMS[seed % len(AIMS)]
    world = World(seed, draw.choice((1, 2, 4, 4, 4, 4)), draw.randint(2, 4), draw.randint(4, 7), draw.randint(1, 3))
    in_waves, large_parts = "wave" in step or draw.random() < 0.25, "a part" in step or draw.random() < 0.4
    failure = None
    with world.running(in_waves, large_parts, small_commits=draw.random() < 0.3):
        world.aims.arm(step, party, chance=0.7)
        if draw.random() < 0.3 and (second := draw.choice(AIMS))[0] != step:
            world.aims.arm(*second, chance=0.5)
        _order_work(world, draw, step)
        _brew(world, draw, step)
        try:
            world.finish()
        except Exception:
            failure = traceback.format_exc(limit=-3)
    return Outcome(seed, failure, +world.marks, world.kernel.now - BEGINNING, list(world.lines()) if story else [])


def _order_work(world, draw, step):
    client = world.client

    def submit(first):
        blocks = draw.choice((4, 5, 6))
        workers = draw.randint(1, 4)
        iterations = draw.choice((16, 22, 28) if first else (1, 6, 10, 16))
        least = draw.choice((1, 1, workers))
        wishes = draw.choices(
            ("scale", "drain", "suspend", "unpin", "cancel"), (10, 4, 2, 1, 0.7), k=draw.randint(0, 3)
        )
        if first:
            wishes += ["drain"] if "succession" in step else ["scale", "scale"] if "handoff" in step else []
        client.submit(blocks, iterations, workers, least, draw.choice(POLICIES), then=lambda job: plan(job, wishes))

    def plan(job, wishes):
        for wish in wishes:
            client.later(draw.uniform(0, 7) + 4 / world.setup.speed, make, job, wish)

    def make(job, wish):
        if wish == "scale":
            client.ask("scale", job, draw.randint(1, client.jobs[job].blocks))
        elif wish == "suspend":
            client.suspend_for(job, draw.uniform(0, 6))
        elif wish != "drain":
            client.ask(wish, job)
        elif machines := [seat.host for seat in world.seats(job) if seat.order.role == "coordinator"]:
            client.ask("drain", draw.choice((machines[0], machines[0], *world.cloud.running_machines()[:1])))

    client.later(0, submit, True)
    for _ in range(draw.choice((0, 1, 1, 2))):
        client.later(draw.uniform(0, 8), submit, False)


def _brew(world, draw, step):
    """Each seed leaves out about half the kinds of fault, so that the rest meet one another more often."""
    kernel, faults = world.kernel, world.faults
    kinds = draw.sample(list(KINDS), len(KINDS) // 2)
    at_s = 0.0
    for kind in draw.choices(kinds, [KINDS[kind] for kind in kinds], k=draw.choice((0, 1, 2, 3, 4, 6))):
        at_s = at_s + draw.expovariate(2) if at_s and draw.random() < 0.4 else draw.uniform(0, STORM_S)
        kernel.after(at_s, faults.strike, kind)
    if "restoring" in step:
        kernel.after(draw.uniform(0.5, 1) * STORM_S, faults.strike, "crash_seat")
    kernel.jitter_s = draw.choice((0.001, 0.004, 0.004))
    world.noise = draw.choice((0, 0, 0.05, 0.3))
    kernel.after(3 * STORM_S, setattr, world, "noise", 0)
