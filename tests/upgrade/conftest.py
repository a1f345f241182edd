from functools import partial

import pytest

from tests.upgrade.installs import build_wheel


@pytest.fixture(scope="session")
def wheel_of(tmp_path_factory):
    return partial(build_wheel, tmp_path_factory=tmp_path_factory)
