"""However a program fails, it goes on from its last checkpoint once the cause is gone."""

import os
import subprocess
import sys

import pytest
from msgspec import structs

from ebbtide import JobError
from ebbtide.protocol import api
from tests.conftest import eventually, quick_cluster
from tests.launcher.rig import BIN, program_spec, run
from tests.small_disk import SmallDisk, may_mount

PATIENCE_S = 120
PROGRAM = """
import os, socket, sys, time
from mpi4py import MPI
world, (way, orders) = MPI.COMM_WORLD, sys.argv[1:]
def note(text):
    if world.rank == 0:
        print(text, flush=True)
        print(text, file=open("notes", "a"), flush=True)
    world.Barrier()
note(f"began {time.time()}")
while not world.bcast(os.listdir(orders)):
    time.sleep(0.05)
socket.create_server(("127.0.0.1", 0)).detach()  # from here on nothing is saved, even while Python shuts down
note(order := max(os.listdir(orders)))
if order == "fail":
    exec(way if world.rank == 0 else "world.Barrier()")
"""
WAYS = {
    "world.Barrier(); sys.exit(3)": 3,
    "world.Abort(5)": 5,
    "os._exit(0)": 1,
    "os.kill(os.getpid(), 15)": 15,
    "world.recv()": 124,
}


@pytest.mark.timeout(300)
def test_a_program_that_has_failed_resumes_from_its_last_checkpoint(tmp_path):
    (case := tmp_path / "case").mkdir()
    (orders := tmp_path / "orders").mkdir()
    with quick_cluster(tmp_path / "cluster", speed=10) as cluster, cluster.client() as client:
        variables = os.environ | {"EBBTIDE_CLUSTER": str(cluster.directory)}

        def submit(way):
            words = [BIN / "ebbtide", "run", "--parsable", "-n", "2", "--", sys.executable, "-c", PROGRAM, way, orders]
            return subprocess.check_output(words, cwd=case, env=variables, stdin=subprocess.DEVNULL, text=True).strip()

        def until_all(condition):
            eventually(lambda: all(condition(client.job(job)) for job in jobs), PATIENCE_S)

        def notes(job, folder):
            printed = "".join(line.text for line in client.logs(job) if (line.rank, line.stream) == (0, 1))
            client.save_files(job, tmp_path / folder / job)
            assert (tmp_path / folder / job / "notes").read_text() == printed
            return printed

        jobs = {submit(way): status for way, status in WAYS.items()}
        until_all(lambda job: any("began" in line.text for line in client.logs(job.id, saved=True)))
        (orders / "fail").touch()
        until_all(lambda job: job.state in api.ENDED)
        assert {job: client.job(job).exit_status for job in jobs} == jobs
        failed = {job: notes(job, "failed") for job in jobs}
        assert all(text.endswith("\nfail\n") for text in failed.values())

        histories = list(cluster.history.glob("contr*"))
        eventually(lambda: sum(path.read_text().count('"archived"') for path in histories) == len(jobs), PATIENCE_S)
        (orders / "succeed").touch()
        for job in jobs:
            assert "ebbtide resume" in client.job(job).how_to_resume
            client.resume(job)
        until_all(lambda job: job.state in api.ENDED)
        for job in jobs:
            assert (client.job(job).state, client.job(job).exit_status) == ("completed", 0)
            assert notes(job, "resumed") == failed[job].replace("fail", "succeed")


STORES_INTO_A_MAP = """
import mmap, sys
file = open(sys.argv[1], "w+b")
file.truncate(8 << 20)
mmap.mmap(file.fileno(), 0)[:] = b"x" * (8 << 20)
"""


@may_mount
def test_a_full_disk_under_a_mapped_file_is_named(tmp_path):
    disk = SmallDisk(tmp_path / "disk", 2)
    (case := tmp_path / "case").mkdir()
    spec = program_spec([sys.executable, "-c", STORES_INTO_A_MAP, str(disk.folder / "film")], 1)
    with pytest.raises(JobError, match="film is full"):
        run(structs.replace(spec, unsaved=[str(disk.folder)]), case)
