"""Times one worker's fast copy alone, whole and coded, with real keepers in this process and encrypted links.

    python -m benchmarks.copies.stages --machines 2 4 8 20

For each number of machines it prints the processor milliseconds of the worker and all keepers, from the hashing on, for
each copy after the first two; those of reading the rank back without the machines that it can spare; and the memory
that one copy takes, over the state.
"""

import os
import time

import numpy as np

from benchmarks.common import make_parser
from ebbtide.base.memory import fresh_bytes
from ebbtide.copies.client import RemoteKeepers
from ebbtide.copies.serving import MachineKeepers
from ebbtide.launcher.interface import RankCopy
from ebbtide.protocol.peer import KeepOrder
from ebbtide.runtime.coordinator.copies import data_shards
from ebbtide.runtime.worker.copies import give_to_keepers, read_kept
from ebbtide.snapshot.image import PAGE_BYTES, Image
from ebbtide.store.images import SavedRank
from ebbtide.transport.authority import Authority
from ebbtide.transport.network import Network

COPIES = 7


def measure(count: int, mib: int, ranks: int, changing: float) -> None:
    identity, machines, addresses = Authority.create().issue("job"), [], {}
    for number in range(count):
        name, host, pid = f"m{number}", f"127.0.0.{number + 1}", 0 if number else os.getpid()
        machines.append(MachineKeepers(name, host, Network(), mib << 24, lambda *_, pid=pid: pid))
        machines[-1].follow(["job"], {"job": identity})
        addresses[name] = f"{host}:{machines[-1].ports['job']}"
    words = np.frombuffer(fresh_bytes(mib << 20), np.uint64).reshape(ranks, -1, PAGE_BYTES // 8)
    words[:] = np.random.default_rng(0).integers(1 << 62, size=words.shape, dtype=np.uint64)
    copies = [RankCopy(rank, SavedRank(Image(b"", own.data.cast("B"), []))) for rank, own in enumerate(words)]
    spent_ms, shards = [], data_shards(count)
    for iteration in range(1, COPIES + 1):
        words[:, : round(changing * words.shape[1]), 0] += 1
        keepers, began_s = RemoteKeepers(identity, Network(), "m0"), time.process_time()
        order = KeepOrder(addresses, (1, iteration - 1), False, False, shards)
        given = give_to_keepers(keepers, (1, iteration), 0, copies, order)
        spent_ms.append(round(1000 * (time.process_time() - began_s)))
        assert not given.refusals
        if iteration == 1:
            share = sum(machine.room.used_bytes for machine in machines) / words.nbytes
    left, read_ms = dict(list(addresses.items())[-shards:]), []
    for _ in range(3):
        began_s = time.process_time()
        read = [read_kept(keepers, left, kept) for kept in given.ranks]
        read_ms.append(round(1000 * (time.process_time() - began_s)))
        assert all(
            np.array_equal(one.saved.image.pages, own.view(np.uint8).ravel())
            for one, own in zip(read, words, strict=True)
        )
        del read
    print(
        f"{count} machines, {shards} data shards: copy {spent_ms[2:]}, read {read_ms}, memory {share:.2f}", flush=True
    )
    for machine in machines:
        machine.follow([], {})


def main() -> None:
    parser = make_parser("copies.stages", __doc__)
    parser.add_argument("--machines", type=int, nargs="+", default=[2, 4, 8, 20])
    parser.add_argument("--mib", type=int, default=256, help="of state for the worker")
    parser.add_argument("--ranks", type=int, default=1)
    parser.add_argument("--changing", type=float, default=1.0, help="the share of the pages that change between copies")
    given = parser.parse_args()
    for count in given.machines:
        measure(count, given.mib, given.ranks, given.changing)


if __name__ == "__main__":
    main()
