"""Known issues of ranks that have directories of their own."""

import os

import pytest

from tests.directory.rig import APPEND, Job


@pytest.mark.xfail(reason="asking a descriptor is not seen as needing the other parts", strict=True)
def test_a_common_logs_descriptor_gives_its_whole_length(tmp_path):
    job = Job(tmp_path, "private")
    job.ranks[0].append("log", b"zero\n")
    with open(job.ranks[1].open("log", APPEND), "ab") as log:
        assert os.fstat(log.fileno()).st_size == 5 or job.clash()
