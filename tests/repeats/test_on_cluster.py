"""Hidden state and warming up, on real workers."""

import contextlib
import json
import os
from pathlib import Path

import h5py
import pytest

import ebbtide
from ebbtide.client.errors import RefusedError
from ebbtide.runtime.repeats import claims
from tests.conftest import eventually
from tests.repeats import jobs

JOBS = Path(jobs.__file__)


@pytest.fixture
def client(shared_cluster):
    with shared_cluster.client() as connected:
        yield connected


def submit(client, name, folder, workers=2, **params):
    return client.submit(f"{JOBS}:{name}", {"folder": str(folder), **params}, workers=workers).id


def log_of(client, job):
    return "\n".join(line.text for line in client.logs(job))


@pytest.mark.parametrize(
    ("name", "named"),
    [
        ("CounterInOneBlock", ["block 3", "in iteration", "self.count"]),
        ("Global", ["state['u']", "jobs.CALLS"]),
        ("Iterator", ["self.ticks"]),
        ("DefaultArgument", ["output[0]", "DefaultArgument.work"]),
        ("PreviousInCache", ["state['u']", "cache.before"]),
        ("LargeWithCounterInOneBlock", ["block 3", "self.count"]),
        ("ScratchHeldOverACall", ["state['u']", "self.scratch"]),
        ("ScratchThatIsTidiedAway", ["self.scratch"]),
        ("OnlyInAMessage", ["(exchange): the value sent"]),
        ("SharedCounterMadeInSetup", ["self.count"]),
        ("WrittenInSetup", ["self.dt"]),
        ("WrittenInSetupReadInResult", ["`result`, tried after", "result['mass'] is 4.0"]),
        ("HistoryReadAfterAnExchange", ["block 0", "in `result`:", "self.history"]),
        ("SeededInConstructor", ["the global generator of random"]),
        ("SeededInSetup", ["seeded", "np.random"]),
        ("SeededStreamDrawnInSetup", ["in setup", "self.random"]),
        ("StaticInALibrary", ["libc"]),
        ("StateInAnInstalledPackage", ["in iteration"]),
        ("EveryFiftiethCall", ["block 2", "self.count"]),
        ("ReadInOneLateIteration", ["iteration 90"]),
        ("WrittenOnceLate", ["self.rate"]),
        ("OneIteration", ["iteration 0"]),
        ("CounterBesideTimings", ["block 3", "self.count"]),
        ("CounterBesideALog", ["block 3", "self.count"]),
        ("MaskWrittenInSetup", ["cache.mask"]),
        ("StepLengthThatSettles", ["cache.dt"]),
        ("FirstResidualInTheStoppingTest", ["the vote to stop would differ", "if self.first were"]),
        ("EveryMillionthCall", ["if self.count were 999999"]),
        ("StopsOnItsOwnCount", ["the vote to stop would differ", "if jobs.CALLS were"]),
    ],
)
def test_hidden_state_fails_the_job_and_is_named(client, tmp_path, name, named):
    job = client.wait(submit(client, name, tmp_path), timeout_s=100)
    assert job.state == "failed" and job.error.startswith("hidden state: block"), job.error
    assert all(words in job.error for words in named), job.error


def suspend(client, job):
    client.suspend(job)
    return eventually(lambda: (state := client.job(job).state) in ("suspended", "failed") and state)


def disturb(client, job, loss, workers):
    eventually(lambda: client.job(job).iteration > 10)
    if loss == "move":
        client.scale(job, workers)
    else:
        assert suspend(client, job) == "suspended"
        client.resume(job)


@pytest.mark.parametrize(
    ("name", "loss", "block"), [("CountedByAllReadByOne", "restore", 10), ("ScratchThatOneBlockKeeps", "move", 19)]
)
def test_no_block_of_a_wide_job_stands_for_another_that_moves(client, tmp_path, name, loss, block):
    job = submit(client, name, tmp_path, workers=12, nap=0.05)
    disturb(client, job, loss, 24)
    ended = client.wait(job, timeout_s=100)
    assert ended.state == "failed" and f"block {block} depends on hidden state" in ended.error


def test_a_suspension_waits_for_residue_that_a_restore_would_not_show(client, tmp_path):
    job = submit(client, "MaskWrittenInSetup", tmp_path, nap=0.02)
    eventually(lambda: client.job(job).iteration > 5)
    with contextlib.suppress(RefusedError):  # it may have failed already
        suspend(client, job)
    assert client.job(job).state == "failed"


@pytest.mark.parametrize("loss", ["move", "restore"])
def test_a_costly_job_is_repeated_once_its_cache_is_at_stake(client, tmp_path, loss):
    job = submit(client, "LargeWithPreviousInCache", tmp_path, nap=0.01)
    disturb(client, job, loss, 4)
    ended = client.wait(job, timeout_s=100)
    assert ended.state == "failed" and "cache.before" in ended.error and not client.resizes(job)


