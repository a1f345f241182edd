"""One machine's agent: the real `TaskManager`, with tasks of `tasks.py` for its processes."""

from ebbtide.agent import machine
from ebbtide.copies.keeper import Keeper
from ebbtide.copies.room import Room
from ebbtide.protocol import peer
from ebbtide.protocol.agent_settings import Timeouts
from ebbtide.protocol.control import HEARTBEAT_S, Directive, MachineReport, Orders
from ebbtide.runtime.worker.lease_renewal import LeaseRenewal
from tests.sim.kernel import Process
from tests.sim.model_ranks import SLOWEST_SPEED, Habits, WorkerShell
from tests.sim.ring import Ring
from tests.sim.tasks import CoordinatorShell
from tests.sim.uplinks import Uplink

MEMORY_BYTES = 16 << 30
ROOM_BYTES = 1 << 20  # for fast copies


class Worker(WorkerShell):
    def __init__(self, agent, order, launch_spec):
        world, job = agent.world, Ring(**launch_spec.spec.params, step_s=agent.world.step_s)
        habits = Habits(
            refusal=lambda shell, rank, capture: "a child is ending" if (capture.hold + world.seed) % 7 == 0 else None,
            has_typo=lambda shell: order.job in world.typos and job.model != "program",
            cost_s=lambda shell, rank, step: self._compute(world.faults.count_slowness(shell, job.step_s)),
            shares_files=world.seed % 3 == 0,
        )
        super().__init__(world.ground, agent.host, order, job, habits)
        self.agent, self.speed = agent, agent.speed
        self.upload_s = 0.2 if order.task % 5 == 2 else 0.0
        self._lease_renewal = LeaseRenewal(lambda: agent.core.serving(self.kernel.now), self.kernel.now)
        self.on_message = self._on_message

    @property
    def shares(self):
        directives = (
            other.core.attempt.directive for other in self.links.values() if other.order.role == "coordinator"
        )
        return any(directive and directive.shares for directive in directives)

    def _compute(self, cost_s):
        self.agent.taken_s += cost_s / self.speed * self.shares
        return cost_s

    def _on_message(self, sender, message):
        if type(message) in (peer.Go, peer.Probe) and message.serving:
            self._lease_renewal.heard(self.kernel.now)
        self.core.on_message(sender, message)


class Coordinator(CoordinatorShell):
    def __init__(self, agent, order, launch_spec):
        self.agent = agent
        self.uplink = Uplink(
            agent.world, self, launch_spec.identity.name, Directive, self.on_directive, self._on_uplink
        )
        super().__init__(agent.world.ground, agent.host, order, launch_spec.spec, self.uplink.send, launch_spec.speed)
        self.after(self.kernel.latency(), self._on_uplink)

    def _on_uplink(self):
        self.core.on_uplink(self.kernel.now)

    def _tick(self):
        super()._tick()
        if self.core.serving:
            self.agent.core.serving(self.kernel.now)

    def kill(self, silently=False):
        if self.alive and not silently:
            self.uplink.close()
        super().kill(silently)


