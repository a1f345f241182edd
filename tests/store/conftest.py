"""The fixture that the stores' tests share."""

from collections.abc import Iterator

import pytest

from tests.store.rig import Rig, running


@pytest.fixture(scope="module")
def etcd(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Rig]:
    with running(tmp_path_factory.mktemp("etcd"), "etcd") as rig:
        yield rig


@pytest.fixture(scope="module")
def garage(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Rig]:
    with running(tmp_path_factory.mktemp("garage"), "garage") as rig:
        yield rig
