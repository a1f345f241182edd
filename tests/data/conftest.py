import pytest

from tests.data.rig import MODES, cluster_for


@pytest.fixture(scope="module", params=MODES)
def mode(request):
    return request.param


@pytest.fixture(scope="module")
def in_mode(mode, tmp_path_factory):
    """A client of a cluster for that mode, which saves often."""
    with cluster_for(mode, tmp_path_factory.mktemp("cluster")) as cluster, cluster.client() as client:
        yield client
