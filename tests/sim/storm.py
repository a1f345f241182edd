"""Turns a seed into a run: the deployment, its jobs, the operator's requests and the faults."""

import hashlib
import random
import traceback
from collections import Counter
from dataclasses import dataclass

from ebbtide.cloud.spec import Offer, Wave
from ebbtide.protocol import peer
from ebbtide.runtime.actions import Send, StorePart
from tests.sim.aims import AIMS, COPY_AIMS, CROSSING, CROSSING_PARTIES
from tests.sim.faults import COPY_KINDS, KINDS
from tests.sim.judge import Violation
from tests.sim.owners import STORIES
from tests.sim.world import BEGINNING, BOOT_S, SAVE_OFTEN_S, World

STEP_S = 0.1
STORM_S = 14.0
POLICIES = ("fixed", "fixed", "balanced", "adaptive", "adaptive", "static", "hpa")
SHARING_POLICIES = ("fickle", "fickle", "fickle", "fixed")
MODELS = ("python", "python", "state only", "program", "program")
PASSED_ON = "an upload is passed on"
OFFERS = (*(Offer(type=name, spot=True, price=0.35) for name in "ab"), Offer(type="a", price=1))
REQUESTS = {"scale": 10, "drain": 4, "suspend": 2, "unpin": 1, "cancel": 0.5}


@dataclass
class Outcome:
    seed: int
    failure: str | None
    marks: Counter[str]
    seconds: float  # of virtual time
    story: list[str]
    chatty: bool
    sharing: bool
    copying: bool
    slow_store: bool
    coded: bool
    spot: bool

    @property
    def fingerprint(self):
        return hashlib.sha256("\n".join(self.story).encode()).hexdigest()[:16]

    def __str__(self):
        command = f"python -m tests.sim {self.seed} --story" + " --chatty" * self.chatty + " --sharing" * self.sharing
        command += " --copying" * self.copying + " --slow-store" * self.slow_store + " --coded" * self.coded
        command += " --spot" * self.spot
        return f"seed {self.seed}: {self.failure}\nto see it again: {command}"


def play(seed, story=False, chatty=False, sharing=False, copying=False, slow_store=False, coded=False, spot=False):
    """Seeds take the aims in turn, so any `len(AIMS)` running seeds try every party at every step."""
    draw = random.Random(f"storm {seed}")
    models, (step, party) = draw.sample(MODELS, 3), AIMS[seed % len(AIMS)]
    speed = draw.choice((1, 2, 4, 4, 4, 4))
    sizes = draw.randint(2, 4), draw.randint(4, 7), draw.randint(1, 3)
    if coded:  # a job must span at least four machines
        copying, sizes = True, (1, sizes[1] + 8, sizes[2])
    tuning = {"save_every_s": SAVE_OFTEN_S} if copying else {}
    world = World(seed, speed, *sizes, chatty, models, STEP_S, OFFERS if spot else (), **tuning)
    in_waves, large_parts = "wave" in step or draw.random() < 0.25, "a part" in step or draw.random() < 0.4
    fierce = draw.random() < 0.12
    failure = None
    with world.running(in_waves, large_parts, small_commits=draw.random() < 0.3, copying=copying, coded=coded):
        for aim in draw.sample(AIMS, 8 if fierce else draw.randint(0, 2)):
            world.aims.arm(*aim, chance=0.5, crash=draw.random() < 0.3)
        world.aims.arm(step, party, chance=0.8)
        _order_work(world, draw, step, fierce, SHARING_POLICIES if sharing else POLICIES)
        _brew(world, draw, step, fierce)
        if chatty:
            world.aims.arm(CROSSING, draw.choice(CROSSING_PARTIES), chance=0.02, crash=draw.random() < 0.6)
        if copying:
            _threaten_copies(world, draw, coded)
        if slow_store:
            _slow_the_store(world)
        if spot:
            _send_waves(world)
        try:
            world.finish()
        except Violation as violation:
            failure = str(violation)
        except Exception as error:
            failure = f"{error!r}\n{traceback.format_exc(limit=-4)}"
    lines = list(world.lines()) if story else []
    kind = chatty, sharing, copying, slow_store, coded, spot
    return Outcome(seed, failure, +world.marks, world.kernel.now - BEGINNING, lines, *kind)


