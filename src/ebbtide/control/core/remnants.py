"""Whether any machine may still hold a job's code or run its processes, though the job has ended."""

from collections.abc import Mapping

from ebbtide.control.core.agents import Agents


class Remnants:
    """A deleted job's id is not used again before its remnants are gone, or they would pass for the new job's."""

    def __init__(self, agents: Agents, releasing: Mapping[str, object]) -> None:
        self._agents = agents
        self._releasing = releasing  # machines that the cloud has yet to confirm as gone
        self._last_held: dict[str, list[str] | None] = dict.fromkeys(releasing)  # None: not known

    def losing(self, machine: str) -> None:
        """Call it before the machine's agent is forgotten."""
        if agent := self._agents.known.get(machine):
            self._last_held[machine] = agent.tickets

    def tick(self) -> None:
        self._last_held = {machine: jobs for machine, jobs in self._last_held.items() if machine in self._releasing}

    def remain(self, job: str) -> bool:
        held = [*(agent.tickets for agent in self._agents.known.values()), *self._last_held.values()]
        return any(jobs is None or job in jobs for jobs in held)
