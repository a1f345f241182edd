"""A worker's critical-path clock: the time that its work would have reached under an MPI with no overhead.

It is a logical clock. It advances only by the job's own code and by what MPI could not avoid spending on messages. Each
message carries the sender's reading, and the receiver cannot go on before that time. So the largest reading among the
workers is the length of the critical path, with every wait that the solver's own dependencies cause, and with none of
Ebbtide's overhead. The baseline estimate is built on it. No result depends on it.
"""

import math
import sys
from collections import Counter, defaultdict
from collections.abc import Collection, Iterable

CALL_S = 1e-6  # one message through mpi4py and shared memory, for the sender and again for the receiver
NETWORK_S = 15e-6  # the latency of TCP between two machines
LINK_BYTES_PER_S = 10e9 / 8

# What one worker sends to other machines in an all-to-all: the worker's number, when it starts, and how many bytes.
Burst = tuple[float, float, float]


class CriticalPathClock:
    """One worker's clock. It reads `own_s + lag_s`, so that most calls of a block have to update only `own_s`."""

    __slots__ = ("_link_free_s", "_machine_sizes", "_machines", "lag_s", "link_sharers", "machine_cores", "own_s")

    def __init__(self) -> None:
        self.own_s = 0.0  # spent in the job's own code
        self.machine_cores = sys.maxsize
        self.restart([0], 0)

    def restart(self, owners: Iterable[int], here: int) -> None:
        """Sets the reading to 0, at the start of an epoch. Takes each block's worker, and this worker.

        The workers are taken to fill as few machines as they can, as under `mpiexec`, wherever they really are.
        """
        machines = {worker: rank // self.machine_cores for rank, worker in enumerate(dict.fromkeys(owners))}
        self._machines, self._machine_sizes = machines, Counter(machines.values())
        # The workers of this machine, if the job has other machines too.
        mine = machines.get(here) if len(self._machine_sizes) > 1 else None
        self.link_sharers = {worker for worker in machines if machines[worker] == mine}
        self.lag_s = -self.own_s  # spent on messages and on waiting for them
        self._link_free_s = 0.0

    @property
    def now_s(self) -> float:
        return self.own_s + self.lag_s

    def send(self) -> float:
        """Returns the time at which a message to another worker of this machine would arrive there."""
        self.lag_s += CALL_S
        return self.own_s + self.lag_s

    def cross(self, sent_s: float, network_bytes: int, worker: int) -> float:
        """Returns when a message that left at `sent_s` would reach `worker`, if no other worker used the link."""
        if not self.link_sharers or worker in self.link_sharers:
            return sent_s
        self._link_free_s = max(self._link_free_s, sent_s) + network_bytes / LINK_BYTES_PER_S
        return self._link_free_s + NETWORK_S

    def share_link(self, bursts: Iterable[Burst]) -> None:
        """An all-to-all cannot end until each machine's link has carried the bursts of that machine's workers.

        Workers that have no block in the group are taken to do the same in groups of their own.
        """
        by_machine = defaultdict(list)
        for worker, start_s, size in bursts:
            by_machine[self._machines[int(worker)]].append((start_s, size))
        for machine, sent in by_machine.items():
            free_s, bytes_per_s = 0.0, LINK_BYTES_PER_S * len(sent) / self._machine_sizes[machine]
            for start_s, size in sorted(sent):
                free_s = max(free_s, start_s) + size / bytes_per_s
            self.collective(free_s)

    def receive(self, arrival_s: float, copy_s: float) -> None:
        """A block takes a message. `copy_s` is the measured time of the one copy that MPI would have made as well."""
        lag_s = arrival_s - self.own_s
        self.lag_s = (lag_s if lag_s > self.lag_s else self.lag_s) + CALL_S + copy_s

    def collective(self, ended_s: float) -> None:
        """A collective ends, `collective_s` after the last of its workers joined it."""
        if (lag_s := ended_s - self.own_s) > self.lag_s:
            self.lag_s = lag_s

    def collective_s(self, workers: Collection[int]) -> float:
        """How long MPI would take for a small collective of these workers, by recursive doubling."""
        machines = {self._machines[worker] for worker in workers}
        return math.log2(len(workers)) * CALL_S + math.log2(len(machines)) * NETWORK_S
