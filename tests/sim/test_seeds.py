"""The quick, fixed set of seeds. `python -m tests.sim` runs any number."""

import os
import subprocess
import sys
from collections import Counter
from pathlib import Path

import pytest

import ebbtide
from ebbtide.control.core import keepers
from tests.sim import copies
from tests.sim.aims import AIMS, COPY_AIMS, CROSSING, CROSSING_PARTIES, STEPS, mark
from tests.sim.faults import COPY_KINDS, KINDS, RECLAIMED
from tests.sim.owners import STORIES
from tests.sim.ring import Ring
from tests.sim.storm import PASSED_ON, play

pytestmark = pytest.mark.long

MOST_TRIES = 30
FOUND_BUGS = (
    1870,
    2461,
    2840,
    2870,
    4010,
    9306,
    184470,
)  # as the code then stood; test_scenarios.py holds what they found


def marks_of(seed, **kind):
    outcome = play(seed, **kind)
    assert not outcome.failure, outcome
    return outcome.marks


@pytest.mark.parametrize("step", STEPS)
def test_every_party_crashes_at(step):
    for party in STEPS[step]:
        seeds = range(AIMS.index((step, party)), MOST_TRIES * len(AIMS), len(AIMS))
        assert any(marks_of(seed)[mark(step, party)] for seed in seeds), f"no seed reached {mark(step, party)}"


def test_every_kind_of_fault_strikes():
    unseen = {*KINDS, "a partition is one-way", "the cloud's reply is lost", "an aimed pause, partition or reset"}
    unseen |= {f"a control message is {fate}" for fate in ("lost", "late", "repeated")}
    unseen |= {*STORIES, "a checkpoint is adopted", *(f"a {state} job goes on" for state in ("cancelled", "failed"))}
    for seed in range(10_000, 11_000):
        if not (unseen := unseen - marks_of(seed).keys()):
            break
    assert not unseen


@pytest.mark.parametrize("first", range(0, 300, 150))
def test_every_party_crashes_while_a_collective_crosses_machines(first):
    marks = sum((marks_of(seed, chatty=True) for seed in range(first, first + 150)), Counter())
    assert [party for party in CROSSING_PARTIES if not marks[mark(CROSSING, party)]] == []


@pytest.mark.parametrize("first", range(4))
def test_jobs_share_cores_through_every_aim(first):
    seeds = range(first, len(AIMS), 4)
    marks = sum((marks_of(seed, sharing=True) for seed in seeds), Counter())
    assert marks["a job that shares cores is moved"] + marks["a job begins to share"] > len(seeds)
    assert marks["a job returns to whole cores"]


def test_jobs_that_make_fast_copies_survive_every_fault_of_those():
    unseen = {*COPY_KINDS, copies.MADE, copies.RESTORED, copies.LOST, copies.SAVED_LATE}
    for seed in range(MOST_TRIES * len(COPY_AIMS)):
        if not (unseen := unseen - marks_of(seed, copying=True).keys()) and seed >= 15:
            break
    assert not unseen


def test_jobs_with_coded_copies_survive_every_fault_of_those():
    unseen = {*COPY_KINDS, copies.REBUILT, copies.LOST}
    for seed in range(MOST_TRIES * len(COPY_AIMS)):
        if not (unseen := unseen - marks_of(seed, coded=True).keys()) and seed >= 10:
            break
    assert not unseen


def test_jobs_whose_copies_are_coded_on_other_jobs_machines_survive_the_same_faults(monkeypatch):
    monkeypatch.setattr(keepers, "WAVE_MACHINES", 0)
    monkeypatch.setattr(keepers, "WAVE_SHARE", 0)
    assert sum(marks_of(seed, coded=True)[copies.REBUILT] for seed in range(6))


@pytest.mark.parametrize("copying", [False, True])
def test_uploads_are_passed_on_amid_faults(copying):
    assert sum(marks_of(seed, copying=copying, slow_store=True)[PASSED_ON] for seed in range(10))


@pytest.mark.parametrize("copying", [False, True])
def test_waves_take_spot_machines_amid_faults(copying):
    assert sum(marks_of(seed, copying=copying, spot=True)[RECLAIMED] for seed in range(12)) >= 12


@pytest.mark.parametrize("seed", FOUND_BUGS)
def test_a_seed_that_once_found_a_bug(seed):
    marks_of(seed)


@pytest.mark.parametrize("seed", [4773730, 8756684])
def test_sharing_workers_fit_their_machines_after_a_declined_move(seed):
    marks_of(seed, sharing=True)


def test_a_seed_fixes_the_whole_run_whatever_the_hash_order_and_whatever_ran_before():
    seeds = range(20_000, 20_008)
    code = f"from tests.sim.storm import play; print([play(seed, True).fingerprint for seed in {seeds[::-1]}][::-1])"
    environment = {**os.environ, "PYTHONHASHSEED": "1"}
    there = subprocess.check_output([sys.executable, "-c", code], cwd=Path(__file__).parents[2], env=environment)
    assert there.decode().strip() == str([play(seed, story=True).fingerprint for seed in seeds])


@pytest.mark.parametrize("chatty", [False, True])
def test_the_judges_answer_is_that_of_real_ranks(chatty):
    job = Ring(5, 12, padding=10, chatty=chatty)
    run = ebbtide.run(Ring, 5, 12, padding=10, chatty=chatty)
    assert job.answer() == (run.result, [(one.iteration, one.block, one.value) for one in run.outputs], run.digest)