def _order_work(world, draw, step, fierce, policies):
    client, boot_s = world.client, BOOT_S[1] / world.setup.speed
    owner = random.Random(f"owner {world.seed}")

    def submit(first):
        blocks, workers = draw.choice((4, 5, 6)), draw.randint(1, 4)
        iterations = draw.choice((14, 20, 26) if first else (1, 5, 9, 14))
        requests = draw.choices(list(REQUESTS), list(REQUESTS.values()), k=draw.randint(0, 10 if fierce else 2))
        if first and step.startswith(("handoff", "hold", "succession")):
            requests += ["drain", "drain"] if "succession" in step else ["drain", "scale"]
            iterations += round(3 * boot_s)
        iterations *= 2 if first and fierce else 1
        least, policy = draw.choice((1, 1, workers)), draw.choice(policies)
        client.submit(blocks, iterations, workers, least, policy, then=lambda job: plan(job, requests, iterations))

    def tell(job, story):
        world.marks[story] += 1
        STORIES[story](world, job, owner.uniform(0, 12))

    def plan(job, requests, iterations):
        for story in owner.sample(list(STORIES), owner.choice((0, 0, 0, 0, 1, 1, 2))):
            client.later(owner.uniform(0.4, 1) * boot_s + owner.uniform(0, iterations / 4), tell, job, story)
        for request in requests:
            client.later(draw.uniform(0.4, 1) * boot_s + draw.uniform(0, iterations / 4), make, job, request)

    def make(job, request):
        if request == "scale":
            client.ask("scale", job, draw.randint(1, client.jobs[job].blocks))
        elif request == "suspend":
            client.suspend_for(job, draw.uniform(0, 6))
        elif request != "drain":
            client.ask(request, job)
        elif machines := [task.host for task in world.tasks(job) if task.order.role == "coordinator"]:
            client.ask("drain", draw.choice([machines[0]] * 4 + world.cloud.running_machines()[-2:]))

    client.later(0, submit, True)
    for _ in range(draw.choice((0, 1, 1, 2))):
        client.later(draw.uniform(0, 8), submit, False)


def _brew(world, draw, step, fierce):
    """Each seed leaves out half the kinds of fault, so that the rest meet one another more often."""
    kernel, faults = world.kernel, world.faults
    kinds = draw.sample(list(KINDS), len(KINDS) // 2)
    count, for_s = (draw.randint(6, 16), 3 * STORM_S) if fierce else (draw.randint(0, 4), STORM_S)
    at_s = 0.0
    for kind in draw.choices(kinds, [KINDS[kind] for kind in kinds], k=count):
        at_s = at_s + draw.expovariate(2) if at_s and draw.random() < 0.4 else draw.uniform(0, for_s)
        kernel.after(at_s, faults.strike, kind)
    if step.startswith("adoption"):
        kernel.after((BOOT_S[1] + 1) / world.setup.speed, faults.strike, "lose_controllers_and_then_an_attempt")
    if "restor" in step:
        kernel.after(draw.uniform(1.3, 1.8) * (BOOT_S[1] + 8) / world.setup.speed, faults.strike, "crash_task")
    kernel.jitter_s = draw.choice((0.001, 0.004, 0.004, 0.01))
    world.noise = draw.choice((0, 0, 0.05, 0.3))
    kernel.after(3 * STORM_S, setattr, world, "noise", 0)


def _threaten_copies(world, draw, coded):
    """Adds a job that spans two machines or more, and runs for long enough to need its copies."""
    world.client.later(0, world.client.submit, 6, 50, draw.randint(4, 6) if coded else min(world.slots + 1, 5))
    world.aims.arm(*COPY_AIMS[world.seed % len(COPY_AIMS)], chance=0.5, crash=draw.random() < 0.7)
    for kind in draw.choices((*COPY_KINDS, "crash_machine", "restart_agent", "pause_machine"), k=draw.randint(1, 4)):
        world.kernel.after(BOOT_S[1] / world.setup.speed + draw.uniform(2, STORM_S), world.faults.strike, kind)


def _send_waves(world):
    """Some give warning and time to move, and some neither."""
    draw = random.Random(f"waves {world.seed}")
    for _ in range(draw.randint(1, 4)):
        warning_s, notice_s, dry_s = draw.choice((0, 0, 20)), draw.choice((0, 5, 30, 120)), draw.choice((0, 30, 300))
        wave = Wave(share=draw.choice((0.1, 0.5, 1)), warning_s=warning_s, notice_s=notice_s, dry_s=dry_s)
        world.kernel.after(BOOT_S[1] / world.setup.speed + draw.uniform(0, STORM_S), world.faults.reclaim, wave)


def _slow_the_store(world):
    """Adds a job whose machines are drained again and again, and strikes some of the uploads that are passed on."""
    draw = random.Random(f"store {world.seed}")

    def watch(task, action):
        if isinstance(action, StorePart) and not action.is_inherited:
            task.upload_s, task.files_s = draw.choice((0, 4, 10)) * draw.random(), draw.choice((0, 0, 0, 2))
        elif isinstance(action, Send) and isinstance(action.message, peer.PassOnRanks):
            world.marks[PASSED_ON] += 1
            if draw.random() < 0.2:
                kind = draw.choice(("crash_task", "crash_machine", "pause_machine"))
                world.kernel.after(draw.uniform(0, 0.02), world.faults.strike, kind)

    def drain(job):
        if machines := [task.host for task in world.tasks(job)]:
            world.client.ask("drain", draw.choice(machines))

    def plan(job):
        for _ in range(4):
            world.client.later(BOOT_S[1] / world.setup.speed + draw.uniform(0, 40), drain, job)

    world.ground.watchers.append(watch)
    world.client.later(0, lambda: world.client.submit(6, 80, draw.randint(2, 4), then=plan))
