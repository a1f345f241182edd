"""One virtual job on machines of its own, with a test in place of the controller."""

from collections import defaultdict

from ebbtide.lab.simulate.cores import Cores
from ebbtide.lab.simulate.job import VirtualJob

STEP_S = 0.5


class Alone:
    def __init__(self, job: VirtualJob, cores: int = 8) -> None:
        self.job, self.now, self._attempt = job, 0.0, 0
        self._cores = Cores(64, cores, 1)
        self._numbers: dict[str, int] = defaultdict(lambda: len(self._numbers))

    def assign(self, tasks: dict[int, str], new_coordinator: bool = False) -> None:
        self.job.assign(self._attempt, tasks, self._numbers, new_coordinator)

    def crash(self) -> None:
        self._attempt += 1
        self.job.crash()
        self._cores.restart(0, self._attempt)

    def step(self) -> None:
        self._cores.push(self.job.schedule_iterations(self.now))
        self.now += STEP_S
        for _, began_s, ended_s in self._cores.run(self.now).tolist():
            self.job.ended(began_s, ended_s, shared=False)

    def run(self, until_s: float) -> None:
        while self.now < until_s and self.job.finished_s is None:
            self.step()
