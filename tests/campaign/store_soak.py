"""Crashes store members and damages their disks at random, under a writer, and checks every confirmed write.

python -m tests.campaign.store_soak etcd|garage SECONDS [SEED]
"""

import asyncio
import contextlib
import itertools
import random
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

from ebbtide.store.backends import open_blobs, open_records
from ebbtide.store.blobs import BlobsError
from ebbtide.store.records import DeposedError
from tests.store.rig import Rig, running


def content(key: str) -> bytes:
    return random.Random(key).randbytes(8000)


async def write_records(rig: Rig, confirmed: list[str], done: asyncio.Event) -> None:
    records, numbers = open_records(rig.stores.records), itertools.count()
    while True:
        with contextlib.suppress(DeposedError):
            term = await records.lead("soak")
            while not done.is_set():
                key = f"soak/{next(numbers)}"
                await term.commit({key: key.encode(), "filler": content(key)})  # so that the log is cut and compacted
                confirmed.append(key)
            found = await term.load("soak/")
            assert not [key for key in confirmed if found.get(key) != key.encode()], "confirmed writes are lost"
            return await records.close()


def write_blobs(rig: Rig, confirmed: list[str], done: asyncio.Event) -> None:
    blobs, numbers = open_blobs(rig.stores.blobs), itertools.count()
    while not done.is_set():
        key = f"soak/{next(numbers)}"
        with contextlib.suppress(BlobsError):
            blobs.put(key, [content(key)])
            confirmed.append(key)
        if confirmed:
            key = random.choice(confirmed[-200:])
            with contextlib.suppress(BlobsError):  # but never MissingBlobError
                assert bytes(blobs.get(key, 0, 8000)) == content(key)
        time.sleep(0.02)
    assert set(confirmed) <= set(blobs.keys("soak/")), "confirmed objects are not listed"
    assert all(bytes(blobs.get(key, 0, 8000)) == content(key) for key in confirmed)


def inject_faults(rig: Rig, seconds: float, draw: random.Random) -> Counter[str]:
    """In each round one member misses some writes, one disk is damaged, and members crash again while they return."""
    faults: Counter[str] = Counter()
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        lagging, victim, how = draw.randrange(3), draw.randrange(3), draw.choice(["empty", "old"])
        rig.copy_disk(victim)
        rig.kill(lagging)
        time.sleep(draw.uniform(0, 3))
        rig.kill(*[number for number in rig.processes if number == victim or draw.random() < 0.6])
        rig.spoil_disk(victim, how)
        faults.update([f"{how} disks", f"rounds with {3 - len(rig.processes)} down"])
        for number in draw.sample([n for n in range(3) if n not in rig.processes], 3 - len(rig.processes)):
            rig.start(number)
            time.sleep(draw.uniform(0, 1))
        while draw.random() < 0.5:
            time.sleep(draw.uniform(0, 2))
            again = draw.sample(range(3), draw.randint(1, 3))
            rig.kill(*again)
            rig.start(*again)
            faults["crashes while returning"] += 1
        rig.ready()
    return faults


async def soak(kind: str, seconds: float, seed: int) -> None:
    confirmed: list[str] = []
    done = asyncio.Event()
    with running(Path(tempfile.mkdtemp()), kind) as rig:
        writing = (
            write_records(rig, confirmed, done)
            if kind == "etcd"
            else asyncio.to_thread(write_blobs, rig, confirmed, done)
        )
        writer = asyncio.create_task(writing)
        try:
            faults = await asyncio.to_thread(inject_faults, rig, seconds, random.Random(seed))
        finally:
            done.set()
        await writer
    print(f"{kind}, seed {seed}: all {len(confirmed)} confirmed writes are there, after {dict(sorted(faults.items()))}")


if __name__ == "__main__":
    if len(sys.argv) not in (3, 4) or sys.argv[1] not in ("etcd", "garage"):
        sys.exit(__doc__)
    asyncio.run(soak(sys.argv[1], float(sys.argv[2]), int(sys.argv[3]) if sys.argv[3:] else 0))
