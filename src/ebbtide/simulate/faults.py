"""A workload's faults, as the simulated deployment feels them."""

import math
import random

from ebbtide.control.settings import Tuning
from ebbtide.pool.plan import Stage
from ebbtide.simulate.shards import Slow
from ebbtide.simulate.world import Run, World
from ebbtide.workload.format import Fault, Workload


class Faults:
    """A fault that finds no victim waits for one."""

    def __init__(self, workload: Workload, world: World) -> None:
        self.fired = 0
        self._world = world
        self._random = random.Random(f"{workload.seed}/faults")
        self._due = [(fault, fault.count) for fault in sorted(workload.faults, key=lambda fault: fault.at_s)]
        self._slow_until: dict[str, float] = {}

    @property
    def next_at_s(self) -> float:
        return self._due[0][0].at_s if self._due else math.inf

    def strike(self) -> None:
        world = self._world
        for machine, until in list(self._slow_until.items()):
            if world.now >= until:
                world.orders.append(Slow(machine, 1.0))
                del self._slow_until[machine]
        if world.now < self.next_at_s:
            return
        due, self._due = self._due, []
        for fault, left in due:
            if world.now >= fault.at_s:
                struck = self._strike(fault, left)
                self.fired += bool(struck) and left == fault.count
                left -= struck
            if left:
                self._due.append((fault, left))

    def _strike(self, fault: Fault, count: int) -> int:
        world = self._world
        runs = [
            run
            for run in world.runs.values()
            if run.stage is Stage.RUNNING and run.broken_until is None and run.wish is not None
        ]
        if fault.during:
            runs = [run for run in runs if run.changing]
            if not runs:
                return 0
        match fault.what:
            case "fail_boot":
                world.cloud.account.boots_to_fail += count
            case "lose_reply":
                world.cloud.account.replies_to_lose += count
            case "kill_controller" | "pause_controller":
                if world.now < world.down_until:
                    return 0
                world.down_until = world.now + fault.for_s
                if fault.what == "kill_controller":
                    world.kill_controller()
                return 1
            case "kill_worker":
                victims = self._random.sample(runs, min(count, len(runs)))
                for run in victims:
                    run.outcome.faults_hit += 1
                    world.break_term(run, 0.0)
                return len(victims)
            case _:
                return self._strike_machines(fault, count, runs)
        return count

    def _strike_machines(self, fault: Fault, count: int, runs: list[Run]) -> int:
        world, patience_s = self._world, Tuning().silence_s
        candidates = sorted({machine for run in runs for machine in run.members.values()})
        victims = self._random.sample(candidates, min(count, len(candidates)))
        for machine in victims:
            hit = [run for run in world.runs.values() if machine in run.machines() or machine in run.held.values()]
            for run in hit:
                run.outcome.faults_hit += 1
            if fault.what == "slow_machine":
                world.orders.append(Slow(machine, fault.factor or 1.0))
                self._slow_until[machine] = world.now + fault.for_s
                continue
            killed = fault.what == "kill_machine"
            world.silence(machine, math.inf if killed else world.now + fault.for_s)
            if killed:
                world.cloud.end(world.now, machine, "killed")
            for run in hit:
                if killed and machine != (run.old_coordinator or run.coordinator):
                    world.break_term(run, Tuning().roll_call_s)  # its coordinator sees the links break
                elif killed or fault.for_s > patience_s:
                    world.break_term(run, patience_s)
                else:
                    world.cores.stall(run.index, fault.for_s)
        return len(victims)
