"""Coded copies: any enough shards give a rank back, and no others are believed."""

import math
from collections import Counter
from itertools import combinations

import numpy as np
import pytest
from scipy.stats import binom

from ebbtide.copies.client import Reply
from ebbtide.copies.keeper import Keeper, ranges_of
from ebbtide.copies.room import Room
from ebbtide.launcher.interface import RankCopy
from ebbtide.protocol.control import CopyPlan
from ebbtide.protocol.peer import HOLDERS, KeepOrder
from ebbtide.runtime.coordinator.copies import FEWEST_CODED, MOST_SHARDS, Copies, data_shards
from ebbtide.runtime.worker.copies import give_to_keepers, read_kept
from ebbtide.snapshot.image import PAGE_BYTES
from ebbtide.store.redundancy import DamagedError
from tests.sim.copies import DAMAGES, damage
from tests.sim.tasks import deliver


class Group:
    """Real keepers, with no sockets."""

    def __init__(self, count, size=700 * PAGE_BYTES + 5):
        self.keepers = {f"m{number}": Keeper(Room(8 << 20)) for number in range(count)}
        self.state = np.random.default_rng(size).integers(256, size=size, dtype=np.uint8)
        self.sent, self.asked = 0, []

    def put(self, machine, _, put, read):
        keeper = self.keepers[machine]
        with keeper.receiving(put) as arrival:
            sent = b"".join(b"".join(some) for some in read(arrival.lacking))
            deliver((sent, b""), ranges_of(keeper.pages, arrival.slots))
        self.sent += len(arrival.lacking)
        return Reply()

    def get(self, machine, _, wanted, pages):
        self.asked.append(machine)
        held, tail = self.keepers[machine].get(wanted)
        return deliver((b"".join(held), tail), pages)

    def write(self, iteration=1):
        order = KeepOrder(
            dict.fromkeys(self.keepers, ""), (1, iteration - 1), False, False, data_shards(len(self.keepers))
        )
        self.sent = 0
        return give_to_keepers(self, (1, iteration), 3, [RankCopy(0, None, self.state.data)], order).ranks[0]

    def reads_right(self, kept, machines=None):
        return read_kept(self, dict.fromkeys(machines or self.keepers, ""), kept).state == self.state.tobytes()


@pytest.mark.parametrize("size", [0, 7, PAGE_BYTES, 3 * PAGE_BYTES + 1, 320 * PAGE_BYTES, 700 * PAGE_BYTES + 5])
def test_any_five_of_nine_shards_give_the_rank_back_and_four_do_not(size):
    group = Group(9, size)
    kept = group.write()
    assert all(group.reads_right(kept, some) for some in combinations(group.keepers, 5))
    with pytest.raises(DamagedError, match="too few machines"):
        group.reads_right(kept, list(group.keepers)[:4])


def test_the_widest_group_outlasts_eight_losses_in_five_thirds_of_the_memory():
    group = Group(MOST_SHARDS, 12 * 128 * PAGE_BYTES)
    kept, draw = group.write(), np.random.default_rng(0)
    assert all(group.reads_right(kept, draw.permutation(list(group.keepers))[8:].tolist()) for _ in range(20))
    assert group.sent == 20 * 128


@pytest.mark.parametrize("how", DAMAGES)
@pytest.mark.parametrize("spoiled", [[0], [8], [1, 6], [0, 2, 4, 5], [0, 1, 2, 3, 4]])
@pytest.mark.parametrize("step", [1, -1])
def test_bad_shards_are_passed_over_and_a_wrong_rank_is_never_given(how, spoiled, step):
    group = Group(9)
    group.write(1)
    group.state += 1
    kept, machines = group.write(2), list(group.keepers)
    for number in spoiled:
        damage(group.keepers[machines[number]], ((1, 2), 0), how)
    if len(spoiled) > 4:
        with pytest.raises(DamagedError):
            group.reads_right(kept, machines[::step])
    else:
        assert group.reads_right(kept, machines[::step])


def test_many_keepers_that_have_dropped_the_copy_do_not_hide_the_sound_ones():
    group = Group(MOST_SHARDS)
    kept = group.write()
    for keeper in list(group.keepers.values())[:16:2]:
        keeper.drop_copies()
    assert group.reads_right(kept)


def test_only_changed_pages_and_their_parity_are_sent_again():
    group = Group(9)
    group.state[100 * PAGE_BYTES : 500 * PAGE_BYTES] = 0
    group.write(1)
    group.state[[9, 300 * PAGE_BYTES, 699 * PAGE_BYTES]] += 1
    kept = group.write(2)
    assert group.sent == 3 * (1 + 4) and group.reads_right(kept, list(group.keepers)[4:])


def test_no_copy_builds_on_parity_that_was_dropped():
    group = Group(9)
    group.write(1)
    group.keepers["m8"].drop_copies()
    assert group.reads_right(group.write(2), list(group.keepers)[4:])


