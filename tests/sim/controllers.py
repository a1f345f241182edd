"""Controller processes. Each spell of leadership runs the real core and the real switchboard."""

from ebbtide.control.background import perform
from ebbtide.control.core.chores import Failed
from ebbtide.control.core.commands import BusyError, Commands, Refusal
from ebbtide.control.core.controller import Controller
from ebbtide.control.core.outbox import Adopt
from ebbtide.control.shell.switchboard import Switchboard
from ebbtide.protocol.api import job_id
from ebbtide.store.blobs import BlobsError
from ebbtide.store.checkpoint import DamagedError
from tests.control.lending import lending
from tests.sim.kernel import Process

SKEW_S = 0.1
MOST_BATCHES_AT_ONCE = 50


class ControllerProcess(Process):
    """A standby, until the record store makes it leader."""

    def __init__(self, world, host):
        super().__init__(world.kernel, host)
        self.world = world
        self.spell = None
        self.skew_s = self.kernel.random.uniform(-SKEW_S, SKEW_S)

    def lead(self, number, records):
        self.spell = Spell(self, number, records)
        return self.spell

    def pause(self):
        super().pause()
        if self.spell:
            self.spell.pause()

    def resume(self):
        super().resume()
        if self.spell:
            self.spell.resume()

    def kill(self, silently=False):
        super().kill()
        if self.spell:
            self.spell.end(silently)


class Spell(Process):
    """Follows the four rules for a driver at the top of `ebbtide.control.core.controller`."""

    def __init__(self, process, number, records):
        super().__init__(process.kernel, process.host)
        self.process, self.world, self.number = process, process.world, number
        self.core = Controller(self.world.setup, number, f"s{number}", records, self.now())
        self.commands = Commands(self.core)
        self.switchboard = Switchboard(self.core, self.now, lambda: None)
        self.wires = []
        self.announced_before = set(self.world.judge.announcements())
        self.failed_searches = set()
        self._batch = None
        self._steps = []
        self._answers, self._next_answers = [], []
        self.after(0, self._tick)

    def now(self):
        return self.kernel.now + self.process.skew_s

    def end(self, silently=False):
        self.kill()
        self.process.spell = None
        self.world.tell(self, "spell ended", {"leader": self.number})
        for wire in [] if silently else self.wires:
            wire.close()

    def accept(self, wire):
        self.wires.append(wire)
        self.switchboard.connect(wire)

    def ask(self, client, request):
        """An answer, even a refusal, waits until all that it may reveal is recorded."""
        name = job_id(request.key) if request.verb == "submit" else str(next(iter(request.args), ""))
        try:
            with lending(self.core, self.world.ground.blobs, self.now(), name):
                answer = request.call(self.commands, self.now())
        except (BusyError, BlobsError):
            return
        except DamagedError:
            assert self is not self.world.records.holder, "only a deposed leader's catalogue names what is deleted"
            return
        except Refusal as refusal:
            answer = refusal
        self._next_answers.append((client, request, answer))

    def act(self):
        if self._batch and self is self.world.records.holder:
            for name, job in self.core.jobs.items():
                if self.core.is_recorded(self.now(), name):
                    self.world.judge.shown(name, job.record)
        for _ in range(MOST_BATCHES_AT_ONCE):
            if self._batch or not self.running or not (self._next_answers or self.core.pending):
                return
            self._answers, self._next_answers = self._next_answers, []
            batch = self._batch = self.core.step(self.now())
            assert not batch.errors, batch.errors[0]
            self._steps = batch.steps[::-1]
            self.world.judge.deciding(self, batch)
            self.world.aims.see_batch(batch, recorded=False)
            self._go_on(self.committed)
        raise AssertionError("the controller spins: it always has something pending")

    def committed(self):
        if self._steps:
            records = self.world.records
            self.kernel.stream(self, records, records.commit, self, self._steps.pop())
            return
        batch, self._batch = self._batch, None
        self.world.aims.see_batch(batch, recorded=True)
        self._go_on(self._release, batch)

    def _go_on(self, call, *args):
        """An aimed fault may just have struck."""
        call(*args) if self.running else self.handle(call, *args)

    def _tick(self):
        self.after(self.core.tick_s, self._tick)
        self.core.tick(self.now())

    def _release(self, batch):
        world, machines = self.world, self.core.machines
        for event, facts in batch.notes:
            world.tell(self, event, facts)
        self.switchboard.publish(batch.messages)
        for launch in batch.launch:
            token = launch.token
            world.cloud.launch(
                self, token, launch.count, lambda reply, t=token: machines.launched(self.now(), t, reply)
            )
        if ids := batch.terminate:
            world.cloud.terminate(self, ids, lambda error: machines.terminated(self.now(), ids, error))
        if batch.list_now:
            world.cloud.instances(self, lambda reply: machines.listed(self.now(), reply))
        for chore in batch.chores:
            self.after(10 * self.kernel.latency(), self._do, chore)
        for client, request, answer in self._answers:
            self.kernel.stream(self, client, client.answered, request, answer)

    def _do(self, chore):
        outcome = perform(self.world.ground.blobs, chore)
        assert not isinstance(outcome, Failed) or "the store" in outcome.error, outcome
        if isinstance(chore, Adopt) and isinstance(outcome, Failed):
            self.failed_searches.add((chore.job, chore.term))
        self.core.chore_done(self.now(), chore, outcome)
