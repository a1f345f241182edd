"""A worker's ideal clock: the time that its work would have reached under an ideal MPI.

It is a logical clock. It advances only by the job's own code and by what MPI could not avoid spending on messages. Each
message carries the sender's reading, and the receiver cannot go on before that time. So the largest reading among the
workers is the length of the critical path, with every wait that the solver's own dependencies cause, and with none of
Ebbtide's overhead. The baseline estimate is built on it. No result depends on it.
"""

import math

CALL_S = 1e-6  # one message through mpi4py and shared memory, for the sender and again for the receiver
NETWORK_S = 15e-6  # the latency of TCP between two machines
LINK_BYTES_PER_S = 10e9 / 8


class IdealClock:
    """`now_s` restarts from 0 with each epoch. Add to it the seconds spent in the job's code."""

    __slots__ = ("_link_free_s", "now_s")

    def __init__(self) -> None:
        self.now_s = self._link_free_s = 0.0

    def send(self, network_bytes: int = 0) -> float:
        """Returns the time at which a message to another worker would arrive there.

        `network_bytes` is 0 within a machine. Between machines it is the message's size, times the number of workers
        that share the link if they all send at once, as in an all-to-all.
        """
        self.now_s += CALL_S
        if not network_bytes:
            return self.now_s
        self._link_free_s = max(self._link_free_s, self.now_s) + network_bytes / LINK_BYTES_PER_S
        return self._link_free_s + NETWORK_S

    def receive(self, arrival_s: float, copy_s: float = 0.0) -> None:
        """A block takes a message. `copy_s` is the measured time of the one copy that MPI would have made as well."""
        self.now_s = max(self.now_s, arrival_s) + CALL_S + copy_s

    def collective(self, latest_s: float, workers: int, machines: int) -> None:
        """A collective ends, which the last of its workers joined at `latest_s`. MPI would use recursive doubling."""
        self.now_s = max(self.now_s, latest_s) + math.log2(workers) * CALL_S + math.log2(machines) * NETWORK_S
