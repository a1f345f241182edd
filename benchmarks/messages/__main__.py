"""Times the message library beside plain `mpiexec`, on the first four cores that this process may use.

Between machines, both use TCP on loopback, and only Ebbtide encrypts. A cell is the median and the range of the runs.
"""

import os
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path

from benchmarks.common import make_parser
from ebbtide.fabric.port import Waiting
from tests.fabric.harness import Ranks, in_blocks

TOOLS = Path(sys.executable).parent
CORES = sorted(os.sched_getaffinity(0))[:4]
OVER_TCP = {
    "MPIR_CVAR_CH4_NETMOD": "ofi",
    "FI_PROVIDER": "tcp",
    "FI_TCP_IFACE": "lo",
    "MPIR_CVAR_CLIQUES_BY_BLOCK": "1",
}


def pinned(command: list[str], count: int) -> list[str]:
    cores = " ".join(str(CORES[index]) for index in in_blocks(count, min(count, len(CORES))))
    return ["bash", "-c", f'cores=({cores}); exec taskset -c "${{cores[PMI_RANK]}}" "$@"', "-", *command]


@contextmanager
def started(command: list[str], count: int, machines: int) -> Iterator[Ranks]:
    with Ranks(pinned(command, count), count) as ranks:
        for port in ranks.ports:
            port.set_waiting(Waiting(crowded=count > len(CORES)))
        ranks.place(in_blocks(count, machines), in_blocks(count, len(CORES)))
        yield ranks


def on_ebbtide(command: list[str], count: int, machines: int) -> str:
    with started(command, count, machines) as ranks:
        return ranks.finish()[0]


def on_mpiexec(command: list[str], count: int, machines: int) -> str:
    settings = OVER_TCP | {"MPIR_CVAR_NUM_CLIQUES": str(machines)} if machines > 1 else {}
    launch = [TOOLS / "mpiexec", "-n", str(count), *pinned(command, count)]
    return subprocess.check_output(launch, env=os.environ | settings, stdin=subprocess.DEVNULL, text=True)


def drains_ms(command: list[str], count: int, machines: int) -> Iterator[float]:
    with started(command, count, machines) as ranks:
        for _ in range(15):
            goal = ranks.ports[0].counters().collectives + 10
            ranks.wait_until(lambda goal=goal: ranks.is_over or ranks.ports[0].counters().collectives > goal, 0.001)
            start = time.perf_counter()
            ranks.drain()
            if ranks.ports[0].is_joined:
                yield (time.perf_counter() - start) * 1e3
            ranks.place(in_blocks(count, machines), in_blocks(count, len(CORES)))


def spread(values: Sequence[float]) -> str:
    return f"{statistics.median(values):.3g} ({min(values):.3g} to {max(values):.3g})"


def compare(title: str, command: list[str], count: int, machines: int, runs: int) -> None:
    ways = [on_ebbtide] if count > len(CORES) else [on_ebbtide, on_mpiexec]  # plain MPICH never yields its core
    printed = [[way(command, count, machines) for way in ways] for _ in range(runs)]
    print(f"{title}, {count} ranks on {machines} machines")
    for way, lines in zip(ways, zip(*printed, strict=True), strict=True):
        columns = zip(*(map(float, line.split()) for line in lines), strict=True)
        print(f"  {way.__name__.removeprefix('on_')}:", " | ".join(map(spread, columns)), flush=True)


def main() -> None:
    parser = make_parser("messages", __doc__)
    parser.add_argument("--runs", type=int, default=3)
    runs = parser.parse_args().runs
    with tempfile.TemporaryDirectory() as folder:
        program = f"{folder}/exchange"
        subprocess.run([TOOLS / "mpicc", "-O2", Path(__file__).with_name("exchange.c"), "-o", program], check=True)
        for machines in 1, 2:
            compare("8 bytes in us | 64 KiB in GB/s | 4 MiB in GB/s", [program, "pingpong"], 2, machines, runs)
            for count in len(CORES), 8 * len(CORES):
                compare("allreduce in us", [program, "allreduce"], count, machines, runs)
                print("  a drain, in ms:", spread(list(drains_ms([program, "allreduce"], count, machines))))


main()
