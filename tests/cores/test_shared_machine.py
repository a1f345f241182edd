"""Real jobs on a real machine that holds more workers than cores."""

import pytest

import ebbtide
from tests.cores.jobs import Busy
from tests.cores.rig import SharedMachine


@pytest.fixture
async def machine(tmp_path):
    machine = SharedMachine(tmp_path)
    await machine.boot(2)
    yield machine
    machine.close()


def right(iterations):
    return ebbtide.run(Busy(iterations=iterations, block_s=0)).result


@pytest.mark.parametrize("claims", [(0.6, 0.6, 0.6), (None, 0.5, 0.5), (None, None, None)], ids=str)
async def test_jobs_share_cores_and_never_deadlock_even_if_whole_cores_do_not_fit(machine, claims):
    for number, claim in enumerate(claims):
        machine.submit(f"j{number}", 4 if claim else 2, claim, {"iterations": 60})
    assert [await machine.result(name) for name in machine.jobs] == [right(60)] * 3