@pytest.mark.parametrize(
    "name",
    [
        "Base",
        "Scratch",
        "CacheMirrorsState",
        "TableThatOnlyGrows",
        "ReseededEachStep",
        "WrittenByTheCacheHook",
        "NumbersThatOnlyPrint",
    ],
)
def test_a_harmless_job_gives_its_answer_with_no_remark(client, tmp_path, name):
    job = client.wait(submit(client, name, tmp_path), timeout_s=100)
    assert job.state == "completed", job.error
    assert client.answer(job.id).digest == ebbtide.run(getattr(jobs, name)(tmp_path)).digest
    assert "ebbtide:" not in log_of(client, job.id)


@pytest.mark.parametrize(
    "name", ["Timings", "UnseededCoins", "UnwrittenMemory", "ReadsAFileThatChanges", "SecondsSinceTheStart"]
)
def test_a_job_that_merely_varies_is_told_so_and_goes_on(client, tmp_path, name):
    job = client.wait(submit(client, name, tmp_path), timeout_s=100)
    assert job.state == "completed", job.error
    if name != "UnseededCoins":  # whose repeats may all come out alike
        eventually(lambda: "is not reproducible" in log_of(client, job.id))


def test_old_contents_of_a_send_buffer_are_no_fault(client, tmp_path):
    job = client.wait(submit(client, "BufferWithAStaleTail", tmp_path), timeout_s=100)
    assert job.state == "completed", job.error
    eventually(lambda: "old contents of scratch space" in log_of(client, job.id))


def test_a_repeat_changes_none_of_the_jobs_files(client, tmp_path):
    job = client.wait(submit(client, "WritesFiles", tmp_path), timeout_s=100)
    assert job.state == "completed", job.error
    lines = ["kept open", "appended", "by a program"]
    assert sorted(os.listdir(tmp_path)) == sorted([*lines, "replaced", "compiled.h5"])
    assert all((tmp_path / name).read_text().split() == list("012345") for name in lines)
    assert (tmp_path / "replaced").read_text() == "5\n"
    with h5py.File(tmp_path / "compiled.h5") as file:
        assert [file[name][()] for name in file] == list(range(6))


def test_few_workers_of_a_wide_job_repeat_but_an_odd_one_always_does(client, shared_cluster, tmp_path):
    job = client.wait(submit(client, "Wide", tmp_path, workers=12), timeout_s=100)
    assert job.state == "completed", job.error
    histories = (file.read_text() for file in (shared_cluster.directory.parent / "history").glob("worker-*.jsonl"))
    events = [json.loads(line) for text in histories if job.id in text for line in text.splitlines()]
    assert 1 <= sum(event["e"] == "repeated" and event["cpu_s"] > 0 for event in events) <= claims.GRANTS + 1
    job = client.wait(submit(client, "WideWithCounterInOneBlock", tmp_path, workers=12), timeout_s=100)
    assert job.state == "failed" and "block 17" in job.error


def grow(client, name, folder):
    job = submit(client, name, folder, workers=1, nap=0.01)
    eventually(lambda: client.job(job).iteration > 2)
    client.scale(job, 2)
    ended = client.wait(job, timeout_s=100)
    assert ended.state == "completed", ended.error
    return job, client.result(job)


def test_a_newcomer_makes_its_slow_first_call_before_it_joins(client, tmp_path):
    _, states = grow(client, "SlowFirstCall", tmp_path)
    moved = next(state for state in states if len(set(state["pids"])) > 1)
    assert moved["seconds"][0] > jobs.SlowFirstCall.first_call_s > moved["seconds"][-1]


def test_a_job_does_not_pause_while_a_newcomer_warms_up(client, tmp_path):
    job, states = grow(client, "SlowFirstCallInALibrary", tmp_path)
    assert states[0]["seconds"][0] > jobs.SlowFirstCallInALibrary.first_call_s
    assert client.resizes(job)[0].pause_s < jobs.SlowFirstCallInALibrary.first_call_s / 2


def test_warming_up_writes_and_prints_nothing(client, tmp_path):
    job, states = grow(client, "SlowFirstCallThatWrites", tmp_path)
    assert max(state["seconds"][-1] for state in states) < jobs.SlowFirstCall.first_call_s
    steps = sorted(f"{block} {iteration}" for block in range(4) for iteration in range(len(states[0]["pids"])))
    for name in ("opened late", "by a program"):
        assert sorted((tmp_path / name).read_text().splitlines()) == steps

    def printed():
        return sorted(line[8:] for line in log_of(client, job).splitlines() if line.startswith("printed "))

    eventually(lambda: printed() == steps)
