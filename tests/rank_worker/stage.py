"""One job's real `RankWorker`s and coordinators on model ranks, with the test in the controller's place."""

import functools

from msgspec import structs

import ebbtide
from ebbtide.job.spec import Ending, Program
from ebbtide.runtime.actions import OrderRanks, Send
from tests.runtime.stage import Stage
from tests.sim.model_ranks import Habits, RankWorkerShell
from tests.sim.ring import Ring, expected_printout, stored_printout
from tests.sim.tasks import published

KINDS = "python", "program"


@functools.cache
def reference(blocks, iterations):
    return ebbtide.run(Ring(blocks, iterations))


class RankStage(Stage):
    def __init__(self, model, workers=3, seed=0, iterations=200, **options):
        self.habits = Habits()
        super().__init__(Ring(6, iterations, model), workers, seed, **options)

    @property
    def members(self):
        return [self.tasks[task] for task in self.report.members]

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
        expected = reference(self.job.blocks, self.job.iterations)
        if self.spec.program:
            assert self.saved.ending == Ending(0)
        else:
            assert self.saved.iteration == expected.iterations
            assert self.checkpoints.manifest(self.saved).digest == expected.digest
        result, outputs = published(self.checkpoints, self.saved)
        assert result == expected.result
        emitted = [(one.iteration, one.block, one.value) for one in expected.outputs]
        assert outputs == ([] if self.spec.program else emitted)
        assert stored_printout(self.checkpoints, self.saved) == expected_printout(emitted)

    def _spec(self, workers, stall_s):
        program = Program(["ring"]) if self.job.model == "program" else None
        return structs.replace(super()._spec(workers, stall_s), runtime="processes", program=program)

    def _worker(self, host, order):
        return RankWorkerShell(self.ground, host, order, self.job, self.habits)
