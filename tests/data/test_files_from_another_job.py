"""A job that extends a completed one finds the files that the other's steps had written, and no others."""

import shutil
from pathlib import Path

import numpy as np
import pytest

import ebbtide


class Keeper(ebbtide.Job):
    blocks = 1

    def __init__(self, steps):
        self.steps, self.log = steps, open("log.txt", "w")  # noqa: SIM115
        self.marks = np.memmap("marks.bin", int, "w+", shape=4)
        self.table = np.memmap("table.bin", int, "w+", shape=1)
        self.table[0] = steps

    def setup(self, block):
        return {}

    def step(self, block, state):
        self.marks[block.iteration] = 1
        print(block.iteration, file=self.log, flush=True)
        with open("rows.txt", "a") as file:
            print(block.iteration, file=file)
        return block.iteration + 1 >= self.steps

    def result(self, block, state):
        lines = [Path(name).read_text().split() for name in ("log.txt", "rows.txt")]
        Path("rows.txt").write_text("total")
        return [*lines, self.marks.tolist(), self.table.tolist()]


def test_an_extended_job_has_the_answer_of_one_that_ran_straight_through(client, tmp_path):
    target = f"{shutil.copy(__file__, tmp_path)}:Keeper"  # a submission runs the constructor beside the file
    first = client.wait(client.submit(target, {"steps": 2}).id, 100)
    second = client.wait(client.submit(target, {"steps": 4}, from_job=first.id).id, 100)
    assert second.state == "completed", second.error
    assert client.result(second.id) == [list("0123"), list("0123"), [1, 1, 1, 1], [4]]


class Tables(ebbtide.Job):
    blocks = 1

    def __init__(self, steps=1, rows=3, rate=1, gain=1):
        import h5py

        self.steps, self.gain, self.marks = steps, gain, np.memmap("marks.bin", int, "w+", shape=rows)
        self.file = h5py.File("run.h5", "w")
        self.file["rate"] = rate

    def constant(self, block):
        Path("gain.txt").write_text(str(self.gain))

    def setup(self, block):
        return {}

    def step(self, block, state):
        self.marks[block.iteration] = self.file[str(block.iteration)] = 1
        return block.iteration + 1 >= self.steps

    def result(self, block, state):
        return [int(self.marks.sum()), len(self.file), Path("gain.txt").read_text()]


def test_a_file_that_new_parameters_build_differently_is_a_conflict(client, tmp_path):
    def extend(variables="changed", **params):
        return client.wait(client.submit(target, {"steps": 2, **params}, from_job=first, variables=variables).id, 100)

    target = f"{shutil.copy(__file__, tmp_path)}:Tables"
    first = client.wait(client.submit(target).id, 100).id
    assert client.result(extend().id) == [2, 3, "1"]
    assert "had written marks.bin" in str(extend(rows=5).error)
    assert client.result(extend(rate=5, gain=5).id) == [2, 3, "5"]
    assert client.result(extend("new", gain=5).id) == [2, 3, "5"]


class ReadsRate(Tables):
    def result(self, block, state):
        return [*super().result(block, state), int(self.file["rate"][()])]


def test_a_file_that_is_merged_holds_the_new_parameter(client, tmp_path):
    target = f"{shutil.copy(__file__, tmp_path)}:ReadsRate"
    first = client.wait(client.submit(target).id, 100).id
    for param, right in ("rate", [2, 3, "1", 5]), ("gain", [2, 3, "5", 1]):
        second = client.wait(client.submit(target, {"steps": 2, param: 5}, from_job=first).id, 100)
        assert client.result(second.id) == right


class Preallocates(Tables):
    def __init__(self, steps):
        import h5py

        self.steps, self.gain, self.file = steps, 1, h5py.File("run.h5", "w")
        self.rows = self.file.create_dataset("rows", (steps, 2), int)
        self.columns = np.lib.format.open_memmap("columns.npy", "w+", int, (2, steps))

    def step(self, block, state):
        self.rows[block.iteration] = self.columns[:, block.iteration] = block.iteration + 1
        return block.iteration + 1 >= self.steps

    def result(self, block, state):
        return [self.rows[:].T.tolist(), self.columns.tolist()]


class CountsRows(Preallocates):
    def __init__(self, steps, first):
        super().__init__(steps)
        self.rows.attrs["count"] = first

    def step(self, block, state):
        self.rows.attrs["count"] += 1
        return super().step(block, state)

    def result(self, block, state):
        return int(self.rows.attrs["count"])


@pytest.mark.parametrize("first", [0, 1])
def test_an_attribute_that_the_steps_changed_in_a_larger_file_is_taken(client, tmp_path, first):
    target = f"{shutil.copy(__file__, tmp_path)}:CountsRows"
    job = client.wait(client.submit(target, {"steps": 2, "first": first}).id, 100).id
    status = client.wait(client.submit(target, {"steps": 4, "first": first}, from_job=job).id, 100)
    assert client.result(status.id) == first + 4


def test_arrays_that_are_allocated_for_more_steps_get_the_earlier_ones(client, tmp_path):
    target, job = f"{shutil.copy(__file__, tmp_path)}:Preallocates", None
    for steps in 1, 2, 4:
        job = client.wait(client.submit(target, {"steps": steps}, from_job=job).id, 100).id
    assert client.result(job) == [[[1, 2, 3, 4]] * 2] * 2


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
