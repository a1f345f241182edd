"""A cluster stores its jobs' libraries once, and a machine fetches one that it lacks once."""

import hashlib
from pathlib import Path
from unittest.mock import Mock

from ebbtide.launcher.moving import Arrivals
from tests.conftest import eventually, quick_cluster

JOB = f"{Path(__file__).with_name('jobs.py')}:Until"


def test_a_second_job_stores_no_library_again_and_the_last_deletion_frees_them(tmp_path):
    with quick_cluster(tmp_path) as cluster, cluster.client() as client:
        packs, jobs, stored = cluster.directory / "checkpoints" / "mapped", [], []
        for _ in range(2):
            jobs.append(client.submit(JOB, {"blocks": 2, "iterations": 10**9}, workers=2, policy="fixed").id)
            eventually(lambda: client.job(jobs[-1]).iteration, 100)
            client.cancel(jobs[-1])  # a job that completes would give up its libraries by itself
            assert client.wait(jobs[-1], 100).saved
            stored.append({path: path.stat().st_size for path in packs.glob("*/*.[0-9]*")})
        assert stored[0] == stored[1] and sum(stored[0].values()) > 20 << 20
        client.delete(jobs[0])
        eventually(lambda: len(list(packs.with_name("jobs").iterdir())) == 1)
        assert all(path.exists() for path in stored[0])
        client.delete(jobs[1])
        eventually(lambda: not packs.exists())


def test_a_file_is_taken_from_another_job_on_the_machine_only_if_it_is_intact(tmp_path):
    sha256, household = hashlib.sha256(b"library").hexdigest(), Mock()
    own, other = (tmp_path / job / "mapped" / sha256 for job in ("own", "other"))
    for copy in own, other:
        copy.parent.mkdir(parents=True)
    household.settings.mapped_files = own.parent
    other.write_bytes(b"librarY")
    assert not Arrivals(household)._borrow(sha256) and not own.exists()
    other.write_bytes(b"library")
    assert Arrivals(household)._borrow(sha256) and own.read_bytes() == b"library"
