"""Every test here runs its jobs as processes."""

import pytest

from ebbtide.job import selection


@pytest.fixture(autouse=True)
def _as_processes():
    with selection.using("processes"):
        yield
