"""The controller's core on a team's own hosts: cordons, and the bill and memory of hosts that differ in size."""

from itertools import count

import pytest

from ebbtide.cloud.hosts import choice
from ebbtide.cloud.hosts.messages import Entry, Report, Traits, host_of, machine_id
from ebbtide.cloud.provider import Instance, NoneLeftError
from ebbtide.control.core.requests.refusals import ConflictError, InvalidError
from ebbtide.scheduler.ledger_records import State
from ebbtide.transport import handshake
from tests.control.world import World


class Rack(World):
    """It is its own cloud. Each stand-in agent has 64 GiB."""

    def __init__(self, **sizes):
        super().__init__(own_hosts=True)
        self.cloud, self.sizes, self.live, self._numbers = self, sizes, {}, count()
        self._offers = {name: machine_id(name, "first") for name in sizes}

    @property
    def taken(self):
        return sorted(map(host_of, self.live))

    def launch(self, now, token, wanted):
        hosts = self.core.machines.hosts
        offers = list(choice.offers(self._entries(), hosts.cordons, hosts.last).items())[:wanted]
        if not offers:
            raise NoneLeftError("no host is free")
        self.live |= {id: Instance(id, token, now, slots=slots) for id, slots in offers}
        return [self.live[id] for id, _ in offers]

    def terminate(self, now, ids):
        for id in ids:
            if self.live.pop(id, None):
                self._offers[host_of(id)] = machine_id(host_of(id), str(next(self._numbers)))

    def slots_of(self, machine):
        return self.sizes[host_of(machine)]

    def cordon(self, host, reason="", key=None):
        return self.commands.pool.set_cordon(self.now, key or self.key(), host, reason)

    def hosts_of(self, job):
        return sorted(map(host_of, self.status(job).machines))

    def _entries(self):
        def report(name, offer):
            traits = Traits(self.sizes[name], 64 << 30, "plain", "any", False, "", handshake.VERSION)
            return Report(name, "", 0, traits, offer=None if offer in self.live else offer)

        return [Entry(report(*pair), 0.0, True) for pair in self._offers.items()]

    def _call_cloud(self, batch):
        if batch.list_now:
            self.core.machines.hosts_listed(self._entries())
        super()._call_cloud(batch)


def test_a_cordon_moves_jobs_off_with_no_rollback_and_outlasts_the_leader():
    rack = Rack(big=8, small=2, tiny=1)
    job = rack.start(3)
    rack.cordon(" BIG ", "bad fan", key="once")
    rack.flush()
    rack.take_over()
    rack.until(lambda: rack.taken == ["small", "tiny"] == rack.hosts_of(job))
    waiting = rack.submit(2, name="waiting")
    rack.run(60)
    assert rack.taken == ["small", "tiny"] and rack.status(job).rollbacks == 0
    assert rack.core.machines.hosts.view("big").cordon == "bad fan"

    rack.cordon("big", None)
    assert rack.cordon("big", "bad fan", key="once").cordon is None  # a late copy of the first request
    rack.flush()
    rack.take_over()
    rack.until(lambda: rack.hosts_of(waiting) == ["big"])


def test_a_job_with_nowhere_to_go_stays_and_its_host_takes_work_again_once_uncordoned():
    rack = Rack(only=8)
    job = rack.start(4)
    rack.cordon("only")
    other = rack.submit(4, name="other")
    rack.run(200)
    assert (rack.status(job).workers, rack.status(other).state) == (4, "queued")
    rack.cordon("only", None)
    rack.until(lambda: rack.status(other).state == "running")
    assert rack.status(job).rollbacks == 0 and not rack.core.ledger.by_state[State.DRAINING]


def test_a_host_whose_machine_never_comes_up_is_not_taken_first_again():
    rack = Rack(broken=8, sound=4)
    job = rack.submit(2)
    rack.until(lambda: rack.taken)
    rack.kill_machine("broken-first")
    rack.until(lambda: rack.hosts_of(job) == ["sound"], 60)


def test_a_job_that_loses_its_largest_host_goes_on_with_what_is_left():
    rack = Rack(big=8, small=2)
    job = rack.start(10)
    rack.kill_machine("big-first")
    del rack._offers["big"]
    rack.until(lambda: rack.status(job).rollbacks and rack.status(job).state == "running")
    assert rack.status(job).workers == 2


def test_a_job_pays_for_its_part_of_each_host_and_the_bill_is_the_minutes_held():
    rack = Rack(big=16, small=1)
    jobs = [rack.start(16, name="wide"), rack.start(1, name="narrow")]
    rack.run(300)
    rack.take_over()
    rack.run(280)
    for job in jobs:
        rack.commands.cancel(rack.now, rack.key(), job)
    rack.until(lambda: not rack.taken and not rack.core.jobs, 400)
    cost = rack.cost()
    assert cost["wide"] == pytest.approx(9.8, abs=0.2) and cost["narrow"] == pytest.approx(9.8, abs=0.2)
    assert sum(cost.values()) == pytest.approx(20)


def test_jobs_are_sized_for_the_least_memory_of_a_slot_whichever_agent_reported_last():
    rack = Rack(big=16, small=2)
    wide, _ = rack.start(16), rack.start(2, name="narrow")
    assert rack.core.sizes.slot_memory_bytes == 4 << 30
    rack.commands.cancel(rack.now, rack.key(), wide)
    rack.cordon("big")
    rack.until(lambda: rack.taken == ["small"])
    assert rack.core.sizes.slot_memory_bytes == 32 << 30


def test_a_cordon_that_could_have_no_effect_is_refused():
    with pytest.raises(ConflictError, match=r"cloud\.kind"):
        (world := World()).commands.pool.set_cordon(world.now, "key", "a", "")
    for host, reason in ("a/b", ""), ("", ""), ("a", "x" * 201):
        with pytest.raises(InvalidError):
            Rack(a=1).cordon(host, reason)
