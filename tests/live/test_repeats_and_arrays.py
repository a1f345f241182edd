"""What the names in an array's options mean, and when a repeated submission is the same one."""

import os

import numpy as np
import pytest
from msgspec import structs

from ebbtide import JobError
from ebbtide.client.errors import ClientError, RefusedError
from ebbtide.client.submission import JobConfig
from ebbtide.client.upload import INLINE_BYTES
from ebbtide.job.loading import shipping
from tests.job.test_shipping import write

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


def test_a_repeat_with_another_variable_is_refused(client, tmp_path):
    (tmp_path / "grow.py").write_text(GROW)
    first = client.submit("grow.py:Grow", submission_id="mesh")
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


@pytest.mark.parametrize(
    "config",
    [
        JobConfig("job.py:Grow", env={"CASE": "{index}"}),
        JobConfig("job.py:Grow", include=["own{index}"]),
        JobConfig(command=["true", "{index}"], workers=3),
    ],
)
def test_all_members_of_an_array_get_the_same_version_of_a_file(client, tmp_path, tmp_path_factory, config):
    def send_while_the_user_edits(submission, key):
        shipping.unpack(submission.code, copy := tmp_path_factory.mktemp("copy"))
        decks = [path.read_bytes() for path in copy.rglob("*deck")]
        shipped.append((decks, submission.spec.blocks))
        write(tmp_path, {"deck": "newer"} | ({} if config.include else {"second.deck": ""}))  # which would stop it

    shipped, client.send = [], send_while_the_user_edits
    job = GROW + "Grow.blocks = len(open('deck').read())"
    write(tmp_path, {"job.py": job, "deck": "old", "own1": "", "own2": ""})
    client.submit_array(structs.replace(config, array="1-2"))
    assert shipped == [([b"old"], 3)] * 2


@pytest.mark.parametrize("use", ["", "ebbtide.Input('field.npy')"])
def test_an_array_stops_if_a_file_that_is_too_large_to_hold_has_changed(client, tmp_path, monkeypatch, use):
    def send_and_edit(submission, key):
        job = send(submission, key)
        np.save("field.npy", np.ones(4))
        return job

    monkeypatch.setattr("ebbtide.job.loading.held_files.MOST_HELD_BYTES", 0)
    write(tmp_path, {"job.py": GROW + use})
    np.save("field.npy", np.ones(3))
    send, client.send = client.send, send_and_edit
    with pytest.raises((ClientError, JobError), match=r"field\.npy changed"):
        client.submit_array(JobConfig("job.py:Grow", params={"rate": "{index}"}, array="1-2"))


def test_an_array_can_be_repeated_though_tmpdir_lies_in_its_directory(client, tmp_path, monkeypatch):
    monkeypatch.setattr("tempfile.tempdir", str(tmp_path))
    config = JobConfig(command=["true", "{index}"], workers=1, array="1")
    assert len({client.submit_array(config, tmp_path.name)[0].id for _ in range(2)}) == 1
