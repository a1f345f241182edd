"""Runs one busy job of fixed size on each given number of machines, and kills one of them near its end.

    python -m benchmarks.copies --cluster .ebbtide --machines 8 32 --kill 'ssh {host} sudo poweroff -f'
    python -m benchmarks.copies --machines 2

The cluster must be up, idle and at real speed, with a quota of one machine more, which is kept spare meanwhile. Without
`--cluster`, one is started on this host, with `--slots` a machine. Without `--kill`, its cloud must be simulated.

    time lost      what the iterations that meet a copy or a save take beyond the others, from the third copy on
    rate           the job's state over the time from a copy's boundary until it is whole
    memory         with `--memory`, and in place of the kill: all machines' PSS over the state (median, mean and most)
    work lost      the kill comes just before a copy is due, which is the worst moment
    iterating      from the kill until the next attempt has finished an iteration
    end            from the last iteration until the job has completed

It prints one line of JSON for each size, and exits with 1 if an answer is wrong.
"""

import argparse
import contextlib
import json
import os
import shlex
import statistics
import subprocess
import sys
import time
from collections.abc import Iterator
from itertools import pairwise
from pathlib import Path

import psutil

from benchmarks.common import WAIT_S, make_parser, temporary_cluster, until, warm_cluster
from benchmarks.network import namespaces
from ebbtide.base.history import History
from ebbtide.cloud.simulated.messages import KillMachine, PauseMachine
from ebbtide.cluster import CloudConfig, Cluster, attach
from ebbtide.cluster.config import PoolConfig
from tests.campaign.injector import Injector

JOB = f"{Path(__file__).with_name('job.py')}:Stir"
WARM_COPIES = 2  # these find fresh memory, and the first is also saved
WAKE_ITERATIONS = 3  # a copy may still slow these many, since other blocks' delays reach block 0 later
AFTER_S = 120.0  # the job's iterations outlast `--seconds` by this much, since the kill waits for up to two copies
HOSTS: list[subprocess.Popen] = []  # those of `--memory`


