"""The parts of repeating, each on its own and in this process."""

import gc
import os
import socket
import subprocess
import sys
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from multiprocessing import get_context
from types import SimpleNamespace

import numpy as np
import pytest

import ebbtide
from ebbtide.job.engine import Held, Stage
from ebbtide.runtime.repeats import schedule as planning
from ebbtide.runtime.repeats.judge import differences, judge
from ebbtide.runtime.repeats.outcome import Outcome
from ebbtide.runtime.repeats.recording import Recorder, Spool, furnish, play
from ebbtide.runtime.repeats.schedule import Schedule
from ebbtide.runtime.repeats.survey import Residue, Survey, describe
from ebbtide.runtime.repeats.warmup import FirstCalls
from tests.job.calls import EveryCall
from tests.job.rig import job_of
from tests.repeats import jobs

COUNTER, SCRATCH = frozenset({("self", "count")}), frozenset({("cache", "work")})
ON_SELF, IN_CACHE = Residue(COUNTER, plain=COUNTER, shared=COUNTER), Residue(SCRATCH)


def record(job, folder, limit_bytes):
    """A sample of each block's first step."""
    spool, samples = Spool(folder, limit_bytes), []

    def step(block, state):
        recorder = Recorder(Stage.STEP, spool)
        recorder.run(lambda _, taped, state: job.step(taped, state), block, state)
        samples.append(recorder.sample(Held(state, None, None, []), 0.0, 0.0, compared=True))
        return True

    ebbtide.run(job_of(job.blocks, step, job.setup))
    return samples


def test_every_call_plays_back_with_no_other_block(tmp_path):
    job = EveryCall(5, 1, sizes=(3, 5000))
    for sample in record(job, tmp_path, 1 << 30):
        for recording in (sample.recording, sample.portable()):
            repeat = play(job, recording, partial(furnish, job, recording))
            assert repeat.stopped is None and repeat.leaves.keys() == sample.outcome.leaves.keys()
            assert not differences(sample.outcome, repeat)


def test_a_recording_stops_at_its_limit_and_leaves_no_file(tmp_path):
    job = EveryCall(5, 1, sizes=(5000,))  # which checks every answer that it gets, also once the spool is full
    samples = record(job, tmp_path, 500_000)
    assert 0 < sum(file.stat().st_size for file in tmp_path.iterdir()) <= 500_000
    assert all(sample.outcome.stopped for sample in samples)
    assert not differences(
        samples[0].outcome, play(job, samples[0].recording, partial(furnish, job, samples[0].recording))
    )
    del samples
    gc.collect()
    assert not list(tmp_path.iterdir())


def test_a_recording_gives_way_when_the_disk_fails(tmp_path):
    assert all(sample.outcome.stopped for sample in record(EveryCall(5, 1, sizes=(5000,)), tmp_path / "gone", 1 << 30))


def test_a_survey_names_only_what_has_changed(tmp_path):
    """In a fresh process, since a survey reads every loaded module, and other tests' jobs have `result` hooks too."""
    with ProcessPoolExecutor(1, get_context("spawn")) as fresh:
        fresh.submit(survey_names_only_what_has_changed, tmp_path).result()


def survey_names_only_what_has_changed(tmp_path):
    job, cache = jobs.Timings(tmp_path), SimpleNamespace(table=np.ones(9), work=np.zeros(9), loop=[])
    cache.loop.append(cache)
    survey, held = Survey(job), {0: Held(None, None, cache, [])}
    survey.add_cache(0, cache)
    survey.look(held)
    before = set(survey.places)
    job.timers.total_s, cache.work[3] = 1.0, 1.0
    survey.look(held)
    assert describe(survey.places - before) == "cache.work, self.timers.total_s"
    assert ("cache", "work") not in survey.residue().plain | survey.residue().shared
    assert survey.result_may_read([("self", "timers", "total_s")], closely=True)
    assert not survey.result_may_read([("cache", "work")], closely=True)


def outcome(value, **facts):
    made = Outcome(**facts)
    made.add("state", value)
    return made


def verdict(owner, cold, warm=None, residue=ON_SELF, **facts):
    runs = [[outcome(value, **facts) for value in values] for values in (cold, warm or cold)]
    return judge(outcome(owner), *runs, residue)


def test_repeats_that_agree_against_the_owner_show_hidden_state():
    assert verdict({"n": 5}, [{"n": 1}] * 2).hidden == "state['n'] is 5 on its worker, but 1 in a fresh process"
    assert "state['n']" in verdict({"t": 0.1, "n": 5}, [{"t": 0.2, "n": 1}, {"t": 0.3, "n": 1}]).hidden


@pytest.mark.parametrize(
    "finding",
    [
        verdict(0.1, [0.2, 0.3]),
        verdict(0.1, [0.0, 0.0], warm=[0.2, 0.3]),  # a timing from the iteration before
        verdict([0.1, 0.2], [[], []], warm=[[0.3], [0.4]]),  # a list of timings
        verdict(True, [False, False], drew_entropy=True),
        verdict(5, [1, 1], read_outside=True),
        verdict(5, [1, 1], residue=Residue()),
        verdict(1.0, [1.0 + 2**-50] * 2),  # kernels chosen by timing them
    ],
)
def test_a_difference_with_another_explanation_is_only_a_doubt(finding):
    assert finding.doubt and not finding.hidden


def test_no_explanation_excuses_a_difference_that_running_the_job_is_seen_to_cause():
    assert verdict(5, [1, 1], warm=[2, 2], residue=Residue(), read_outside=True).hidden


