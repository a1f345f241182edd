"""The fixture that the controller's tests share."""

from collections.abc import AsyncIterator
from pathlib import Path

import pytest

from tests.control.served import Rig, serving
from tests.control.world import World


@pytest.fixture
def world() -> World:
    return World()


@pytest.fixture
async def rig(tmp_path: Path) -> AsyncIterator[Rig]:
    async with serving(tmp_path) as started:
        yield started
