"""What is installed on the machines, so that a job's owner hears where that differs from their own packages."""

from collections.abc import Callable

from ebbtide.control.core.job import Job
from ebbtide.job.packages import Packages, differences


class MachinePackages:
    """Is not recorded, since each agent tells each new leader."""

    def __init__(self) -> None:
        self._by_machine: dict[str, Packages] = {}
        self._compared: dict[str, list[str]] = {}  # by machine: the jobs that were compared with it
        self._gone: set[str] = set()

    def forget(self, machine: str) -> None:
        """Takes effect at the next report, so that the last machines stand for the next."""
        if machine in self._by_machine:
            self._gone.add(machine)

    def reported(self, machine: str, packages: Packages) -> None:
        same = next((known for known in self._by_machine.values() if known == packages), packages)
        for id in (*self._gone, machine):
            self._by_machine.pop(id, None)
            self._compared.pop(id, None)
        self._by_machine[machine], self._gone = same, set()

    def kinds(self) -> list[Packages]:
        """Each different set of packages."""
        return list({id(packages): packages for packages in self._by_machine.values()}.values())

    def compare(self, now: float, machine: str, jobs: list[str], find: Callable[[str], Job | None]) -> None:
        """Notes any difference in the log of each of the machine's `jobs` that is new there."""
        compared = self._compared.get(machine, [])
        if jobs == compared or machine not in self._by_machine:
            return
        self._compared[machine] = jobs
        for job in filter(None, map(find, sorted(set(jobs) - set(compared)))):
            used = job.submitted.environment.packages if job.submitted.environment else {}
            if found := differences(used, self._by_machine[machine]):
                job.log.event_once(now, "packages", f"it runs with other packages than it was submitted with: {found}")
