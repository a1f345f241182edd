"""A name may pass to another job at any time, and a request that got no answer may have taken effect."""

import re

import pytest

from ebbtide.cli.results import result
from ebbtide.client import Client, RefusedError, UnreachableError
from ebbtide.client.submission import JobConfig
from ebbtide.client.transport import Transport

JOB = """
import ebbtide
class Film(ebbtide.Job):
    blocks = 1
    def __init__(self, value=0): self.value = value
    def setup(self, block): return {}
    def step(self, block, state):
        block.write("u", [self.value], slice(1), 1)
        return block.iteration == 1
"""


@pytest.fixture
def client(shared_cluster, tmp_path):
    (tmp_path / "film.py").write_text(JOB)
    with shared_cluster.client() as connected:
        yield connected


@pytest.fixture
def namesakes(client, tmp_path):
    jobs = [client.submit(f"{tmp_path}/film.py:Film", {"value": value}, name="film").id for value in (1, 2)]
    return [client.wait(job, 120).id for job in jobs]


def lose_replies(patch, path_part, spared=0):
    """Such requests take effect, but only the first `spared` are answered."""
    request, replies = Transport.request, []

    def lossy(transport, method, path, *rest):
        reply = request(transport, method, path, *rest)
        if method == "POST" and re.search(path_part, path):
            replies.append(reply)
            if len(replies) > spared:
                raise UnreachableError("no controller answered")
        return reply

    patch.setattr(Transport, "request", lossy)


def test_a_series_is_fetched_from_one_job(shared_cluster, client, namesakes, monkeypatch):
    fetch = Client.array

    def fetch_and_delete(*arguments):
        monkeypatch.undo()
        array = fetch(*arguments)
        client.delete(namesakes[1])
        return array

    monkeypatch.setattr(Client, "array", fetch_and_delete)
    with pytest.raises(RefusedError, match=namesakes[1]):
        result(["film", "--array", "u", "--iterations", "0:", "-C", str(shared_cluster.directory)])


def test_a_deletion_without_an_answer_names_the_job_by_its_id(client, namesakes, monkeypatch):
    lose_replies(monkeypatch, "/delete")
    with pytest.raises(UnreachableError, match=f"{namesakes[1]} may have been deleted"):
        client.delete("film")


def test_all_names_are_looked_up_before_any_job_is_deleted(client, namesakes):
    assert [deletion.job for deletion in client.delete(namesakes[1], "film")] == namesakes[1:]


def test_the_id_that_a_broken_off_array_advises_makes_no_second_job(client, tmp_path, monkeypatch):
    config = JobConfig(f"{tmp_path}/film.py:Film", params={"value": "{index}"}, name="case", array="1-2")
    with monkeypatch.context() as patch, pytest.raises(UnreachableError) as raised:
        lose_replies(patch, "^/v1/jobs$", spared=1)
        client.submit_array(config)
    client.submit_array(config, *re.findall(r"--submission-id ([\w-]+)", str(raised.value)))
    assert [job.name for job in client.jobs() if "case" in job.name] == ["case-1", "case-2"]