class Trial:
    """One job, watched through the API."""

    def __init__(self, cluster: Cluster, machines: int, given: argparse.Namespace) -> None:
        self._cluster, self._client, self._given = cluster, cluster.client(), given
        self._workers = workers = machines * max(view.slots for view in until("a machine", self._idle_machines))
        self._iterations = round((given.seconds + AFTER_S) / given.step_s)
        params = {"blocks": workers * given.ranks, "mib": given.mib // given.ranks, "iterations": self._iterations}
        params |= {"step_s": given.step_s / given.ranks, "changing": given.changing, "meetings": given.meetings}
        self._job = self._client.submit(JOB, params, workers=workers, min_workers=workers, policy="fixed").id
        self._copies: dict[int, tuple[float, float]] = {}  # by iteration: when it was first seen, and how long it took
        self._saves: set[int] = set()
        self._disturbed: set[int] = set()  # the iterations that have met a copy or a save

    def run(self) -> dict[str, object]:
        steady_until, memory = self._given.seconds / self._given.step_s, []
        while self._status().iteration < steady_until:
            time.sleep(0.5)
            if self._given.memory and len(self._copies) > WARM_COPIES:
                memory.append(self._pss_mib() / (self._workers * self._given.mib))
        if len(self._copies) < WARM_COPIES + 2:
            sys.exit(f"the job made only {len(self._copies)} fast copies; give it more --seconds or --mib")
        gaps_s = [later - at for (at, _), (later, _) in pairwise(self._copies.values())]
        figures, iteration_s = self._steady_figures(statistics.median(gaps_s))
        if memory:
            figures["memory"] = [round(of(memory), 2) for of in (statistics.median, statistics.mean, max)]
            self._client.cancel(self._job)
            return figures
        print("before the kill:", json.dumps(figures), file=sys.stderr, flush=True)
        # Gaps vary, and a kill just after the next copy would show almost no lost work.
        figures |= self._lose_machine(min(gaps_s[WARM_COPIES:]), iteration_s)
        until("the last iteration", lambda: self._status().iteration >= self._iterations, 0.1)
        ended_at = time.monotonic()
        status = self._client.wait(self._job)
        figures |= {"end_s": time.monotonic() - ended_at, "right": self._client.result(self._job) == status.spec.blocks}
        self._client.delete(self._job)
        return {name: round(value, 2) if isinstance(value, float) else value for name, value in figures.items()}

    def _pss_mib(self) -> float:
        total = 0
        for process in (one for host in HOSTS for one in psutil.Process(host.pid).children(recursive=True)):
            with contextlib.suppress(psutil.Error):
                total += process.memory_full_info().pss
        return total / 2**20

    def _idle_machines(self):
        return [view for view in self._client.machines() if view.state == "up" and not view.jobs]

    def _status(self):
        status = self._client.job(self._job)
        if status.error:
            sys.exit(status.error)
        if status.copied and status.copied not in self._copies:
            self._copies[status.copied] = time.monotonic(), status.copy_s
            print(f"copied {status.copied} in {status.copy_s:.1f} s; saved {status.saved}", file=sys.stderr, flush=True)
            self._disturbed.update(range(status.copied, status.iteration + WAKE_ITERATIONS))
        if status.saved and status.saved not in self._saves:
            self._saves.add(status.saved)
            self._disturbed.update(range(status.saved, status.iteration + WAKE_ITERATIONS))
        return status

    def _ends(self) -> dict[int, float]:
        """When block 0 ended each iteration."""
        lines = "".join(line.text for line in self._client.logs(self._job) if line.rank == 0).splitlines()
        return {int(iteration): float(at) for iteration, at in map(str.split, lines)}

    def _steady_figures(self, gap_s: float) -> tuple[dict[str, object], float]:
        copies, ends = sorted(self._copies)[WARM_COPIES:], self._ends()
        times_s = {iteration: ends[iteration] - ends[iteration - 1] for iteration in range(copies[0], copies[-1])}
        iteration_s = statistics.mean(times_s[iteration] for iteration in times_s.keys() - self._disturbed)
        copy_s = statistics.median(self._copies[one][1] for one in copies)
        return {
            "workers": self._workers,
            "copies": len(copies) - 1,
            "saves": sum(copies[0] <= saved < copies[-1] for saved in self._saves),
            "copy_every_s": gap_s,
            "time_lost_percent": 100 * (1 - iteration_s * len(times_s) / sum(times_s.values())),
            "rate_mib_s": self._workers * self._given.mib / copy_s,
        }, iteration_s

    def _lose_machine(self, gap_s: float, iteration_s: float) -> dict[str, object]:
        until("a spare machine", self._idle_machines)
        last = self._status().copied
        until("a copy", lambda: self._status().copied != last, 0.1)
        time.sleep(max(gap_s - 1.5 * iteration_s, 0.0))
        before = self._status()
        victim = next(view for view in self._client.machines() if view.id == max(before.machines))
        killed_at = time.monotonic()
        if self._given.kill:
            words = [word.format(machine=victim.id, host=victim.host) for word in shlex.split(self._given.kill)]
            subprocess.Popen(words)  # a command that powers its host off may never return
        else:
            fault = PauseMachine(victim.id, WAIT_S) if self._given.silent else KillMachine(victim.id)
            Injector(self._cluster, History("injector", None)).strike(fault)
        until("a new attempt", lambda: self._status().term > before.term, 0.05)
        first = self._status().iteration
        until("an iteration", lambda: self._status().iteration > first, 0.05)
        lost_s = (before.iteration + 1 - first) * iteration_s
        return {"work_lost_s": lost_s, "iterating_after_s": time.monotonic() - killed_at}


@contextlib.contextmanager
def _joined_hosts(count: int, slots: int, gib_a_slot: int) -> Iterator[Cluster]:
    """A simulated machine takes all of this host's memory for its own."""
    cloud, pool = CloudConfig(kind="hosts", slots_per_machine=slots, quota=count), PoolConfig(spare_machines=count)
    with contextlib.ExitStack() as stack, temporary_cluster(cloud=cloud, pool=pool) as cluster:
        for number in range(count):
            words = ["join", cluster.directory / "join.json", "--name", f"h{number}", "--slots", slots, "--notice", 1]
            words += ["--memory", f"{gib_a_slot * slots}G", "--scratch", cluster.directory.parent]
            command = [sys.executable, "-m", "ebbtide", *map(str, words)]
            HOSTS.append(stack.enter_context(subprocess.Popen(command, stdout=subprocess.DEVNULL)))
            stack.callback(HOSTS[-1].terminate)
        yield cluster


def _cluster(given: argparse.Namespace) -> contextlib.AbstractContextManager[Cluster]:
    machines, cores = max(given.machines) + 1, sorted(os.sched_getaffinity(0))
    if given.cluster:
        return contextlib.nullcontext(attach(given.cluster))
    if given.memory:
        return _joined_hosts(machines - 1, given.slots, given.memory)
    if not given.mbit:
        return warm_cluster(machines, given.slots)
    namespaces.isolate()
    own_cores = [[cores[~machine % len(cores)]] for machine in range(machines)]
    links = namespaces.Links(given.mbit, queue_ms=10.0, congestion="cubic", mtu=9000)
    return namespaces.cluster(machines, links, slots=1, bucket=False, cores=own_cores)


def main() -> None:
    parser = make_parser("copies", __doc__)
    parser.add_argument("--cluster", type=Path, help="the directory of a cluster that is up")
    parser.add_argument("--machines", type=int, nargs="+", default=[8, 32])
    parser.add_argument("--mib", type=int, default=256, help="of state for each worker")
    parser.add_argument("--ranks", type=int, default=1, help="for each worker")
    parser.add_argument("--changing", type=float, default=1.0, help="the share of the state that each step changes")
    parser.add_argument("--slots", type=int, default=1, help="of each machine, without --cluster or --mbit")
    parser.add_argument("--meetings", type=int, default=1, help="reductions in each step; 10000 make a tight job")
    parser.add_argument("--memory", type=int, metavar="GIB", help="measure memory, on hosts with this much a slot")
    parser.add_argument("--step-s", type=float, default=0.5)
    parser.add_argument("--seconds", type=float, default=600.0, help="of iterations before the kill")
    parser.add_argument("--kill", metavar="COMMAND", help="ends the machine {machine}, whose address is {host}")
    parser.add_argument("--silent", action="store_true", help="the machine freezes, so no closed link tells of it")
    parser.add_argument("--mbit", type=float, help="without --cluster: machines are namespaces, with links this fast")
    given, rates, are_right = parser.parse_args(), [], True
    with _cluster(given) as cluster, cluster.client() as client:
        spares = client.pool().spare_machines
        client.set_pool(spare_machines=max(spares, 1))
        try:
            for machines in given.machines:
                figures = Trial(cluster, machines, given).run()
                rates.append(figures["rate_mib_s"])
                are_right &= figures.get("right", True)
                growth = {"rate_over_first": round(rates[-1] / rates[0], 2)}
                print(json.dumps({"machines": machines} | figures | growth), flush=True)
        finally:
            client.set_pool(spare_machines=spares)
    sys.exit(not are_right)


if __name__ == "__main__":
    main()
