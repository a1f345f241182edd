"""The rules for a returning member, without servers."""

import itertools
from collections.abc import Callable, Iterator

import pytest

from ebbtide.store.servers.etcd.admission import CatchUpOthers, MemberReport, Position, Start, Wait, decide
from ebbtide.store.servers.garage import evidence
from ebbtide.store.servers.garage.evidence import TABLES, NodeState, TableSync, why_absence_is_unproven

NAMES = "abc"
Logs = tuple[int, ...]  # each member's length of log; 0 is an empty disk
State = tuple[Logs, frozenset[int], int, bool]  # logs, who runs, the length confirmed, whether a disk was spoilt


def successors(state: State, rule: Callable) -> Iterator[State]:
    logs, up, confirmed, spoilt = state

    def extended(members, length: int) -> Logs:
        return tuple(length if i in members else log for i, log in enumerate(logs))

    for me in range(3):
        if me in up:
            yield logs, up - {me}, confirmed, spoilt
            continue
        if not spoilt:
            yield from ((extended({me}, shorter), up, confirmed, True) for shorter in range(logs[me]))
        reports = {
            NAMES[i]: MemberReport(Position(2, log) if log else None, i in up, False, True)
            for i, log in enumerate(logs)
        }
        verdict = rule(NAMES[me], reports)
        if isinstance(verdict, Start):
            yield logs, up | {me}, confirmed, spoilt
        elif isinstance(verdict, CatchUpOthers):
            yield extended(up, max(logs[i] for i in up)), up | {me}, confirmed, spoilt
    for pair in itertools.combinations(up, 2):
        if (length := max(logs[i] for i in pair) + 1) <= 5:
            yield extended(pair, length), up, length, spoilt


def explore(rule: Callable) -> set[State]:
    """Every order of writes, crashes and starts, with one disk emptied or rolled back at any moment."""
    frontier = seen = {((1, 1, 1), frozenset(range(3)), 1, False)}
    while frontier := {after for state in frontier for after in successors(state, rule)} - seen:
        seen = seen | frontier
    return seen


def loses_a_write(state: State) -> bool:
    logs, up, confirmed, _ = state
    return any(max(logs[a], logs[b]) < confirmed for a, b in itertools.combinations(up, 2))


def test_no_two_running_members_ever_lack_a_confirmed_write():
    assert not any(map(loses_a_write, explore(decide)))


def test_somebody_can_always_start():
    for state in explore(decide):
        assert len(state[1]) == 3 or any(after[1] > state[1] for after in successors(state, decide))


@pytest.mark.parametrize(
    "weakened",
    [
        lambda me, reports: Start(""),
        lambda me, reports: Start("") if reports[me].position else decide(me, reports),
        lambda me, reports: Start("") if sum(r.running for r in reports.values()) == 2 else decide(me, reports),
        lambda me, reports: Start("") if sum(r.running for r in reports.values()) == 1 else decide(me, reports),
    ],
    ids=["no rule", "only empty disks wait", "no catching up of the others", "anyone may be second"],
)
def test_each_part_of_the_rule_is_needed(weakened):
    assert any(map(loses_a_write, explore(weakened)))


def test_a_new_cluster_is_told_from_emptied_disks():
    new, emptied = MemberReport(None, False, False, False), MemberReport(None, False, False, True)
    assert isinstance(decide("c", dict.fromkeys(NAMES, new)), Start)
    assert isinstance(
        decide("c", dict.fromkeys(NAMES, new) | {"c": MemberReport(Position(1, 3), False, False, False)}), Start
    )
    for witness in (emptied, MemberReport(Position(2, 9), False, False, False)):
        verdict = decide("c", dict.fromkeys(NAMES, new) | {"c": witness})
        assert isinstance(verdict, Wait) and "--accept-loss" in verdict.reason


def test_nobody_joins_a_leader_that_remembers_its_earlier_acknowledgements():
    waiting = MemberReport(Position(2, 5), False, False, True)
    assert isinstance(
        decide("c", {"a": MemberReport(Position(2, 9), True, True, True), "b": waiting, "c": waiting}), Wait
    )


CURRENT = NodeState(evidence.NodeReport("life", True), True)
AWAY = NodeState(None, False)


@pytest.mark.parametrize(
    ("before", "after", "believed"),
    [
        (CURRENT, CURRENT, True),
        (AWAY, AWAY, True),
        (NodeState(evidence.NodeReport("life", False), True), CURRENT, False),
        (CURRENT, NodeState(evidence.NodeReport("next life", True), True), False),
        (NodeState(None, True), NodeState(None, True), False),
        (AWAY, NodeState(evidence.NodeReport("life", False), False), False),
    ],
)
def test_an_absence_is_believed_only_if_each_node_was_current_or_away(before, after, believed):
    assert (why_absence_is_unproven({"a": CURRENT, "b": before}, {"a": CURRENT, "b": after}) is None) == believed


def test_a_push_counts_only_syncs_that_it_saw_begin_and_that_reached_everyone():
    begun = [f"{table}: Adding full sync for ack layout version 1" for table in TABLES]
    completed = [f"{table}: Completed full sync for ack layout version 1" for table in TABLES]
    error = ["(object) Sync error with 1a2b: Not connected"]
    for lines, over, failed in [
        (completed + begun, False, False),
        (error + begun + completed, True, False),
        (begun + error + completed, True, True),
    ]:
        push = TableSync()
        for line in lines:
            push.observe(line)
        assert (push.over, push.failed) == (over, failed)
