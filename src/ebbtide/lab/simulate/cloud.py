"""The simulated cloud in virtual time: it boots machines, answers the ledger's calls, and times leaks."""

import heapq
from collections.abc import Sequence

from ebbtide.cloud.provider import CloudError
from ebbtide.cloud.simulated.inventory import CloudMachine, Inventory
from ebbtide.cloud.spec import Offer
from ebbtide.lab.workload.format import Cloud
from ebbtide.protocol.agent_settings import Timeouts
from ebbtide.scheduler.ledger import Ledger
from ebbtide.scheduler.ledger_records import Actions, Sighting

DEPLOYMENT = "simulated"


class VirtualCloud:
    """Wraps the live simulated cloud's accounting, with no processes behind its machines."""

    def __init__(self, cloud: Cloud, seed: int, offers: Sequence[Offer] = ()) -> None:
        self.inventory = Inventory(cloud.boot_s, cloud.capacity, seed, offers=offers)
        self.account = self.inventory.accounts[DEPLOYMENT]
        self.running: dict[str, CloudMachine] = {}
        self.longest_leak_s = 0.0
        self.launch_calls = 0
        self._boots: list[tuple[float, str]] = []
        self._leaking_since: dict[str, float] = {}

    def boot(self, now: float) -> list[CloudMachine]:
        """The machines that have just come up."""
        fresh = []
        while self._boots and self._boots[0][0] <= now:
            at, machine = heapq.heappop(self._boots)
            if self.inventory.come_up(at, machine):
                fresh.append(self.running[machine])
        return fresh

    def end(self, now: float, machine: str, why: str) -> None:
        if self.running.pop(machine, None):
            self.inventory.end(now, machine, why)

    def answer(self, now: float, ledger: Ledger, actions: Actions) -> None:
        for launch in actions.launch:
            self.launch_calls += 1
            try:
                ledger.launched(now, launch.token, self._launch(now, launch.token, launch.count))
            except CloudError as error:
                ledger.launch_failed(now, launch.token, error)
        if actions.terminate:
            for machine in actions.terminate:
                self.end(now, machine, "terminated")
            if self.inventory.loses_reply(DEPLOYMENT):
                ledger.terminate_failed(now, actions.terminate)
            else:
                ledger.terminated(now, actions.terminate)
        if actions.list_now:
            ledger.listed(now, [_sighting(machine) for machine, _ in self.inventory.listing(now, DEPLOYMENT)])

    def _launch(self, now: float, token: str, count: int) -> list[Sighting]:
        machines, made = self.inventory.launch(now, DEPLOYMENT, token, count)
        for machine in machines if made else ():
            self.running[machine.id] = machine
            if machine.boots_s is not None:
                heapq.heappush(self._boots, (machine.boots_s, machine.id))
        if self.inventory.loses_reply(DEPLOYMENT):
            raise CloudError("the reply was lost")
        return [_sighting(machine) for machine in machines]

    def watch_leaks(self, now: float, leaking: set[str], abandoned: bool) -> None:
        """Times the machines that nobody cares for. With no controller, their agents or the reaper end them."""
        for since in self._leaking_since.values():
            self.longest_leak_s = max(self.longest_leak_s, now - since)
        self._leaking_since = {machine: self._leaking_since.get(machine, now) for machine in sorted(leaking)}
        timeouts = Timeouts()
        for machine, since in self._leaking_since.items() if abandoned else ():
            if now - since >= timeouts.abandoned_s:
                self.end(now, machine, "abandoned")


def _sighting(machine: CloudMachine) -> Sighting:
    return Sighting(machine.id, machine.token, machine.requested_s)
