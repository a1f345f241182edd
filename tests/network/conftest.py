import secrets

import pytest

from tests.network.volume import Volume


@pytest.fixture(scope="module")
def volume(tmp_path_factory):
    with Volume(tmp_path_factory.mktemp("volume")) as started:
        yield started


@pytest.fixture(scope="module")
def mounts(volume):
    return [volume.mount() for _ in range(3)]


@pytest.fixture
def views(mounts):
    """One new folder, as each of three hosts sees it."""
    (mounts[0] / (name := secrets.token_hex(4))).mkdir()
    return [mount / name for mount in mounts]
