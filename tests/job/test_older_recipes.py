"""An earlier porting guide built these calls from `exchange`. Ports that followed it must still work."""

import pytest

from tests.job.rig import each_block


def sendrecv(block, items):
    source = (block.index - 1) % block.count
    return block.exchange({(block.index + 1) % block.count: items[0]}, sources=[source])[source]


def scatter(block, items):
    return block.exchange(dict(enumerate(items)) if block.index == 0 else {}, sources=[0])[0]


def alltoall(block, items):
    return list(block.exchange(dict(enumerate(items))).values())


@pytest.mark.parametrize(
    ("recipe", "expected"),
    [(sendrecv, [20, 0, 10]), (scatter, [0, 1, 2]), (alltoall, [[0, 10, 20], [1, 11, 21], [2, 12, 22]])],
)
def test_a_call_that_is_built_from_exchange_still_works(recipe, expected):
    assert each_block(3, lambda block: recipe(block, [10 * block.index + other for other in range(3)])) == expected
