"""A workload's faults, as the simulated deployment feels them."""

import math
import random

from ebbtide.control.settings import Tuning
from ebbtide.lab.simulate.world import Run, World
from ebbtide.lab.workload.format import Fault, Workload
from ebbtide.scheduler.plan import Stage


class Faults:
    """Injects a workload's faults when they are due. A fault that finds no victim waits for one."""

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
                world.slow_machine(machine, 1.0)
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
            if run.stage is Stage.RUNNING and run.broken_until is None and run.recommendation is not None
        ]
        if fault.during:
            runs = [run for run in runs if run.job.changing]
            if not runs:
                return 0
        match fault.what:
            case "fail_boot":
                world.cloud.account.boots_to_fail += count
            case "lose_reply":
                world.cloud.account.replies_to_lose += count
            case "kill_controller" | "pause_controller":
                return int(world.stop_controller(fault.for_s, kill=fault.what == "kill_controller"))
            case "kill_worker":
                victims = self._random.sample(runs, min(count, len(runs)))
                for run in victims:
                    run.outcome.faults_hit += 1
                    world.fail_attempt(run, 0.0)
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
                world.slow_machine(machine, fault.factor or 1.0)
                self._slow_until[machine] = world.now + fault.for_s
                continue
            killed = fault.what == "kill_machine"
            world.silence(machine, math.inf if killed else world.now + fault.for_s)
            if killed:
                world.cloud.end(world.now, machine, "killed")
            for run in hit:
                if killed and machine != (run.old_coordinator or run.coordinator):
                    world.fail_attempt(run, Tuning().roll_call_s)  # its coordinator sees the links break
                elif killed or fault.for_s > patience_s:
                    world.fail_attempt(run, patience_s)
                else:
                    run.job.stall(fault.for_s)
        return len(victims)
