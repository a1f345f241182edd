"""What the names in an array's options mean, and when a repeated submission is the same one."""

import os

import pytest

from ebbtide.client.errors import RefusedError
from ebbtide.client.submission import JobConfig, prepare
from ebbtide.client.upload import INLINE_BYTES, as_packed_by_0_2

GROW = """
import ebbtide

class Grow(ebbtide.Job):
    blocks = 1

    def __init__(self, rate=1):
        self.rate = rate

    def setup(self, block):
        return {"size": 0}

    def step(self, block, state):
        state["size"] += self.rate
        return True

    def result(self, block, state):
        return state["size"]
"""


@pytest.fixture
def client(shared_cluster, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    with shared_cluster.client() as client:
        yield client


def test_an_array_never_starts_from_or_after_its_own_members(client, tmp_path, monkeypatch):
    (tmp_path / "grow.py").write_text(GROW)
    source = client.wait(client.submit("grow.py:Grow", name="grow-0").id, 120).id
    sent, send = [], client.send
    monkeypatch.setattr(client, "send", lambda submission, key: sent.append(submission.after) or send(submission, key))
    for array in "0-1", "0-2":  # the second is a repeat, which adds a member
        options = {"array": array, "from_job": "grow-0", "after": ["grow-0", "grow-*"], "params": {"rate": "{index}"}}
        jobs = client.submit_array(JobConfig("grow.py:Grow", **options), "sweep")
        assert {job.from_job for job in jobs} == set(sent[-1]) == {source}


def test_a_repeat_with_another_variable_is_refused_in_the_older_packing_too(client, tmp_path):
    (tmp_path / "grow.py").write_text(GROW)
    first = client.send(as_packed_by_0_2(prepare(JobConfig("grow.py:Grow"))), "mesh")
    assert client.submit("grow.py:Grow", submission_id="mesh").id == first.id
    with pytest.raises(RefusedError, match="different job"):
        client.submit("grow.py:Grow", submission_id="mesh", env={"MESH": "fine"})
    with pytest.raises(RefusedError, match="different job"):
        client.submit("grow.py:Grow", submission_id="mesh", after=[first.id])


@pytest.mark.parametrize(("size", "top"), [(1, ""), (1, "ebbtide.Input('cache')"), (INLINE_BYTES + 1, "")])
def test_files_keep_their_times_and_a_repeat_may_have_others(client, tmp_path, size, top):
    (tmp_path / "grow.py").write_text(
        "import os" + GROW.replace('n state["size"]', "n os.stat('cache').st_mtime") + top
    )
    (cache := tmp_path / "cache").write_bytes(bytes(size))
    os.utime(cache, (1e9, 1e9))
    options = {"include": ["cache"], "submission_id": tmp_path.name}
    job = client.wait(client.submit("grow.py:Grow", **options).id, 120).id
    assert client.result(job) == 1e9
    cache.touch()
    assert client.submit("grow.py:Grow", **options).id == job
    cache.write_bytes(b"x" * size)
    with pytest.raises(RefusedError, match="different job"):
        client.submit("grow.py:Grow", **options)