def test_parity_is_right_after_the_group_has_changed():
    group = Group(10)
    group.write(1)
    group.keepers["m8"] = group.keepers.pop("m8")
    assert group.reads_right(group.write(2), list(group.keepers)[4:])
    del group.keepers["m0"]
    assert group.reads_right(group.write(3), list(group.keepers)[4:])


def test_a_holder_that_has_failed_is_not_awaited_for_the_next_rank():
    group = Group(9)
    kept, addresses = group.write(), dict.fromkeys(group.keepers, "")
    group.keepers["m1"].close()
    for _ in range(3):
        read_kept(group, addresses, kept)
    assert Counter(group.asked)["m1"] == 1


def groups_for(sizes):
    """For a job with so many workers on each machine: each set of holders, and how many of them a rank needs."""
    machines = dict(enumerate(f"m{number:02}" for number, size in enumerate(sizes) for _ in range(size)))
    lasting = frozenset(machines.values())
    copies = Copies(plan=CopyPlan(keepers=dict.fromkeys(lasting, ""), lasting=lasting), is_store_slow=True)
    orders = copies.begin(0.0, machines, True, False, False).values()
    return {
        (frozenset(list(one.keepers)[: HOLDERS if one.data_shards == 1 else None]), one.data_shards) for one in orders
    }


def odds(groups, share):
    """That the copy outlasts a wave which takes each machine with this chance."""
    machines = sorted(set().union(*(holders for holders, _ in groups)))
    if len(machines) < FEWEST_CODED:
        lefts = (set(left) for count in range(len(machines) + 1) for left in combinations(machines, count))
        sizes = [len(left) for left in lefts if all(holders & left for holders, _ in groups)]
        return sum((1 - share) ** size * share ** (len(machines) - size) for size in sizes)
    return math.prod(binom.sf(needed - 1, len(holders), 1 - share) for holders, needed in groups)


@pytest.mark.parametrize(("sizes", "pairs"), [([8, 1, 3], 2), ([9, 1, 1, 2, 1], 4), ([4, 4, 3], 3), ([5, 1, 4, 1], 2)])
def test_uneven_machines_make_few_pairs(sizes, pairs):
    assert len(groups_for(sizes)) == pairs


@pytest.mark.parametrize("is_even", [True, False])
def test_a_copy_on_any_number_of_machines_is_as_safe_in_a_wave_as_pairs_at_their_best(is_even):
    for count in range(2, 121):
        groups = groups_for([2 if is_even else 7 + number * 5 % 8 for number in range(count)])
        assert all((needed > 1) == (count >= FEWEST_CODED) for _, needed in groups)
        for share in 0.01, 0.1, 1 / 3, 0.5:
            of_three = (1 - share) ** 2 * (1 + 2 * share) if count % 2 else 1 - share**2
            assert odds(groups, share) >= (1 - share**2) ** (count // 2 - 1) * of_three - 1e-12, (count, share)
        assert count > 40 or odds(groups, 1 / 3) > 0.5, count


@pytest.mark.parametrize(
    ("lost_s", "is_in_lockstep", "gap_s"),
    [
        ((0.3, 0.3, 0.3), True, 25),
        ((0.7, 0.7, 0.7), True, 50),
        ((0.7, 0.7, 0.7), False, 25),
        ((9.0, 9.0, 0.3), True, 25),  # the first two must find fresh memory
        ((9.0, 9.0, 9.0), True, 100),
    ],
)
def test_a_tight_jobs_copies_are_spaced_by_the_time_that_it_has_lost_to_them(lost_s, is_in_lockstep, gap_s):
    schedule = Copies(plan=CopyPlan(between_failures_s=86400))
    for seconds in lost_s:
        schedule.standstills.end_round(5.0, goes_on=False)  # no copy is to blame
        schedule.begin(0.0, {1: "a"}, keeps=True, is_saved=False, with_mapped=False)
        schedule.standstills.end_round(seconds / 4, goes_on=is_in_lockstep)  # the capture
        schedule.standstills.end_round(seconds * 3 / 4, goes_on=False)  # while it is sent
    assert schedule.gap_s == pytest.approx(gap_s)


def test_parity_that_is_all_zeros_is_not_taken_for_a_lost_page():
    """Each page repeats one byte, as an array of labels does, so one page of parity in 256 is zeros."""
    group = Group(9, 6000 * PAGE_BYTES)
    group.keepers = {name: Keeper(Room(32 << 20)) for name in group.keepers}
    group.state[:] = np.repeat(np.random.default_rng(0).integers(1, 256, 6000, np.uint8), PAGE_BYTES)
    kept = group.write()
    for lost in group.keepers:
        assert group.reads_right(kept, [name for name in group.keepers if name != lost])
