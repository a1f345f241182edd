"""The order in which `make test` deals out the tests loses none of them."""

from types import SimpleNamespace

import pytest

from tests.conftest import _longest_first


@pytest.mark.parametrize("processes", [1, 4, 24])
@pytest.mark.parametrize(("long", "short"), [(0, 3), (7, 0), (30, 1000)])
def test_each_test_runs_once_and_long_ones_begin_the_stretches(processes, long, short):
    def item(number):
        return SimpleNamespace(path="", originalname=number, get_closest_marker=lambda _: number >= short)

    ordered = [each.originalname for each in _longest_first(list(map(item, range(short + long))), processes)]
    assert sorted(ordered) == list(range(short + long))
    if long > processes > 1 and short:
        assert ordered[0] >= short and ordered[len(ordered) // processes] >= short
