"""Known issues with the files that a job takes from another, or leaves to be fetched."""

import pytest

JOBS = """
import json, sqlite3, time
from pathlib import Path
import numpy as np, ebbtide

class Base(ebbtide.Job):
    blocks = 1
    def __init__(self, steps): self.steps = steps
    def setup(self, block): return {}
    def write(self, block): pass
    def step(self, block, state):
        self.write(block)
        return block.iteration + 1 >= self.steps

class Coefficients(Base):
    def cache(self, block):
        import h5py
        file = h5py.File("run.h5", "w")
        file["steps"] = self.steps
        return file
    def write(self, block): block.cache[str(block.iteration)] = 1
    def result(self, block, state): return int(block.cache["steps"][()]), len(block.cache) - 1

class Metadata(Base):
    def cache(self, block): Path("run.json").write_text(json.dumps([self.steps, 0]))
    def write(self, block):
        steps, done = self.result(block, {})
        Path("run.json").write_text(json.dumps([steps, done + 1]))
    def result(self, block, state): return json.loads(Path("run.json").read_text())

class Status(Base):
    def cache(self, block): Path("status.txt").write_text("starting")
    def write(self, block): Path("status.txt").write_text(str(block.iteration + 1))
    def result(self, block, state): return self.steps, int(Path("status.txt").read_text())

class Input(Base):
    def constant(self, block): np.save("input.npy", [self.steps] * 2)
    def result(self, block, state): return np.load("input.npy").tolist()

class Database(Base):
    def cache(self, block):
        database = sqlite3.connect("run.db", isolation_level=None)
        database.executescript(f"create table settings as select {self.steps} steps; create table done (iteration)")
        return database
    def write(self, block): block.cache.execute("insert into done values (?)", [block.iteration])
    def result(self, block, state): return block.cache.execute("select steps, count(*) from settings, done").fetchone()

class TimedName(Base):
    def cache(self, block): return open(f"{time.time_ns()}.txt", "w")
    def write(self, block): print(block.iteration, file=block.cache, flush=True)
    def result(self, block, state): return self.steps, len(Path(block.cache.name).read_text().split())

class Heading(TimedName):
    def cache(self, block):
        print(self.steps, file=(log := open("log.txt", "w")))
        return log
    def result(self, block, state):
        heading, *lines = Path("log.txt").read_text().split()
        return int(heading), len(lines)
"""


def known(reason):
    return pytest.mark.xfail(reason=reason, raises=AssertionError, strict=True)


def target_of(folder, name):
    (folder / "job.py").write_text(JOBS)
    return f"{folder}/job.py:{name}"


ASKS = known("nothing records what the saved job's build had put in the file, so the job asks for `--variables`")


@pytest.mark.parametrize(
    "name",
    [
        pytest.param("Coefficients", marks=ASKS),
        pytest.param("Metadata", marks=ASKS),
        pytest.param("Input", marks=ASKS),
        pytest.param("Status", marks=ASKS),
        pytest.param("Database", marks=known("the saved database replaces the one that the new build has filled")),
        pytest.param("Heading", marks=known("the saved log replaces the heading that the new build has written")),
        pytest.param("TimedName", marks=known("the saved file comes under its old name, and the new one is empty")),
    ],
)
def test_an_extended_job_finds_what_its_own_build_and_all_steps_wrote(client, tmp_path, name):
    target = target_of(tmp_path, name)
    first = client.wait(client.submit(target, {"steps": 2}).id, 100)
    second = client.wait(client.submit(target, {"steps": 4}, from_job=first.id).id, 100)
    assert second.state == "completed", second.error
    assert list(client.result(second.id)) == [4, 4]
