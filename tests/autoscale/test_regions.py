"""Partition maps that give each host one compact region."""

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from ebbtide.lab.workload.synthetic import neighbours
from ebbtide.partition.assignment import NOBODY, Neighbours, even_layout, partition
from ebbtide.partition.regions import busiest_link_s, regroup

BLOCKS, COST_S, EDGE_S = 400, 0.008, 0.002
HOSTS = np.arange(64) // 8


def plans(owners, workers, costs=None, edge_s=EDGE_S, hosts=HOSTS):
    graph = Neighbours(len(owners))
    graph.update(dict(enumerate(neighbours("stencil", len(owners), 0))))
    costs = np.full(len(owners), COST_S) if costs is None else costs
    flat = partition(costs, np.ones(workers), np.where(owners < workers, owners, NOBODY).astype(np.int32), graph)

    def cut(where):
        return busiest_link_s(where, np.ones(len(owners)), graph)

    return flat, regroup(owners, flat, hosts, costs, np.full(len(owners), edge_s), graph), cut


@pytest.mark.parametrize(("before", "after"), [(8, 16), (16, 24), (16, 40)])
def test_a_new_host_gets_a_compact_region_for_no_more_traffic(before, after):
    owners = even_layout(BLOCKS, before)
    flat, (better, order), cut = plans(owners, after)
    assert cut(HOSTS[better]) < cut(HOSTS[flat]) / 2
    assert np.bincount(better).max() == np.bincount(flat).max()
    assert sorted(order) == np.flatnonzero(HOSTS[better] != HOSTS[owners]).tolist()
    assert len(order) == (HOSTS[flat] != HOSTS[owners]).sum()
    where = HOSTS[owners]
    for block in order:
        where[block] = HOSTS[better[block]]
        assert cut(where) < cut(HOSTS[flat]) * 0.6


def test_small_messages_are_not_worth_another_move():
    assert plans(even_layout(BLOCKS, 16), 24, edge_s=1e-5)[1] is None


@settings(max_examples=150, deadline=None, derandomize=True)
@given(st.lists(st.floats(1e-3, 1e2), min_size=4, max_size=80), st.data())
def test_every_worker_of_the_plan_gets_a_block_and_no_other_does(costs, data):
    before, after = (data.draw(st.integers(1, min(len(costs), 20))) for _ in range(2))
    hosts = np.array(data.draw(st.lists(st.integers(0, 4), min_size=20, max_size=20)))
    _, found, _ = plans(even_layout(len(costs), before), after, np.array(costs), 1e3, hosts)
    assert found is None or set(found[0].tolist()) == set(range(after))
