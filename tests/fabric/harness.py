"""Runs untraced ranks on the message library. One process plays every worker, and a machine is only a name.

python -m tests.fabric.harness -n 4 --machines 2 --shuffle 0.05 -- program arguments
"""

import argparse
import itertools
import os
import random
import secrets
import selectors
import signal
import sys
import tempfile
import time
from collections.abc import Callable, Iterable, Mapping, Sequence
from contextlib import ExitStack
from pathlib import Path
from typing import Any, Self, TypeVar

from ebbtide.base import linux
from ebbtide.fabric.environment import job_environment, link_mpi, rank_environment
from ebbtide.fabric.events import Aborted, Broken, Event, Unsupported
from ebbtide.fabric.placement import Place, Placement, Segment, listen
from ebbtide.fabric.port import Port, Waiting

E = TypeVar("E")
PATIENCE_S = 120.0


class JobFailed(Exception):
    pass


class Ranks:
    """A job's processes. They start detached, so call `place`."""

    def __init__(self, command: Sequence[object], count: int, environment: Mapping[str, str] | None = None) -> None:
        self.count = count
        self.secret = secrets.token_bytes(32)
        self.ports = [Port(rank, count) for rank in range(count)]
        self.listeners = [listen("127.0.0.1") for _ in range(count)]
        self.addresses = [listener.getsockname() for listener in self.listeners]  # a test may put a relay's here
        self.segments: dict[int, Segment] = {}  # by worker
        self.events: list[tuple[int, Event]] = []
        self.output = [""] * count  # both streams
        self.statuses: dict[int, int] = {}
        self.pids: list[int] = []
        self.expects_trouble = False  # if not, `wait_until` raises as soon as anything has failed
        self._trouble: list[str] = []
        self._inputs: list[int] = []
        self._numbers = itertools.count()
        self._cleanup = ExitStack()
        self._selector = self._cleanup.enter_context(selectors.DefaultSelector())
        self.mpi_folder = self._cleanup.enter_context(tempfile.TemporaryDirectory())
        link_mpi(Path(self.mpi_folder))
        shared = job_environment(count, {**os.environ, "OPENBLAS_NUM_THREADS": "1"}, self.mpi_folder)
        for port in self.ports:
            port.set_waiting(Waiting(spin_s=0.0002, crowded=True))
            self._start(port, [str(word) for word in command], shared | dict(environment or {}))

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        for rank, pid in enumerate(self.pids):
            if rank not in self.statuses:
                os.killpg(pid, signal.SIGKILL)
                os.waitpid(pid, 0)
        for each in (*self.ports, *self.listeners, *self.segments.values()):
            each.close()
        self._cleanup.close()

    def place(
        self,
        machines: Sequence[int],
        workers: Sequence[int] | None = None,
        ranks: Iterable[int] | None = None,
        **settings: Any,
    ) -> None:
        """Makes a new placement from each rank's machine, and attaches `ranks`. By default each has its own worker."""
        workers = workers or range(self.count)
        places = [Place(str(machines[rank]), workers[rank], *self.addresses[rank]) for rank in range(self.count)]
        self.placement, old = Placement(next(self._numbers), places, **settings), self.segments
        machine_of = {place.worker: place.machine for place in places}
        self.segments = {each: Segment(self.secret, self.placement, machine_of[each]) for each in machine_of}
        self.attach(ranks)
        for segment in old.values():
            segment.close()

    def attach(self, ranks: Iterable[int] | None = None) -> None:
        for rank in range(self.count) if ranks is None else ranks:
            self.ports[rank].attach(self.segments[self.placement.places[rank].worker], self.listeners[rank])

    def drain(self) -> None:
        for port in self.ports:
            port.drain()
        self.wait_until(lambda: all(port.is_detached for port in self.ports))

    def tell(self, rank: int, line: str) -> None:
        """Writes a line to a rank's standard input."""
        os.write(self._inputs[rank], f"{line}\n".encode())

    def seen(self, kind: type[E]) -> dict[int, E]:
        """Each rank's latest event of a kind."""
        return {rank: event for rank, event in self.events if isinstance(event, kind)}

    @property
    def is_over(self) -> bool:
        return len(self.statuses) == self.count

    def serve(self, seconds: float) -> None:
        """Plays the workers for a while, or until the job is over."""
        end = time.monotonic() + seconds
        self.wait_until(lambda: self.is_over or time.monotonic() >= end, min(seconds, 0.005))

    def wait_until(self, condition: Callable[[], object], poll_s: float = 0.005) -> None:
        deadline = time.monotonic() + PATIENCE_S
        while not (self._trouble and not self.expects_trouble):
            if condition():
                return
            if time.monotonic() > deadline:
                raise TimeoutError(f"{self._trouble} {self.output}")
            for key, _ in self._selector.select(poll_s):
                key.data(key.fd)
        raise JobFailed(f"{self._trouble}\n{''.join(self.output)}")

    def finish(self) -> list[str]:
        """Waits for every rank to end. Returns what each has printed."""
        self.wait_until(lambda: self.is_over and not self._selector.select(0))
        return self.output

    def _start(self, port: Port, command: list[str], environment: dict[str, str]) -> None:
        rank = port.rank
        (their_input, our_input), (our_output, their_output) = os.pipe(), os.pipe()
        # Sorted, so that no descriptor is overwritten before it has been copied.
        given = sorted((port.given | {0: their_input, 1: their_output, 2: their_output}).items())
        actions = [(os.POSIX_SPAWN_DUP2, ours, index) for index, (_, ours) in enumerate(given)]
        actions += [(os.POSIX_SPAWN_DUP2, index, theirs) for index, (theirs, _) in enumerate(given) if index != theirs]
        actions += [(os.POSIX_SPAWN_CLOSE, index) for index in range(3, len(given))]
        pid = os.posix_spawnp(
            command[0], command, environment | rank_environment(rank), file_actions=actions, setpgroup=0
        )
        self.pids.append(pid)
        self._inputs.append(our_input)
        process = linux.pidfd_open(pid)
        for descriptor in their_input, their_output:
            os.close(descriptor)
        for descriptor in our_input, our_output, process:
            self._cleanup.callback(os.close, descriptor)

        def take_output(descriptor: int) -> None:
            if data := os.read(descriptor, 1 << 16):
                self.output[rank] += data.decode(errors="replace")
            else:
                self._selector.unregister(descriptor)

        def reap(descriptor: int) -> None:
            self._selector.unregister(descriptor)
            self.statuses[rank] = os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1])
            if self.statuses[rank]:
                self._trouble.append(f"rank {rank} ended with status {self.statuses[rank]}")

        self._selector.register(our_output, selectors.EVENT_READ, take_output)
        self._selector.register(process, selectors.EVENT_READ, reap)
        for descriptor in port.readable:
            self._selector.register(descriptor, selectors.EVENT_READ, lambda _: self._read(port))

    def _read(self, port: Port) -> None:
        for event in port.read():
            self.events.append((port.rank, event))
            if isinstance(event, Broken | Aborted | Unsupported):
                self._trouble.append(f"rank {port.rank}: {event}")
        if (fence := port.fence) and all(each.fence for each in self.ports):
            values = {key: value for each in self.ports for key, value in each.fence.values.items()}
            for each in self.ports:
                each.pass_fence(fence.number, values)


