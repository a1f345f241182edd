"""Every fault that a run may suffer. Each heals by itself, and tells the judge whom it has put out of action."""

import math
from collections import Counter

from ebbtide.protocol.api import ENDED
from tests.sim.agents import ROOM_BYTES
from tests.sim.cloud import DEPLOYMENT, Reaper
from tests.sim.controllers import ControllerProcess
from tests.sim.copies import DAMAGES, damage, snapshot_of
from tests.sim.model_ranks import SLOWEST_SPEED

SERVICES = ("records", "cloud", "store", "client")
LONG_SHARE = 0.015
RECLAIMED = "a spot machine is reclaimed"
KINDS = {}  # each with its weight in a storm
COPY_KINDS = ("damage_copy", "damage_copy", "lose_every_copy", "fill_room", "revert_keepers")  # only if jobs copy


def fault(weight):
    def register(strike):
        KINDS[strike.__name__] = weight
        return strike

    return register


class Faults:
    """A fault whose victim is not given picks one, and does nothing if there is none."""

    def __init__(self, world):
        self.world, self.kernel, self.draw = world, world.kernel, world.kernel.random
        self.healed_at = 0.0
        self.slowed_s = Counter()  # by worker
        self._depth = {}

    def strike(self, kind, *args):
        """Returns whether it found a victim."""
        self.world.tell(self, "fault", {"kind": kind})
        struck = getattr(self, kind)(*args) is not False
        self.world.marks[kind] += struck
        return struck

    @fault(8)
    def crash_task(self, task=None):
        if not (task := task or self._pick(self.world.tasks())):
            return False
        self._excuse_task(task, math.inf)
        task.agent.kill_child(task.number)

    @fault(4)
    def pause_task(self, task=None):
        if not (task := task or self._pick(self.world.tasks())):
            return False
        for_s = self._hold(task, lambda on: task.agent.stop_child(task.number, on))
        self._excuse_task(task, for_s)

    @fault(3)
    def reset_link(self, task=None):
        tasks = [task] if task else self.world.tasks()
        links = [(one, number) for one in tasks for number, other in one.links.items() if other.alive]
        if not links:
            return False
        task, number = self.draw.choice(links)
        self._excuse_task(task, math.inf)
        self._excuse_task(task.links[number], math.inf)
        task.reset_link(number)

    @fault(2)
    def reset_uplink(self):
        owners = [one for one in (*self._agents(), *self.world.tasks()) if getattr(one, "uplink", None)]
        if not (owner := self._pick(owners)):
            return False
        owner.handle(owner.uplink.reset)

    @fault(1)
    def crash_template(self):
        children = [(agent, n) for agent in self._agents() for n, child in agent.children.items() if child is None]
        if not children:
            return False
        agent, number = self.draw.choice(children)
        agent.kill_child(number)

    @fault(4)
    def crash_machine(self, id=None):
        """The cloud may list it for good, as a machine whose kernel has hung."""
        cloud = self.world.cloud
        if not (id := id or self._pick(cloud.running_machines())):
            return False
        self._excuse(id, math.inf)
        if id in cloud.agents and self.draw.random() < 0.3:
            cloud.agents[id].kill(silently=True)
        else:
            cloud.end(id, "crashed", silently=self.draw.random() < 0.6)

    @fault(3)
    def restart_agent(self, id=None):
        if not (agent := self._agent(id)):
            return False
        agent.kill(silently=self.draw.random() < 0.5)
        for_s = self._heal(self._span(), self.world.cloud.boot, agent.host)
        self._excuse(agent.host, for_s + 2)

    @fault(3)
    def pause_machine(self, id=None):
        if not (agent := self._agent(id)):
            return False
        self._excuse(agent.host, self._pause(agent))

    @fault(5)
    def partition_machine(self, id=None):
        """From everything, from the controllers, or from one other machine; both ways, or one."""
        if not (agent := self._agent(id)):
            return False
        machines = [id for id in self.world.cloud.running_machines() if id != agent.host]
        controllers = [controller.host for controller in self.world.controllers]
        others = self.draw.choice(([*machines, *controllers, "store"], controllers, machines[-1:]))
        for_s = self._cut(agent.host, others, self._span(40))
        self._excuse(agent.host, for_s)

    @fault(2)
    def preempt(self, machine=None, notice_s=120):
        if not (agent := self.world.cloud.agents[machine] if machine else self._pick(self._agents())):
            return False
        agent.core.preempted(self.kernel.now, notice_s / self.world.setup.speed)
        self.world.tell(self, "preempted", {"machine": agent.host})
        self.kernel.after(notice_s / self.world.setup.speed, self.crash_machine, agent.host)

    def reclaim(self, wave):
        """One wave of the spot market. Returns the machines that it strikes."""
        cloud = self.world.cloud

        def give_notice(id):
            if id in cloud.agents and cloud.agents[id].alive:
                self.preempt(id, wave.notice_s)
            elif id in cloud.running_machines():
                self.crash_machine(id)

        struck = [machine.id for machine in cloud.inventory.reclaim(cloud.now, DEPLOYMENT, wave)]
        for id in struck:
            self.world.marks[RECLAIMED] += 1
            if id in cloud.agents:
                cloud.agents[id].is_warned = wave.warning_s > 0
            self.kernel.after(wave.warning_s / self.world.setup.speed, give_notice, id)
        self.healed_at = max(self.healed_at, self.kernel.now + wave.dry_s / self.world.setup.speed * bool(struck))
        return struck

    @fault(2)
    def slow_machine(self):
        if not (agent := self._pick(self._agents())):
            return False
        agent.speed = 0.15
        for task in agent.tasks:
            task.speed = agent.speed

    @fault(5)
    def crash_controller(self, controller=None, for_s=None):
        controller = controller or self._leader()
        if not controller.alive:
            return False
        controller.kill(silently=self.draw.random() < 0.5)
        self._heal(for_s or self._span(), self._restart, controller)

    @fault(4)
    def pause_controller(self, for_s=None):
        self._pause(self._leader(), for_s or self._span(25))

    @fault(4)
    def partition_controller(self):
        """From everything, or from one service. Losing the machines alone is `partition_machine`, seen from here."""
        everything = [*SERVICES, *(f"m-{number:04d}" for number in range(len(self.world.cloud.inventory.machines) + 8))]
        others = self.draw.choice((everything, everything, ["records"], ["cloud"], ["client"]))
        self._cut(self._leader().host, others, self._span(25))

    @fault(0.4)
    def lose_every_controller(self, for_s=140.0):
        for controller in self.world.controllers:
            self.crash_controller(controller, for_s)

    @fault(2)
    def lose_controllers_and_then_an_attempt(self):
        """So that the checkpoints which the attempt makes meanwhile can be found only in the store."""
        for_s = self.draw.uniform(4, 12)
        self.lose_every_controller(for_s)
        blow = self.draw.choice((self.crash_task, self.crash_machine, self.partition_machine))

        def strike():
            for task in [task for task in self.world.tasks() if task.order.role == "coordinator"]:
                blow(task if blow == self.crash_task else task.host)

        self.kernel.after(for_s * self.draw.uniform(0.7, 1), strike)

    @fault(2)
    def stop_records(self):
        self._pause(self.world.records)

    @fault(2)
    def slow_records(self):
        delay_s = self.draw.choice((0.2, 1.0, 3.0))
        self._hold("slow records", lambda on: setattr(self.world.records, "delay_s", delay_s * on))

    @fault(3)
    def stop_store(self, for_s=None):
        self._hold("store", lambda on: setattr(self.world.ground.blobs, "down", on), for_s)

    @fault(1)
    def lose_store_replies(self):
        self.world.ground.blobs.replies_to_lose += self.draw.randint(1, 3)

    @fault(4)
    def damage_checkpoint(self):
        """And makes the job need it."""
        jobs = self.world.judge.jobs
        names = [
            n for n, job in jobs.items() if job.record and job.record.checkpoints and job.record.state not in ENDED
        ]
        if not (name := self._pick(names)):
            return False
        job, objects = jobs[name], self.world.ground.blobs.objects
        job.damaged = True
        for ref in job.record.checkpoints[self.draw.choice((-1, -1, 0)) :]:
            key = self.draw.choice(job.needs[ref.key])
            if data := bytearray(objects.pop(key, b"")):
                at = self.draw.randrange(len(data))
                data[at] ^= 1 << self.draw.randrange(8)
                if (remains := self.draw.choice((data, data, data[:at], None))) is not None:
                    objects[key] = bytes(remains)
                # Two times in three the states' copy goes too, so that the job has to go back.
                if key != ref.key and "/state/" in key and at % 3:
                    objects.pop(f"{key}.copy", None)
        if task := self._pick(self.world.tasks(name)):
            self.crash_task(task)

    @fault(1.5)
    def lose_power(self):
        """Only the stores' contents and the cloud's inventory survive. Some machines start again, and some never do."""
        world, for_s = self.world, self._span()
        for controller in world.controllers:
            self.crash_controller(controller, for_s * self.draw.uniform(1, 1.5))
        for agent in self._agents():
            agent.kill(silently=True)
            if self.draw.random() < 0.5:
                self._excuse(
                    agent.host, self._heal(for_s * self.draw.uniform(1, 1.5), world.cloud.boot, agent.host) + 2
                )
            else:
                self.crash_machine(agent.host)
        self._pause(world.records, for_s)
        self.stop_store()
        self.crash_reaper()

    @fault(2)
    def hang_cloud(self):
        self._pause(self.world.cloud)

    @fault(2)
    def slow_cloud(self):
        delay_s = self.draw.choice((1.0, 5.0, 20.0))
        self._hold("slow cloud", lambda on: setattr(self.world.cloud, "delay_s", delay_s * on))

    @fault(3)
    def lose_cloud_replies(self):
        self.world.cloud.account.replies_to_lose += self.draw.randint(1, 3)

    @fault(1.5)
    def fail_boots(self):
        self.world.cloud.account.boots_to_fail = self.draw.randint(1, 2)

    @fault(3)
    def drought(self):
        cloud = self.world.cloud
        limit = self.draw.randint(0, cloud.inventory.held + 1)
        self._hold("drought", lambda on: cloud.inventory.set_capacity(cloud.now, limit if on else 1000), self._span(25))

    @fault(0.5)
    def crash_reaper(self):
        if not self.world.reaper.alive:
            return False
        self.world.reaper.kill()
        self._heal(self._span(), lambda: setattr(self.world, "reaper", Reaper(self.world)))

    @fault(4)
    def kill_rank(self, task=None):
        task = task or self._pick(self._workers())
        owners = task.core.epoch.owners if task and task.core.epoch else []
        if (rank := self._pick([rank for rank, owner in enumerate(owners) if owner == task.order.task])) is None:
            return False
        self._excuse_task(task, math.inf)
        task.ranks.kill_rank(rank)

    @fault(2)
    def break_rank_link(self, task=None):
        if not (task := task or self._pick(self._workers())) or not task.ranks.here:
            return False
        self._excuse_task(task, math.inf)
        task.ranks.break_link()

    def damage_copy(self):
        """On one machine or on several, and makes the job need it."""
        recorded = [(name, job.record.copy) for name, job in self.world.judge.jobs.items() if job.record]
        if not (found := self._pick([(name, copy) for name, copy in recorded if copy and copy.holders])):
            return False
        name, stamp = found[0], (found[1].ref.term, found[1].ref.iteration)
        holders = [agent for agent in self._agents() if name in agent.keepers]
        for agent in self.draw.sample(holders, min(self.draw.choice((1, 1, 3)), len(holders))):
            keeper = agent.keepers[name]
            self._spoil(agent, name, keeper._held)
            if rank := self._pick([held for held in keeper._held if held[0] == stamp]):
                damage(keeper, rank, self.draw.choice(DAMAGES))
        self.crash_task(self._pick(self.world.tasks(name)))

    def lose_every_copy(self):
        for agent in self._agents():
            for name, keeper in agent.keepers.items():
                self._spoil(agent, name, keeper._held)
                keeper._held.clear()
        return self.crash_task()

    def fill_room(self):
        if not (agent := self._pick(self._agents())):
            return False
        agent.room.used_bytes += ROOM_BYTES  # as if by other jobs
        self._heal(self._span(), agent.room.give_back, ROOM_BYTES)

    def revert_keepers(self):
        """Some time later the machine has again what it held now, as if it had been restored from a snapshot."""
        if not (agent := self._pick([agent for agent in self._agents() if agent.keepers])):
            return False
        earlier = {name: (keeper, snapshot_of(keeper)) for name, keeper in agent.keepers.items()}

        def revert():
            for name, (keeper, (fields, pages)) in earlier.items():
                self._spoil(agent, name, [*keeper._held, *fields["_held"]])
                vars(keeper).update(fields)
                keeper.pages[: len(pages)] = pages
            self.crash_task()

        self._heal(self._span(5), revert)

    def _spoil(self, agent, name, held):
        for stamp, _ in held:
            self.world.judge.copies.spoiled[name, stamp].add(agent.host)

    def count_slowness(self, worker, step_s):
        """`slow_machine` never heals, so the time that it adds to a step is counted instead. Returns `step_s`."""
        self.slowed_s[worker] += max(step_s / worker.speed - step_s / SLOWEST_SPEED, 0.0)
        return step_s

    def _workers(self):
        return [task for task in self.world.tasks() if task.order.role == "worker"]

    def _pick(self, choices):
        return self.draw.choice(choices) if choices else None

    def _span(self, longest_s=14.0):
        """Mostly on either side of the timeouts of seconds, and now and then beyond those of minutes."""
        if self.draw.random() < LONG_SHARE:
            return self.draw.uniform(65, 150)
        return math.exp(self.draw.uniform(math.log(0.3), math.log(longest_s)))

    def _agents(self):
        return [agent for agent in self.world.cloud.agents.values() if agent.alive]

    def _agent(self, id):
        return self._pick([agent for agent in self._agents() if id in (None, agent.host)])

    def _leader(self):
        leader_term = self.world.records.holder
        return leader_term.process if leader_term and leader_term.alive else self.draw.choice(self.world.controllers)

    def _restart(self, controller):
        controllers = self.world.controllers
        controllers[controllers.index(controller)] = ControllerProcess(self.world, controller.host)

    def _excuse(self, who, for_s):
        self.world.tell(self, "out of action", {"who": who, "for_s": for_s})
        self.world.judge.excuse(who, for_s)

    def _excuse_task(self, task, for_s):
        self._excuse((task.order.job, task.order.task), for_s)

    def _heal(self, for_s, call, *args):
        self.healed_at = max(self.healed_at, self.kernel.now + for_s)
        self.kernel.after(for_s, call, *args)
        return for_s

    def _hold(self, what, switch, for_s=None):
        """Switches a condition on, and off once every fault that wants it has run out."""

        def let_go():
            self._depth[what] -= 1
            if not self._depth[what]:
                switch(False)

        self._depth[what] = self._depth.get(what, 0) + 1
        switch(True)
        return self._heal(for_s or self._span(), let_go)

    def _pause(self, process, for_s=None):
        for_s = self._hold(process, lambda on: process.pause() if on else process.resume(), for_s)
        self.world.tell(self, "paused", {"who": process.host, "for_s": for_s})
        return for_s

    def _cut(self, host, others, for_s):
        ways = self.draw.choice(("both", "both", "out", "in"))
        self.world.marks["a partition is one-way"] += ways != "both"
        self.world.tell(self, "cut", {"who": host, "from": others, "ways": ways, "for_s": for_s})
        cuts = self.kernel.cuts
        pairs = [(host, other) for other in others if ways != "in"]
        pairs += [(other, host) for other in others if ways != "out"]
        for pair in pairs:
            self._hold(pair, lambda on, pair=pair: cuts.add(pair) if on else cuts.discard(pair), for_s)
        return for_s
