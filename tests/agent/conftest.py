"""The fixtures that the agent's tests share."""

import pytest

from tests.agent.rig import Rig
from tests.cores.rig import SharedMachine


@pytest.fixture
async def rig(tmp_path):
    rig = Rig(tmp_path)
    yield rig
    rig.close()


@pytest.fixture
async def machine(tmp_path):
    """Its tasks are real workers and coordinators."""
    machine = SharedMachine(tmp_path)
    await machine.boot(4)
    yield machine
    machine.close()
