"""Controller processes. Each leader term runs the real core and the real `PeerConnections`."""

from ebbtide.base.work import finish
from ebbtide.control.core.commands import Commands
from ebbtide.control.core.controller import Controller
from ebbtide.control.core.outbox import Adopt
from ebbtide.control.core.requests.refusals import BusyError, Refusal
from ebbtide.control.core.store_requests import Failed
from ebbtide.control.shell.connections import PeerConnections
from ebbtide.control.store_io import perform
from ebbtide.protocol.api import job_id
from ebbtide.store.blobs import BlobsError
from ebbtide.store.redundancy import DamagedError
from tests.control.archived import restoring
from tests.sim.kernel import Process

SKEW_S = 0.1
MOST_BATCHES_AT_ONCE = 50


class ControllerProcess(Process):
    """A standby, until the record store makes it leader."""

    def __init__(self, world, host):
        super().__init__(world.kernel, host)
        self.world = world
        self.leader_term = None
        self.skew_s = self.kernel.random.uniform(-SKEW_S, SKEW_S)

    def lead(self, number, records):
        self.leader_term = LeaderTerm(self, number, records)
        return self.leader_term

    def pause(self):
        super().pause()
        if self.leader_term:
            self.leader_term.pause()

    def resume(self):
        super().resume()
        if self.leader_term:
            self.leader_term.resume()

    def kill(self, silently=False):
        super().kill()
        if self.leader_term:
            self.leader_term.end(silently)


class LeaderTerm(Process):
    """Follows the four rules for a driver at the top of `ebbtide.control.core.controller`."""

    def __init__(self, process, number, records):
        super().__init__(process.kernel, process.host)
        self.process, self.world, self.number = process, process.world, number
        self.core = Controller(self.world.setup, number, f"s{number}", records, self.now())
        self.commands = Commands(self.core)
        self.connections = PeerConnections(self.core, self.now, lambda: None)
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
        self.process.leader_term = None
        self.world.tell(self, "leader term ended", {"leader": self.number})
        for wire in [] if silently else self.wires:
            wire.close()

    def accept(self, wire):
        self.wires.append(wire)
        self.connections.connect(wire)

    def ask(self, client, request):
        """An answer, even a refusal, waits until all that it may reveal is recorded."""
        name = job_id(request.key) if request.verb == "submit" else str(next(iter(request.args), ""))
        try:
            with restoring(self.core, self.world.ground.blobs, self.now(), name):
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
                if found := self.core.as_recorded(self.now(), job):
                    self.world.judge.shown(name, found[1].record, self._acknowledged)
        for _ in range(MOST_BATCHES_AT_ONCE):
            if self._batch or not self.running or not (self._next_answers or self.core.pending):
                return
            self._answers, self._next_answers = self._next_answers, []
            self._acknowledged = {name: job.record for name, job in self.world.judge.jobs.items()}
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
        self.core.committed()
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
        finish(self.connections.publishing(batch.messages))
        for launch in batch.launch:
            token = launch.token
            world.cloud.launch(
                self, token, launch.count, lambda reply, t=token: machines.launched(self.now(), t, reply)
            )
        if ids := batch.terminate:
            world.cloud.terminate(self, ids, lambda error: machines.terminated(self.now(), ids, error))
        if batch.list_now:
            world.cloud.instances(self, lambda reply: machines.listed(self.now(), reply))
        for request in batch.store_requests:
            self.after(10 * self.kernel.latency(), self._do, request)
        for client, request, answer in self._answers:
            self.kernel.stream(self, client, client.answered, request, answer)

    def _do(self, request):
        outcome = perform(self.world.ground.blobs, request)
        assert not isinstance(outcome, Failed) or "the store" in outcome.error, outcome
        if isinstance(request, Adopt) and isinstance(outcome, Failed):
            self.failed_searches.add((request.job, request.term))
        self.core.store_request_done(self.now(), request, outcome)
