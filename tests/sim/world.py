"""A whole deployment in virtual time: every part's real state machine, under one seed."""

import itertools
from collections import Counter
from concurrent.futures import Executor, Future
from contextlib import ExitStack, contextmanager
from types import SimpleNamespace
from unittest.mock import patch

from ebbtide.autoscale.registry import POLICIES
from ebbtide.cloud.spec import SimulatedSpec
from ebbtide.control.core import outbox
from ebbtide.control.core.controller import Setup
from ebbtide.control.settings import PoolSettings, Tuning
from ebbtide.protocol.api import ENDED
from ebbtide.runtime.actions import Note
from ebbtide.runtime.coordinator import checkpointer, copies, waves
from ebbtide.scheduler.ledger_records import LAUNCHES, MACHINES
from ebbtide.store import checkpoint, chunks, markers, origin
from ebbtide.store.blobs import DirectorySpec
from ebbtide.transport.identity import Identity
from tests.sim.aims import Aims
from tests.sim.clients import Client
from tests.sim.cloud import Cloud, Reaper
from tests.sim.controllers import ControllerProcess
from tests.sim.faults import Faults
from tests.sim.fickle import Fickle
from tests.sim.judge import Judge, demand
from tests.sim.kernel import Kernel
from tests.sim.records import RecordStore
from tests.sim.tasks import Ground, TaskShell

BEGINNING = 1_000_000.0
BOOT_S = 2.0, 8.0  # policy seconds
SAVE_OFTEN_S = 2.0  # policy seconds, for a world whose short jobs are to make many fast copies
PATIENCE_S = 600.0  # from the healing of the last fault to the end of everything


class InPlace(Executor):
    """Does a transfer at once. On a busy host, each handoff to a real thread would wait for a core."""

    def __init__(self, threads):
        pass

    def submit(self, call, /, *args):
        future = Future()
        try:
            future.set_result(call(*args))
        except Exception as error:
            future.set_exception(error)
        return future


class World:
    def __init__(
        self,
        seed,
        speed=4.0,
        slots=3,
        quota=6,
        controllers=2,
        chatty=False,
        models=("python",),
        step_s=0.05,
        offers=(),
        **tuning,
    ):
        """Jobs are of the kinds in `models`, in turn: see `Ring`."""
        self.models, self.step_s = itertools.cycle(models), step_s
        self.seed, self.slots, self.chatty = seed, slots, chatty
        self.kernel = Kernel(seed)
        self.kernel.now = BEGINNING
        self.numbers = itertools.count(1)
        self.story = []
        self.typos = set()  # the jobs whose result hooks fail, until their owners mend them
        self.marks = Counter()
        self.noise = 0.0  # the share of control messages that are lost, late or repeated
        pool = PoolSettings(slots, quota, boot_s=BOOT_S[1] + 2)
        tuning.setdefault("save_share", 0.008 * speed)  # model ranks' work is sped up too
        self.setup = Setup(
            lambda name: Identity(name, "", "", "", ""),
            DirectorySpec("/nowhere"),
            pool,
            Tuning(**tuning),
            speed,
            cloud=SimulatedSpec("", "", sold=list(offers)),
        )
        self.ground = Ground(self.kernel)
        self.judge, self.faults, self.aims = Judge(self), Faults(self), Aims(self)
        self.ground.watchers.append(self._watch)
        self.ground.blobs.on_delete = self.judge.deleted
        self.records, self.cloud, self.client = RecordStore(self), Cloud(self, BOOT_S), Client(self)
        self.reaper = Reaper(self)
        self.controllers = [ControllerProcess(self, f"controller-{number}") for number in range(controllers)]

    @contextmanager
    def running(self, in_waves=False, large_parts=False, small_commits=False, copying=False, coded=False):
        """Takes the nonces from the seed, and may lower limits of size so that small jobs meet them."""
        with ExitStack() as stack:
            nonces = SimpleNamespace(token_hex=lambda _: f"{next(self.numbers):x}")
            changes = [(checkpoint, "secrets", nonces), (markers, "secrets", nonces)]
            changes += [(chunks, "ThreadPoolExecutor", InPlace)]
            origins = itertools.count(1)
            changes += [(origin, "secrets", SimpleNamespace(token_hex=lambda _: f"{next(origins):016x}"))]
            changes += [(waves, "LOCAL_BYTES_PER_S", 300), (waves, "REMOTE_BYTES_PER_S", 300)] * in_waves
            changes += [(waves, "SHORTEST_WAVE_S", waves.NOTICEABLE_S)] * in_waves
            changes += [(checkpointer, "INLINE_BYTES", 0)] * large_parts
            changes += [(outbox, "MAX_STEP_WRITES", 1)] * small_commits
            changes += [(copies, "LARGE_STATE_BYTES", 0), (copies, "LOST_WORK_S", 2 * SAVE_OFTEN_S)] * copying
            changes += [(copies, "FEWEST_CODED", 4)] * coded
            stack.enter_context(patch.dict(POLICIES, fickle=Fickle))
            for change in changes:
                stack.enter_context(patch.object(*change))
            yield self

    def tell(self, source, event, facts):
        self.story.append((self.kernel.now, source, event, facts))
        self.judge.hear(source, event, facts)
        self.aims.see_event(source, event, facts)

    def told(self, event):
        return [facts for _, _, name, facts in self.story if name == event]

    def lines(self):
        for at, source, event, facts in self.story:
            who = getattr(source, "host", "")
            if isinstance(source, TaskShell):
                order = source.order
                who += f" {order.job} attempt {order.term} {order.role} {order.task}"
            yield f"{at - BEGINNING:8.3f} {who}: {event} " + " ".join(f"{k}={v!r}" for k, v in facts.items())

    def tasks(self, job=None):
        tasks = [task for agent in self.cloud.agents.values() for task in agent.tasks]
        return [task for task in tasks if job in (None, task.order.job)]

    def run(self, for_s):
        for _ in range(round(for_s)):
            self.kernel.run(1.0)
            self.judge.look_for_leaks()

    def until(self, done, within_s=PATIENCE_S):
        """Stops at the very event that makes it true."""
        for _ in range(round(within_s)):
            if self.kernel.run(1.0, done):
                return
            self.judge.look_for_leaks()
        demand(False, "it did not happen within %g s", within_s)

    def finish(self):
        """Every job must end with the right answer, and leave no machine."""
        began = self.kernel.now
        while undone := self.undone():
            if self.kernel.now <= (healed_at := max(began, self.faults.healed_at)):
                self.faults.slowed_s.clear()  # slowness before the patience begins uses none of it
            excused_until = healed_at + max(self.faults.slowed_s.values(), default=0.0)
            demand(self.kernel.now < excused_until + PATIENCE_S, "no progress: %s", undone)
            self.run(1)
        self.judge.conclude()

    def undone(self):
        if not self.client.idle:
            return "a request has no answer"
        for name in self.client.jobs:
            record = self.judge.jobs[name].record
            if record.state not in ENDED or f"jobs/{name}" in self.records.data:
                return f"{name} is {record.state}"
        if self.cloud.inventory.held or self.cloud.changes_on_their_way:
            return "machines are left"
        if any(key.startswith((MACHINES, LAUNCHES)) for key in self.records.data):
            return "the ledger is not empty"
        return None

    def _watch(self, task, action):
        if type(action) is Note:
            self.tell(task, action.event, action.facts)
        self.aims.see_action(task, action)
