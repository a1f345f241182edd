"""One job's real workers and coordinators, on model ranks in virtual time, with the test in the controller's place."""

import itertools

from msgspec import structs

from ebbtide.job.spec import Ending, JobSpec, Limits, Program
from ebbtide.protocol.control import Assignment, Directive, Edit, TaskOrder
from ebbtide.runtime.actions import OrderRanks, Send
from ebbtide.store.checkpoint import CheckpointStore
from tests.sim.kernel import Kernel
from tests.sim.model_ranks import Habits, WorkerShell
from tests.sim.ring import Ring, expected_printout, stored_printout
from tests.sim.tasks import CoordinatorShell, Ground, published

KINDS = "python", "program"


def six_ranks(model, workers=3, seed=0, iterations=200, **options):
    return Stage(Ring(6, iterations, model, step_s=0.1), workers, seed, **options)


class Stage:
    def __init__(self, job, workers, seed=0, stall_s=600.0, rebalance=False, shares=False):
        self.job, self._rebalance, self._shares = job, rebalance, shares
        self.kernel = Kernel(seed)
        self.ground = Ground(self.kernel)
        self.checkpoints = CheckpointStore(self.ground.blobs, "j")
        limits, program = Limits(workers, 1, job.blocks), Program(["ring"]) if job.model == "program" else None
        self.spec = JobSpec("j", "", {}, job.blocks, limits, "fixed", stall_s=stall_s, program=program)
        self.habits = Habits()
        self.tasks = {}
        self.saves = []
        self.report = None
        self.term = 0
        self.recording, self.save_now = True, False
        self.limit_s = None
        self.edits = []
        self._numbers, self._serials = itertools.count(1), itertools.count(1)
        self._first_named = {}
        self.begin_term(workers)

    @property
    def saved(self):
        return self.saves[-1] if self.saves else None

    @property
    def ended(self):
        return bool(self.saved and self.saved.final) or bool(self.report and self.report.failed)

    @property
    def members(self):
        return [self.tasks[task] for task in self.report.members]

    def resize(self, workers, keep=None, move_coordinator=False):
        """Returns the newcomers."""
        usable = [task for task in self.assignment.workers if self.tasks[task].alive]
        kept = self.kernel.random.sample(usable, min(workers if keep is None else keep, len(usable)))
        new = [self._task("worker") for _ in range(workers - len(kept))]
        self._assign(kept + new, self._task("coordinator") if move_coordinator else self.report.task)
        return [self.tasks[task] for task in new]

    def put(self):
        self.edits.append(Edit(f"edit-{len(self.edits)}", "", 0.0, (self.report and self.report.iteration) or -1))
        self.direct()

    def run(self, for_s=600.0, until=None):
        return self.kernel.run(for_s, until or (lambda: self.ended))

    def run_to(self, iteration):
        assert self.run(until=lambda: self.report and self.report.iteration >= iteration)

    def settle(self):
        assert self.run(until=lambda: self.report and self.report.settled == self.assignment.number)

    def notes(self, event):
        return [note for note in self.ground.history if note["e"] == event]

    def before(self, kind, blow, when=lambda task, what: True):
        """Calls `blow(task)` once, just before a task sends a message of this kind or gives its ranks such an order."""
        hits = []

        def watch(task, action):
            what = action.message if type(action) is Send else action.order if type(action) is OrderRanks else action
            if isinstance(what, kind) and not hits and when(task, what):
                hits.append(task)
                blow(task)

        self.ground.watchers.append(watch)
        return hits

    def notice_losses(self):
        """As the controller would, from its agents' reports."""
        assert self.kernel.now < 600, self.report
        if not any(task.alive for task in self.tasks.values() if task.order.role == "coordinator"):
            self.begin_term(len(self.assignment.workers))

    def finish_right(self):
        assert self.run(), self.report
        assert not self.report.failed, self.report.failed
        expected = self.job.answer()
        if self.spec.program:
            assert self.saved.ending == Ending(0)
        else:
            assert self.saved.iteration == self.job.iterations
            assert self.checkpoints.manifest(self.saved).digest == expected.digest
        result, outputs = published(self.checkpoints, self.saved)
        assert result == expected.result
        assert outputs == ([] if self.spec.program else expected.outputs)
        assert stored_printout(self.checkpoints, self.saved) == expected_printout(expected.outputs)

    def begin_term(self, workers):
        for task in self.tasks.values():
            task.kill()
        self.term += 1
        self.report, self._restore = None, self.saved
        self._founder = self._task("coordinator")
        self._assign([self._task("worker") for _ in range(workers)], self._founder)

    def _task(self, role):
        order = TaskOrder("j", self.term, len(self.tasks), role)
        host = f"host{order.task // 3}"
        if role == "worker":
            self.tasks[order.task] = WorkerShell(self.ground, host, order, self.job, self.habits)
        else:
            self.tasks[order.task] = CoordinatorShell(self.ground, host, order, self.spec, self._post)
        return order.task

    def _assign(self, workers, coordinator):
        hosts = {task: self.tasks[task].host for task in workers}
        self.assignment = Assignment(next(self._numbers), hosts, coordinator)
        for task in [*workers, coordinator]:
            self._first_named.setdefault(task, self.assignment.number)
        self.direct()

    def direct(self):
        tasks = {number: task for number, task in self.tasks.items() if task.order.term == self.term}
        directive = Directive(
            leader=1,
            serial=next(self._serials),
            term=self.term,
            founder=self._founder,
            restore=self._restore,
            assignment=self.assignment,
            addresses={number: f"{task.host}:{task.port}" for number, task in tasks.items()},
            lost=[number for number, task in tasks.items() if not task.alive and number in self._first_named],
            saved=self.saved,
            keep_from=self.saves[-2].iteration if len(self.saves) > 1 else 0,
            limits=self.spec.limits,
            rebalance=self._rebalance,
            shares=self._shares,
            save_now=self.save_now,
            limit_s=self.limit_s,
            edits=tuple(self.edits),
        )
        for task in tasks.values():
            if task.order.role == "coordinator":
                task.after(self.kernel.latency(), task.on_directive, directive)

    def _post(self, report):
        self.kernel.after(self.kernel.latency(), self._hear, report)

    def _hear(self, report):
        if report.term != self.term or report.task not in self._first_named or self.ended:
            return
        if report.broken:
            if report.broken.damaged:
                self.saves.pop()
            self.begin_term(len(self.assignment.workers))
            return
        if report.phase not in ("waiting", "succeeded"):
            if not self.report or (report.task, report.serial) > (self.report.task, self.report.serial):
                self.report = report
            for number, taken in report.edits.items() if self.recording else ():
                self.edits[number - 1] = structs.replace(self.edits[number - 1], taken=taken)
            if self.recording and report.offer and (not self.saved or report.offer.rank > self.saved.rank):
                self.saves = [*(ref for ref in self.saves if ref.iteration < report.offer.iteration), report.offer]
            for task, number in list(self._first_named.items()):
                if number <= report.seen and task not in report.holding:
                    del self._first_named[task]
                    self.tasks[task].kill()
        self.direct()