def in_blocks(count: int, parts: int) -> list[int]:
    """Gives each rank one of `parts` numbers, with neighbours together."""
    return [rank * parts // count for rank in range(count)]


def disturb(ranks: Ranks, machines: int, pause_s: float, chance: random.Random) -> str:
    """Does one thing that workers may do to a running job, to each rank at another moment. Returns its name."""

    def one_by_one(action: Callable[[int], object], some: int = ranks.count) -> None:
        for rank in chance.sample(range(ranks.count), some):
            action(rank)
            ranks.serve(chance.choice([0, 0, pause_s / 10]))

    act = chance.choice(["move", "move", "call off", "call off and move", "skip a placement", "stop a rank"])
    living = [pid for rank, pid in enumerate(ranks.pids) if rank not in ranks.statuses]
    stopped = chance.choice(living) if act == "stop a rank" and living else None
    if stopped:
        os.kill(stopped, signal.SIGSTOP)
    if act == "move":
        one_by_one(lambda rank: ranks.ports[rank].drain())
        ranks.drain()
    else:
        one_by_one(lambda rank: ranks.ports[rank].drain(), chance.randint(1, ranks.count))
    if act == "skip a placement":
        ranks.place([chance.randrange(machines) for _ in ranks.ports], ranks=[])
        one_by_one(lambda rank: ranks.attach([rank]), chance.randint(1, ranks.count))
    if act != "call off":
        ranks.place([chance.randrange(machines) for _ in ranks.ports], ranks=[])
    one_by_one(lambda rank: ranks.attach([rank]))
    if stopped and ranks.pids.index(stopped) not in ranks.statuses:
        os.kill(stopped, signal.SIGCONT)
    ranks.serve(chance.uniform(0, 2 * pause_s))
    return act


def run_ranks(
    command: Sequence[object],
    count: int,
    machines: int = 1,
    environment: Mapping[str, str] | None = None,
    shuffle_s: float | None = None,
) -> list[str]:
    """Runs a job to its end, disturbing it about every `shuffle_s`. Returns what each rank has printed."""
    with Ranks(command, count, environment) as ranks:
        ranks.place(in_blocks(count, machines), workers=in_blocks(count, 2 * machines))
        chance = random.Random(0)
        while shuffle_s and not ranks.is_over:
            disturb(ranks, machines, shuffle_s, chance)
        return ranks.finish()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("-n", type=int, required=True)
    parser.add_argument("--machines", type=int, default=1)
    parser.add_argument("--shuffle", type=float, help="mean seconds between drains")
    parser.add_argument("command", nargs="+")
    arguments = parser.parse_args()
    linux.raise_file_limit()
    try:
        print(*run_ranks(arguments.command, arguments.n, arguments.machines, None, arguments.shuffle), sep="", end="")
    except JobFailed as failure:
        sys.exit(str(failure))
