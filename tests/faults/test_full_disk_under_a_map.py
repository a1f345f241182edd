"""A store into a map that finds the disk full stops the job by name, and a resume gives the right answer."""

import sys

from tests.conftest import eventually
from tests.small_disk import SmallDisk, may_mount

PATIENCE_S = 120
SIZE = 1 << 20
PROGRAM = f"""
import mmap, os, socket, sys, time
(file := open(sys.argv[1], "w+b")).truncate({SIZE})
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
    with start_cluster(tuning={"save_every_s": 1}, stores={"shared": str(disk.folder)}).client() as client:
        job = client.run([sys.executable, "-c", PROGRAM, "counts", str(gate)], 1, directory=case).id
        eventually(lambda: any(line.text == "ready\n" for line in client.logs(job, saved=True)), PATIENCE_S)
        disk.fill()
        gate.touch()
        assert " is full" in client.wait(job, PATIENCE_S).error
        disk.clear()
        client.resume(job)
        assert (status := client.wait(job, PATIENCE_S)).state == "completed", status.error
        client.save_files(job, tmp_path / "fetched")
    assert (tmp_path / "fetched/counts").read_bytes() == b"\2" + b"\1" * (SIZE - 1)
