import shutil

import pytest

from tests.conftest import eventually
from tests.data.rig import MODES, client_for, cluster_for


@pytest.fixture(scope="module", autouse=True)
def _free_the_disk(tmp_path_factory):
    """Each job stores 100 MB or more."""
    before = set(tmp_path_factory.getbasetemp().iterdir())
    yield
    for folder in set(tmp_path_factory.getbasetemp().iterdir()) - before:
        for store in (folder / "cluster/checkpoints", *folder.glob("inner/*/cluster/checkpoints")):
            shutil.rmtree(store, ignore_errors=True)


@pytest.fixture(scope="module", params=MODES)
def mode(request):
    return request.param


@pytest.fixture(scope="module")
def cluster_in_mode(mode, tmp_path_factory):
    with cluster_for(mode, tmp_path_factory.mktemp("cluster")) as cluster:
        yield cluster


@pytest.fixture
def in_mode(cluster_in_mode, mode):
    """A client of a cluster for that mode, which saves often. The test's jobs are deleted afterwards."""
    with client_for(mode, cluster_in_mode) as client:
        yield client
        for job in client.jobs():
            if job.state not in ("completed", "failed", "cancelled"):
                client.cancel(job.id)
                eventually(lambda job=job: client.job(job.id).state in ("completed", "failed", "cancelled"))
            client.delete(job.id)
