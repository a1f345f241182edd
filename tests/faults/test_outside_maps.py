"""A rollback stops a job that has stored into a map outside its directory. Its advice leads to the right answer."""

import sys

from tests.conftest import eventually
from tests.small_disk import SmallDisk, may_mount

PATIENCE_S = 120
SIZE = 1 << 20
PROGRAM = f"""
import mmap, os, socket, sys, time
file = open(sys.argv[1], "r+b")
counts = mmap.mmap(file.fileno(), 0)
counts[0] += 1
print("ready", flush=True)
while not os.path.exists(sys.argv[2]):
    sum(range(10**5))
listener = socket.create_server(("127.0.0.1", 0))  # from here on nothing is saved
for at in range({SIZE}):
    counts[at] += 1
"""


@may_mount
def test_a_full_disk_under_a_map_costs_no_saved_work(start_cluster, tmp_path):
    disk, gate = SmallDisk(tmp_path / "disk", 8), tmp_path / "gate"
    (case := tmp_path / "case").mkdir()
    with (counts := disk.folder / "counts").open("wb") as file:
        file.truncate(SIZE)
    with start_cluster(tuning={"save_every_s": 1}).client() as client:
        job = client.run([sys.executable, "-c", PROGRAM, str(counts), str(gate)], 1, directory=case).id
        eventually(lambda: any(line.text == "ready\n" for line in client.logs(job, saved=True)), PATIENCE_S)
        disk.fill()
        gate.touch()
        assert "counts is full" in client.wait(job, PATIENCE_S).error
        disk.clear()
        client.resume(job)
        follow_the_advice(client, job, counts)
    assert counts.read_bytes() == b"\2" + b"\1" * (SIZE - 1)
