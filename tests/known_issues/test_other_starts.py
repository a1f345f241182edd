"""The known issues of `--from` and `check`."""

import zlib

import pytest

from ebbtide.local.check_job import check
from tests.conftest import eventually

JOB = """
import gzip, time, numpy, ebbtide
class Job(ebbtide.Job):
    blocks = 1
    def __init__(self, last=0): self.last = last
    def setup(self, block): return {{}}
    def step(self, block, state):
        {}
        return block.iteration >= self.last
    def result(self, block, state): return getattr(numpy, "tally", 0)
"""


@pytest.fixture
def job_that(tmp_path):
    def write(step):
        (tmp_path / "job.py").write_text(JOB.format(step))
        return f"{tmp_path}/job.py:Job"

    return write


@pytest.mark.xfail(reason="a package's variables are not watched", raises=AssertionError, strict=True)
def test_from_names_what_the_other_job_has_kept_in_a_package(shared_cluster, job_that):
    with shared_cluster.client() as client:
        job = job_that("numpy.tally = getattr(numpy, 'tally', 0) + 1")
        first = client.wait(client.submit(job, workers=1).id, 100)
        second = client.wait(client.submit(job, {"last": 1}, workers=1, from_job=first.id).id, 100)
        assert second.state == "failed" or client.result(second.id) == 2


@pytest.mark.xfail(reason="a library's buffer is saved only as memory", raises=AssertionError, strict=True)
def test_the_gzip_file_of_a_stopped_job_has_its_end(shared_cluster, job_that, tmp_path):
    step = "self.log = getattr(self, 'log', None) or gzip.open('log.gz', 'wb'); self.log.write(b'x'); time.sleep(0.05)"
    with shared_cluster.client() as client:
        job = client.submit(job_that(step), {"last": 10**6}, workers=1).id
        eventually(lambda: client.job(job).iteration, 100)
        client.cancel(job)
        client.wait(job, 100)
        client.save_files(job, tmp_path / "out")
    (reader := zlib.decompressobj(31)).decompress((tmp_path / "out" / "log.gz").read_bytes())
    assert reader.eof


@pytest.mark.xfail(reason="an answer cannot be told from a log with the time in it", raises=AssertionError, strict=True)
def test_check_fails_a_job_whose_answer_in_a_file_follows_the_clock(job_that):
    assert not check(job_that("open('answer', 'w').write(str(time.time_ns() % 10**9))")).ok
