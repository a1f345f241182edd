"""Faults in five Garage nodes under writes, and while three grow to five. Run it with pytest, by its path."""

import contextlib
import itertools
import random
import threading
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

from ebbtide.store.blobs import BlobsError, MissingBlobError
from ebbtide.store.servers.garage import admin, layout
from tests.store.rig import Rig, eventually, running
from tests.store.test_garage_growth import FIVE, holders_of_row
from tests.store.test_garage_nodes import through


def contents(key: str) -> bytes:
    """Some objects lie in their row, and the others in a block."""
    draw = random.Random(key)
    return draw.randbytes(draw.choice([100, 20_000, 20_000, 200_000]))


class Load:
    """Writes, reads and lists through each node in turn. A request may fail, but no answer may be wrong."""

    def __init__(self, rig: Rig) -> None:
        self.rig = rig
        self.confirmed: list[str] = []
        self.wrong: list[str] = []

    def run(self, stop: threading.Event) -> None:
        for turn in itertools.count():
            blobs, key = through(self.rig, turn % len(self.rig.members)), f"load/{turn}"
            with contextlib.suppress(BlobsError):
                blobs.put(key, [contents(key)])
                self.confirmed.append(key)
            for key in self.confirmed and [self.confirmed[-1], random.choice(self.confirmed)]:
                try:
                    assert bytes(blobs.get(key)) == contents(key)
                except MissingBlobError:
                    self.wrong.append(f"{key} is missing")
                except BlobsError:
                    pass
            with contextlib.suppress(BlobsError):
                self.wrong += [f"{key} is not listed" for key in set(self.confirmed) - set(blobs.keys("load/"))]
            if stop.wait(0.1):
                return

    def confirms(self, more: int) -> None:
        goal = len(self.confirmed) + more
        eventually(lambda: len(self.confirmed) >= goal, f"{more} more writes are confirmed")


@contextlib.contextmanager
def loaded(rig: Rig) -> Iterator[Load]:
    load, stop = Load(rig), threading.Event()
    with ThreadPoolExecutor() as threads:
        running_load = threads.submit(load.run, stop)
        try:
            yield load
        finally:
            stop.set()
            running_load.result()
    assert not load.wrong


def blocks_by_node(rig: Rig) -> list[set[str]]:
    return [{path.name for path in member.data.glob("blocks/??/??/" + "?" * 64)} for member in rig.members]


def assert_whole(rig: Rig, keys: list[str]) -> None:
    blobs = through(rig, *rig.processes)
    assert [key for key in keys if bytes(blobs.get(key)) != contents(key)] == []
    assert set(blobs.keys("load/")) >= set(keys)


def test_five_nodes_share_the_data_and_lose_nothing_to_kills_and_spoilt_disks(tmp_path):
    with running(tmp_path, "garage", hosts=FIVE) as rig:
        with loaded(rig) as load:
            load.confirms(10)
            holder, *_ = holders = holders_of_row(rig, load.confirmed[0])
            other = min(set(range(5)) - set(holders))
            for number, how in (holder, "old"), (other, "empty"):
                rig.copy_disk(number)
                load.confirms(10)
                rig.kill(number)
                load.confirms(10)
                rig.spoil_disk(number, how)
                rig.start(number)
                rig.ready()
        blocks = blocks_by_node(rig)
        copies = Counter(block for held in blocks for block in held)
        assert max(copies.values()) == 3 and all(0 < len(held) < len(copies) for held in blocks)
        assert list(copies.values()).count(3) >= sum(len(contents(key)) > 100 for key in load.confirmed[:50])
        rig.kill(holders[1])
        assert_whole(rig, load.confirmed)


def test_a_store_grows_under_writes_though_nodes_die_and_one_returns_to_the_first_layout(tmp_path):
    with running(tmp_path, "garage") as rig:
        with loaded(rig) as load:
            load.confirms(30)
            rig.copy_disk(1)
            early_blocks = set.intersection(*blocks_by_node(rig))
            rig.plan(FIVE)
            rig.start(3, 4)
            rig.says(4, "waiting to be added")
            for number in range(3):  # which gives them the new settings
                rig.ready(0, 1, 2)
                rig.kill(number)
                rig.start(number)
            eventually(lambda: "to be added" not in rig.detail(3), "node 3 is added")
            rig.kill(0)
            load.confirms(5)
            rig.start(0)
            rig.ready(3)
            eventually(lambda: "to be added" not in rig.detail(4), "node 4 is added")
            rig.kill(4)
            rig.empty_disk(4)
            load.confirms(5)
            rig.start(4)
            rig.ready()
            rig.kill(1)
            rig.spoil_disk(1, "old")
            rig.start(1)
            rig.ready()
            load.confirms(5)
        known = layout.parse((rig.members[0].data / admin.LAYOUT).read_bytes())
        versions = known.retired + known.active
        assert [len(version.nodes) for version in versions] == [3, 4, 5]
        for (old, new), partition in itertools.product(itertools.pairwise(versions), range(256)):
            assert len(old.holders(bytes([partition])) & new.holders(bytes([partition]))) >= 2
        for member, held in zip(rig.members, blocks_by_node(rig), strict=True):
            node_id = (member.data / "meta/node_key.pub").read_bytes().hex()
            assert held >= {block for block in early_blocks if node_id in known.newest.holders(bytes.fromhex(block))}
        rig.kill(2)
        assert_whole(rig, load.confirmed)
