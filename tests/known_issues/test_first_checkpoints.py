"""What a job's first checkpoint costs the store."""

import pytest

from ebbtide.store import directory
from ebbtide.store.backends import open_blobs
from ebbtide.store.mapped_files import store_for_all_jobs
from tests.store.test_images import library


@pytest.mark.xfail(reason="each job reads the whole of every pack that it joins", raises=AssertionError, strict=True)
def test_jobs_that_start_together_do_not_each_read_their_libraries_back(tmp_path):
    blobs, reads = open_blobs(directory.create(tmp_path / "store")), []

    class Counting:
        def __getattr__(self, name):
            return getattr(blobs, name)

        def get(self, key, *where):
            reads.append(len(data := blobs.get(key, *where)))
            return data

    file = library(tmp_path / "libmpi.so", bytes(1 << 20))
    for job in range(20):
        store_for_all_jobs(Counting(), f"job-{job}", [file])
    assert sum(reads) < 10 * file.size