class Agent(Process):
    def __init__(self, world, id, token, age_s):
        super().__init__(world.kernel, id)
        self.world, self.token = world, token
        self.incarnation = f"run-{next(world.numbers)}"
        self.is_warned = False
        self.core = machine.TaskManager(self.incarnation, world.slots, Timeouts(), self.kernel.now, age_s)
        self.speed = self.kernel.random.choice((SLOWEST_SPEED, 0.5, 0.5, 0.5))
        self.uplink = None
        self.children = {}  # by the core's numbers; None for a base, a template or an unannounced task
        self._dead = set()
        self.room, self.keepers, self._keeper_ports = Room(ROOM_BYTES), {}, {}
        self._launch_specs = {}
        self._serial = 0
        self.taken_s = 0.0  # by the ranks of sharing jobs, since the last heartbeat
        self._core_s, self._idle_s, self._measured_at = 0.0, 0.0, self.kernel.now
        self.after(0, self._heartbeat)

    @property
    def tasks(self):
        return [child for child in self.children.values() if child and child.alive]

    def act(self):
        if self.core.changed:
            self._report()

    def pause(self):
        super().pause()
        for task in self.tasks:
            task.pause()

    def resume(self):
        for process in self.kernel.random.sample([*self.tasks, super()], len(self.tasks) + 1):
            process.resume()

    def kill(self, silently=False):
        """Its processes go with it."""
        if self.alive:
            super().kill()
            for task in self.tasks:
                task.kill(silently)
            if self.uplink and not silently:
                self.uplink.close()

    def kill_child(self, number):
        self._dead.add(number)
        if child := self.children[number]:
            child.kill()
        self.after(self.kernel.latency(), self._gone, number)

    def stop_child(self, number, stopped):
        if child := self.children.get(number):
            child.pause() if stopped else child.resume()
            self.handle(lambda: number in self.children and self.core.stopped(number, stopped, self.kernel.now))

    def _gone(self, number):
        if number in self.children:
            del self.children[number]
            self._carry_out(self.core.gone(number, machine.Ending("killed by signal 9"), self.kernel.now))

    def _heartbeat(self):
        self.after(HEARTBEAT_S, self._heartbeat)
        self._name_coordinators()
        self._measure()
        self._carry_out(self.core.tick(self.kernel.now))
        self._report()

    def _measure(self):
        """Model ranks do not slow each other, so those of a full machine can take more than it has."""
        passed_s, slots = self.kernel.now - self._measured_at, self.world.slots
        whole = sum(task.order.role == "worker" and not task.shares for task in self.tasks)
        self._core_s += slots * passed_s
        self._idle_s += max((slots - whole) * passed_s - self.taken_s, 0.0)
        self.taken_s, self._measured_at = 0.0, self.kernel.now

    def _name_coordinators(self):
        """As each real task does whenever its coordinator changes."""
        for task in self.tasks:
            for other in [task] if task.order.role == "coordinator" else task.links.values():
                if other.order.role == "coordinator" and other.core.attempt.live:
                    self.core.coordinated(task.number, f"{other.host}:{other.port}", other.order.task)

    def _report(self):
        core = self.core
        core.reported()
        if self.uplink and self.alive:
            self._serial += 1
            who = self.host, self.incarnation, self._serial, self.host, self.world.slots, MEMORY_BYTES
            facts = core.tasks(), core.launch_specs(), core.ends_at is not None
            totals = {"core_s": self._core_s, "idle_s": self._idle_s, "is_warned": self.is_warned}
            dropped = {job: keeper.dropped for job, keeper in self.keepers.items() if keeper.dropped}
            copies = {"keepers": dict(self._keeper_ports), "dropped_copies": dropped}
            self.uplink.send(MachineReport(*who, *facts, **totals, **copies))

    def _obey(self, orders):
        self._carry_out(self.core.apply_orders(orders, self.kernel.now))

    def _carry_out(self, actions):
        for action in actions:
            if not self.alive:
                return
            match action:
                case machine.StartBase(number):
                    self._fork(number)
                case machine.StartTemplate(number, _, job, launch_spec):
                    self._launch_specs[job] = launch_spec
                    self._fork(number)
                case machine.StartTask(number, _, order):
                    self._fork(number, order)
                case machine.Kill(number):
                    if (task := self.children[number]) and task.running:
                        self.world.tell(task, "dismissed", {})
                    self.kill_child(number)
                case machine.KeepCopies(jobs, identities):
                    self._keep(jobs, identities)
                case machine.DropOlderCopies(job, recorded):
                    if job in self.keepers:
                        self.keepers[job].follow(recorded)
                case machine.AskCoordinator():
                    coordinator = self.world.ground.listeners[action.address]
                    self.kernel.stream(self, coordinator, self._be_answered, coordinator, action, self.kernel.now)
                case machine.WarnCoordinator():
                    coordinator = self.world.ground.listeners[action.address]
                    self.kernel.stream(self, coordinator, coordinator.on_notice, action.tasks_here, action.left_s)
                case machine.Enlist():
                    self.uplink = Uplink(self.world, self, f"launch-{self.token}", Orders, self._obey, self._report)
                    self.world.cloud.enlisted(self.host)
                    self._report()
                case machine.PowerOff(why):
                    self.world.tell(self, "powering off", {"why": why})
                    self.world.cloud.end(self.host, "powered off")

    def _be_answered(self, coordinator, question, asked_at):
        answer = coordinator.core.served(self.kernel.now)
        self.kernel.stream(coordinator, self, self.core.answered, question, asked_at, answer)

    def _keep(self, jobs, identities):
        for job in sorted(self.keepers.keys() - jobs):
            self.keepers.pop(job).close()
            del self._keeper_ports[job]
        for job in sorted(identities.keys() - self.keepers.keys()):
            self.keepers[job], self._keeper_ports[job] = Keeper(self.room), self.world.ground.listen(self)
            self.world.ground.keepers[f"{self.host}:{self._keeper_ports[job]}"] = self, self.keepers[job]

    def _fork(self, number, order=None):
        self.children[number] = None
        self.after(self.kernel.latency(), self._announce, number, order)

    def _announce(self, number, order):
        if number not in self.children or number in self._dead:
            return
        task = None
        if order:
            kind = Coordinator if order.role == "coordinator" else Worker
            task = self.children[number] = kind(self, order, self._launch_specs[order.job])
            task.number = number
        self._carry_out(self.core.announced(number, number, task.port if task else 0, self.kernel.now))
        if task:
            self.world.tell(task, "started", {})
        else:
            self._carry_out(self.core.ready(number, self.kernel.now))