def costly(blocks, residue):
    """The schedule of a worker whose iterations take a second, after the first of them."""
    schedule = Schedule(load_s=0.0)
    schedule.take_blocks(blocks)
    schedule.ended(Stage.STEP, 1.0)
    schedule.found(residue)
    return schedule


def ordered(schedule, elapsed_s=1.0):
    return list(schedule.order(Stage.STEP, elapsed_s, 0.0, 0).blocks)


@pytest.mark.parametrize(("blocks", "residue"), [([3], ON_SELF), ([3, 4], IN_CACHE)])
def test_residue_that_cannot_have_mattered_is_repeated_only_once_it_can(blocks, residue):
    schedule = costly(blocks, residue)
    assert not schedule.owes and not ordered(schedule)
    schedule.exposed = True
    assert schedule.owes and ordered(schedule) == [3]


@pytest.mark.parametrize(("changed", "then"), [(COUNTER, []), ((), [4, 5])])
def test_one_block_stands_for_the_others_only_if_it_explains_the_residue(changed, then):
    schedule = costly([3, 4, 5], ON_SELF)
    assert ordered(schedule) == [3]
    schedule.owing.clear()
    schedule.repeated(changed)
    assert ordered(schedule) == then


def test_a_move_has_every_block_repeated_once_and_again_only_if_its_residue_grows():
    schedule = costly([3, 4, 5], Residue(SCRATCH, by_block={3: SCRATCH, 4: SCRATCH}))
    for residue, owing in [
        (schedule.residue, [3, 4]),
        (schedule.residue, []),
        (Residue(SCRATCH, by_block=dict.fromkeys([3, 4, 5], SCRATCH)), [5]),
    ]:
        schedule.found(residue)
        schedule.expect_move()
        assert ordered(schedule) == owing
        schedule.owing.clear()


@pytest.mark.parametrize(("restored", "counts"), [(False, [4] * 8), (True, [32])])
def test_a_large_job_records_for_a_move_over_several_iterations(restored, counts):
    schedule, recorded = costly(range(32), ON_SELF), []
    schedule.large, schedule.restored = True, restored
    schedule.expect_move()
    while blocks := ordered(schedule):
        recorded.append(len(blocks))
        schedule.owing.difference_update(blocks)
    assert recorded == counts and not schedule.owes


@pytest.mark.parametrize(("installer", "own"), [("pip", True), ("conda", False)])
def test_a_package_installed_from_a_folder_is_the_users_own(tmp_path, installer, own):
    site = tmp_path / "site-packages"
    (site / "solver-1.dist-info").mkdir(parents=True)
    for name, text in {"direct_url.json": "{}", "INSTALLER": installer, "RECORD": "solver/core.py,,\n"}.items():
        (site / "solver-1.dist-info" / name).write_text(text)
    code = (
        f"from ebbtide.job.callers import is_users_file as f; print(f('{site}/solver/core.py'), f('{site}/other.py'))"
    )
    said = subprocess.check_output([sys.executable, "-c", code], env=os.environ | {"PYTHONPATH": str(site)}, text=True)
    assert said == f"{own} False\n"


def test_optional_repeats_wait_for_their_share_of_the_time():
    schedule = costly([3], IN_CACHE)
    due_s = (planning.PROCESS_S + 1.0) / schedule.repeating.share
    assert not ordered(schedule, 0.9 * due_s) and ordered(schedule, 1.1 * due_s) == [3]


@pytest.mark.parametrize(
    ("setup_s", "steps_s", "slow"),
    [(0.1, [23, 1], True), (22, [1, 1], True), (0.1, [1, 1, 23, 1], True), (0.1, [1.1, 1, 4, 1], False)],
)
def test_newcomers_are_warmed_up_only_if_first_calls_were_slow(setup_s, steps_s, slow):
    first_calls = FirstCalls()
    first_calls.observe(Stage.SETUP, setup_s, kept_something=True)
    for step_s in steps_s:
        first_calls.observe(Stage.STEP, step_s, kept_something=True)
    assert first_calls.known and (first_calls.slow_s > 15 if slow else not first_calls.slow_s)


CONFINED = """
import os, shutil, socket, sys
from pathlib import Path
from ebbtide.runtime.repeats import diversion, sandbox
from ebbtide.store.blobs import DirectorySpec

private, outside, port = Path(sys.argv[1]), Path(sys.argv[2]), int(sys.argv[3])
with diversion.Diversion(private, private / "diverted"):
    (outside / "folder/file").write_text("changed")
    assert (outside / "folder/file").read_text() == "changed"
    os.makedirs(outside / "new/deeper")
    os.rename(outside / "folder/file", outside / "renamed")
    shutil.rmtree(outside / "folder")
    try:
        socket.socket().connect(("127.0.0.1", port))
    except PermissionError:
        print("refused")
assert sandbox.confine(private, DirectorySpec(str(private)))
assert os.system(f"rm -r {outside}/folder 2>/dev/null") and not os.system(f"touch {private}/allowed")
"""


def test_neither_python_nor_another_program_can_change_files_outside(tmp_path):
    private, outside = tmp_path / "private", tmp_path / "outside"
    for folder in (private, outside / "folder"):
        folder.mkdir(parents=True)
    (outside / "folder/file").write_text("kept")
    with socket.create_server(("127.0.0.1", 0)) as server:
        command = [sys.executable, "-c", CONFINED, private, outside, str(server.getsockname()[1])]
        done = subprocess.run(command, capture_output=True, text=True)
    assert (done.returncode, done.stdout) == (0, "refused\n"), done.stderr
    assert os.listdir(outside) == ["folder"] and (outside / "folder/file").read_text() == "kept"
