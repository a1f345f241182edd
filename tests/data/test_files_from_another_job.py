"""A job that starts from another is a new process among the files that the other's steps had written."""

from tests.conftest import eventually
from tests.data.rig import disturb

KEEPER = """
import ctypes, os, sqlite3, time
from pathlib import Path
import h5py, numpy as np, ebbtide

libc = ctypes.CDLL(None)
libc.fopen.restype = ctypes.c_void_p

class Keeper(ebbtide.Job):
    blocks = 2
    def __init__(self, steps): self.steps = steps
    def cache(self, block):
        Path("deck").write_text(str(self.steps))
        os.makedirs(own := Path(str(block.index)), exist_ok=True)
        database = sqlite3.connect(own / "db", isolation_level=None)
        database.executescript("pragma journal_mode=wal; pragma synchronous=off; create table if not exists rows(i)")
        marks = np.memmap(own / "map", "u1", "r+" if (own / "map").exists() else "w+", shape=100_000)
        logs = open(own / "kept", "a"), open(own / "emptied", "w"), open("common", "a")
        return database, marks, h5py.File(own / "h5", "a"), ctypes.c_void_p(libc.fopen(bytes(own / "c"), b"a")), *logs
    def setup(self, block): return {}
    def step(self, block, state):
        time.sleep(0.02)
        database, marks, table, stream, *logs = block.cache
        database.execute("insert into rows values(1)")
        marks[block.iteration] = table[str(block.iteration)] = 1
        libc.fputs(b"x", stream)
        for log in logs: log.write("x")
        return block.iteration + 1 >= int(Path("deck").read_text())
    def result(self, block, state):
        database, marks, table, _, kept, *_ = block.cache
        counts = [*database.execute("select count(*) from rows").fetchone(), int(marks.sum()), len(table)]
        counts += [os.path.getsize(f"{block.index}/{name}") for name in ("c", "kept", "emptied")]
        kept.write("of the result")
        return block.gather(counts)
"""


def test_a_job_goes_on_in_the_others_files_unless_it_empties_them(in_mode, tmp_path):
    (tmp_path / "job.py").write_text(KEEPER)
    job = in_mode.submit(target := f"{tmp_path}/job.py:Keeper", {"steps": 100_000}).id
    disturb(in_mode, job, ())
    in_mode.cancel(job)
    done = eventually(lambda: (status := in_mode.job(job)).state == "cancelled" and status.saved, 100)
    for steps in done + 2, done + 4:
        status = in_mode.wait(in_mode.submit(target, {"steps": steps}, from_job=job, variables="new").id, 100)
        assert status.state == "completed", status.error
        in_mode.delete(job)
        job = status.id
        assert in_mode.result(job) == [[steps] * 5 + [2]] * 2
        assert sum(size for name, size in in_mode.files(job).items() if name.startswith("common")) == 2 * steps


ONE_FOLDER = """
import os, ebbtide
class Job(ebbtide.Job):
    blocks = 2
    def setup(self, block):
        if block.index == 0: os.mkdir("out")
        return {}
    def step(self, block, state):
        if block.iteration: open(f"out/{block.index}", "w").close()
        return True
"""


def test_a_folder_that_one_block_made_is_on_every_worker_of_a_job_that_starts_from_it(client, tmp_path):
    (tmp_path / "job.py").write_text(ONE_FOLDER)
    first = client.wait(client.submit(target := f"{tmp_path}/job.py:Job", workers=1).id, 100)
    second = client.submit(target, workers=2, policy="fixed", from_job=first.id, keep_iterating=True)
    assert client.wait(second.id, 100).state == "completed"


SLOW_CACHE = """
import time, ebbtide
class Job(ebbtide.Job):
    blocks = 2
    def cache(self, block):
        time.sleep(block.index)
        return time.time()
    def setup(self, block): return {}
    def step(self, block, state):
        state["began"] = time.time()
        return True
    def result(self, block, state): return min(block.allgather(state["began"])) - max(block.allgather(block.cache))
"""


def test_no_step_begins_before_every_cache_is_built_as_after_setup(client, tmp_path):
    (tmp_path / "job.py").write_text(SLOW_CACHE)
    first = client.wait(client.submit(target := f"{tmp_path}/job.py:Job", workers=2).id, 100).id
    second = client.wait(client.submit(target, workers=2, from_job=first, keep_iterating=True).id, 100).id
    assert client.result(first) > 0 and client.result(second) > 0
