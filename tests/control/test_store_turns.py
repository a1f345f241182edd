"""Who gets a turn at the checkpoint store. `tests/sim/test_turns.py` has whole fleets."""

import msgspec
import pytest

from ebbtide.control.core.store_turns import BEGIN_WITHIN_S, ROLL_CALL_S, StoreTurns
from ebbtide.protocol.control import StoredSave, StoreUse

MIB = 1 << 20


def tell(turns, now, job, mib=1024, unsaved_since=0.0, **use):
    turns.heard(now, job, StoreUse(use.pop("begun", 0), int(mib * MIB), **use), 4, unsaved_since)


def granted(turns, now, jobs):
    turns.tick(now)
    return [job for job in jobs if turns.turn(job) != 0]


def test_the_longest_unsaved_goes_first_and_the_next_as_soon_as_its_attempt_ends():
    turns = StoreTurns()
    for job, unsaved_since in ("a", 5.0), ("b", 1.0), ("c", 3.0):
        tell(turns, 10.0, job, unsaved_since=unsaved_since, wants_turn=True)
    assert granted(turns, 10.0, "abc") == ["b"]
    turns.forget("b")
    assert granted(turns, 10.1, "ac") == ["c"]


@pytest.mark.parametrize(("use", "kept_s"), [({}, BEGIN_WITHIN_S), ({"begun": 1, "storing_s": 0.0}, 103.0)])
def test_a_turn_passes_on_if_it_is_unused_or_the_store_could_have_taken_its_save(use, kept_s):
    turns = StoreTurns()
    for job in "ab":
        tell(turns, 0.0, job, wants_turn=True)
    assert granted(turns, 0.0, "ab") == ["a"]
    tell(turns, 0.0, "a", **use)
    assert not granted(turns, kept_s - 1, "b") and granted(turns, kept_s, "b")


def test_small_saves_pass_large_ones_and_do_not_keep_them_out():
    turns, small = StoreTurns(), [f"small {number}" for number in range(100)]
    tell(turns, 0.0, "storing", begun=1, storing_s=0.0)
    tell(turns, 0.0, "large", wants_turn=True)
    for job in small:
        tell(turns, 0.0, job, mib=1, unsaved_since=1.0, wants_turn=True)
    assert 10 < len(granted(turns, 0.0, small)) < 30 and not turns.turn("large")
    turns.forget("storing")
    assert granted(turns, 0.1, ["large"])


def test_a_new_leader_grants_nothing_until_it_knows_who_is_saving_or_has_waited_for_that():
    turns = StoreTurns()
    turns.inherit(0.0, {"a", "silent"})
    tell(turns, 0.1, "a", wants_turn=True)
    assert not granted(turns, 0.2, "a") and granted(turns, ROLL_CALL_S, "a")


def test_a_new_leader_learns_the_stores_rate_from_the_jobs_last_saves():
    turns = StoreTurns()
    for number, job in enumerate("abcd"):
        tell(turns, 100.0, job, begun=1, last=StoredSave(1, 1024 * MIB, 2.0), since_last_s=10.0 * number)
    turns.tick(100.0)
    assert turns.rate.bytes_per_s == 512 * MIB and turns.turn("a") is None


def test_a_job_that_was_told_to_ask_hears_that_it_need_not_though_it_reports_late():
    turns = StoreTurns()
    turns.inherit(0.0, {"late", "gone"})
    assert turns.turn("late") == 0
    turns.tick(ROLL_CALL_S)
    tell(turns, 6.0, "late", wants_turn=True)
    assert turns.tick(6.0) == ["late"] and turns.turn("late") is None


@pytest.mark.parametrize("use", [StoreUse(0, -1), StoreUse(0, 1 << 63), StoreUse(0, 1, storing_s=float("nan"))])
def test_a_report_with_an_impossible_figure_is_not_read(use):
    with pytest.raises(msgspec.ValidationError):
        msgspec.msgpack.decode(msgspec.msgpack.encode(use), type=StoreUse)
