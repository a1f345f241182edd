"""The simulated cloud's real inventory, whose machines run `agents.py`; and the real reaper."""

from ebbtide.cloud import reaper
from ebbtide.cloud.provider import CloudError, Instance
from ebbtide.cloud.simulated.inventory import Inventory
from ebbtide.cloud.spec import SimulatedSpec
from tests.sim.agents import Agent
from tests.sim.kernel import Process

DEPLOYMENT = "sim"
TIMEOUT_S = 60.0


class Cloud(Process):
    """Paused, its calls hang, and are carried out later. Its machines run on."""

    def __init__(self, world, boot_s):
        super().__init__(world.kernel, "cloud")
        self.world, self._speed = world, world.setup.speed
        self.inventory = Inventory(boot_s, [], world.seed, offers=world.setup.cloud.offers)
        self.account = self.inventory.accounts[DEPLOYMENT]
        self.agents = {}
        self.delay_s = 0.0  # of each call on its way here, at most
        self.changes_on_their_way = 0

    @property
    def now(self):
        return self.kernel.now * self._speed

    def running_machines(self):
        return [machine.id for machine in self.account.listed.values() if machine.ended_s is None]

    def launch(self, caller, token, count, answer):
        self.world.tell(caller, "launch", {"token": token, "count": count})
        self._call(caller, answer, self._launch, token, count)

    def terminate(self, caller, ids, answer):
        self.world.tell(caller, "terminate", {"machines": ids})
        self._call(caller, answer, self._terminate, ids)

    def instances(self, caller, answer):
        self._call(caller, answer, self._list)

    def enlisted(self, id):
        self.inventory.come_up(self.now, id)
        self.world.tell(self, "up", {"machine": id})

    def boot(self, id):
        machine = self.inventory.machines[id]
        if machine.ended_s is None and not (id in self.agents and self.agents[id].alive):
            self.agents[id] = Agent(self.world, id, machine.token, (self.now - machine.requested_s) / self._speed)

    def end(self, id, why, silently=True):
        if self.inventory.end(self.now, id, why):
            if agent := self.agents.pop(id, None):
                agent.kill(silently)
            self.world.tell(self, "ended", {"machine": id, "why": why})

    def _call(self, caller, answer, work, *args):
        if (caller.host, self.host) in self.kernel.cuts:
            caller.after(self.kernel.random.choice((0.1, TIMEOUT_S)), answer, CloudError("unreachable"))
            return
        self.changes_on_their_way += bool(args)
        delay_s = self.kernel.latency() + self.kernel.random.random() * self.delay_s
        self.after(delay_s, self._serve, caller, answer, work, args)

    def _serve(self, caller, answer, work, args):
        self.changes_on_their_way -= bool(args)
        try:
            reply = work(*args)
        except CloudError as error:
            reply = error
        else:
            if args and self.inventory.loses_reply(DEPLOYMENT):
                self.world.marks["the cloud's reply is lost"] += 1
                caller.after(self.kernel.random.choice((0.1, TIMEOUT_S)), answer, CloudError("no reply"))
                return
        self.kernel.stream(self, caller, answer, reply)

    def _launch(self, token, count):
        machines, fresh = self.inventory.launch(self.now, DEPLOYMENT, token, count)
        for machine in machines if fresh else ():
            if machine.boots_s is not None:
                self.kernel.after((machine.boots_s - self.now) / self._speed, self.boot, machine.id)
            self.world.tell(self, "requested", {"machine": machine.id, "token": token})
        return [self._instance(machine, machine.up_s is not None) for machine in machines]

    def _terminate(self, ids):
        for machine in self.inventory.running(DEPLOYMENT, ids):
            self.end(machine.id, "terminated", silently=self.kernel.random.random() < 0.5)

    def _list(self):
        return [self._instance(machine, up) for machine, up in self.inventory.listing(self.now, DEPLOYMENT)]

    def _instance(self, machine, up):
        return Instance(machine.id, machine.token, machine.requested_s / self._speed, up)


class Reaper(Process):
    def __init__(self, world):
        super().__init__(world.kernel, "reaper")
        self.world = world
        self._settings = reaper.Settings(SimulatedSpec, DEPLOYMENT)
        self.core = reaper.BootTimer(self._settings.boot_s, self._settings.lag_s)
        self.after(0, self._sweep)

    def _sweep(self):
        asked_at = self.kernel.now
        self.after(self._settings.every_s, self._sweep)
        self.world.cloud.instances(self, lambda listing: self._judge(listing, asked_at))

    def _judge(self, listing, asked_at):
        if isinstance(listing, CloudError) or self.kernel.now - asked_at > reaper.CALL_TIMEOUT_S:
            return
        if overdue := self.core.overdue(listing, asked_at, asked_at):
            self.world.marks["the reaper ends a machine"] += 1
            self.world.cloud.terminate(self, overdue, lambda _: None)
