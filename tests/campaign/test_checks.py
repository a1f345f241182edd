"""The campaign's checks of saved work, adoption and leaks can fail: each is shown a fault, and must name it."""

import os
import random
import subprocess
from dataclasses import replace
from types import SimpleNamespace

import msgspec
import numpy as np
import pytest

import ebbtide
from ebbtide.client.selections import ArrayInfo
from ebbtide.cluster.processes import MARK_VARIABLE
from tests.campaign import leaks
from tests.campaign.compare import differences, differences_so_far, published_from
from tests.campaign.injector import Injector
from tests.campaign.jobs import Ported
from tests.campaign.programs import ProgramOutcome, wrong_so_far
from tests.campaign.run import unadopted
from tests.conftest import eventually
from tests.job.rig import run_plainly


@pytest.fixture
def params(tmp_path):
    np.save(tmp_path / "field.npy", np.random.default_rng(0).integers(1 << 63, size=(24, 96), dtype=np.uint64))
    return {"field": str(tmp_path / "field.npy"), "iterations": 12, "variant": "tidy", "seed": 1, "block_s": 0}


class Replies:
    """Stands in for a client, and answers from a run in one process."""

    def __init__(self, outcome):
        self._outcome = outcome

    def answer(self, job):
        return self._outcome

    def result(self, job):
        return self._outcome.result

    def outputs(self, job, asked=range(-1, 99)):
        return [(one.iteration, one.block, one.value) for one in self._outcome.outputs if one.iteration in asked]

    def arrays(self, job, asked=range(-1, 99)):
        series = self._outcome.arrays.items()
        return {name: ArrayInfo((), "", [at for at in each if at in asked]) for name, each in series}

    def array(self, job, name, at, region=...):
        return self._outcome.arrays[name][at][region]

    def save(self, job, path, array, iterations):
        np.save(path, [self.array(job, array, at) for at in iterations])


@pytest.mark.parametrize("call", ["Irecv", "Alltoall"])
def test_one_wrong_word_in_a_message_reaches_every_blocks_result(params, call):
    class Corrupted(Ported):
        def step(self, block, state):
            def alltoall(sendbuf, recvbuf):
                block.Alltoall(sendbuf, recvbuf)
                if (block.rank, block.iteration) == (3, 2):
                    self.buffers[3, "heard" if call == "Irecv" else "turned"][5] ^= np.uint64(1 << 40)

            names = ("rank", "size", "iteration", "Irecv", "Isend", "Split", "allreduce", "write", "emit")
            stand_in = SimpleNamespace(Alltoall=alltoall, **{name: getattr(block, name) for name in names})
            return super().step(stand_in, state)

    right, wrong = (run_plainly(kind(**params | {"variant": "scratch"})).result for kind in (Ported, Corrupted))
    assert all((one != other).any() for one, other in zip(right, wrong, strict=True))


def test_wrong_missing_and_doubled_output_is_named(params):
    right = ebbtide.run(Ported, **params)
    snapshots = right.arrays["snapshot"]

    def complaints(given):
        so_far = (differences_so_far(Replies(given), "job", right, 12, random.Random(seed)) for seed in range(20))
        return bool(differences(Replies(given), "job", right)), any(so_far)

    assert complaints(right) == (False, False)
    for given in (
        replace(right, outputs=right.outputs[:-2] + right.outputs[-1:]),
        replace(right, outputs=right.outputs + right.outputs[-1:]),
        replace(right, outputs=[one for one in right.outputs if one.iteration < 11]),
        replace(right, arrays=right.arrays | {"snapshot": snapshots | {10: snapshots[0]}}),
        published_from(right, 5),
    ):
        assert complaints(given) == (True, True)


@pytest.mark.parametrize(("restored", "is_wrong"), [(10, True), (20, False), (30, False)])
def test_a_job_that_redoes_the_work_of_an_outage_is_named(tmp_path, restored, is_wrong):
    files = {
        "injector": [
            {"e": "fault", "t": 5, "what": "kill_controllers"},
            {"e": "healed", "t": 40, "victim": "controllers"},
        ],
        "coordinator": [{"e": "offer", "t": at, "job": "a", "term": 1, "iteration": at} for at in (10, 20, 30)],
        "controller": [{"e": "term", "t": 50, "job": "a", "term": 2, "restore": {"iteration": restored}}],
    }
    for role, lines in files.items():
        (tmp_path / f"{role}-0.jsonl").write_bytes(msgspec.json.Encoder().encode_lines(lines))
    injector = Injector(SimpleNamespace(history=tmp_path, config=SimpleNamespace(speed=1)), None)
    assert bool(unadopted(injector)) == is_wrong


@pytest.mark.parametrize(("machines", "is_refused"), [(["a", "b"], False), (["a"], True)])
def test_a_drought_has_been_tried_only_once_a_launch_falls_short(tmp_path, machines, is_refused):
    lines = [{"e": "open", "t": 1}, {"e": "launch", "t": 5, "count": 2, "machines": machines}]
    (tmp_path / "cloud-0.jsonl").write_bytes(msgspec.json.Encoder().encode_lines(lines))
    injector = Injector(SimpleNamespace(history=tmp_path, config=SimpleNamespace(speed=1)), None)
    assert injector.was_refused() == is_refused


def test_a_process_that_outlives_its_job_is_named(tmp_path, monkeypatch):
    monkeypatch.setattr(leaks, "GRACE_S", 0.0)
    monkeypatch.setattr(leaks, "LOOK_S", 0.01)
    name, folder = f"leaky-{os.getpid()}", tmp_path / "job"
    folder.mkdir()
    with subprocess.Popen(["sleep", "600"], cwd=folder, env=os.environ | {MARK_VARIABLE: name}) as stray:
        watch = leaks.LeakWatch(SimpleNamespace(name=name, services=list))
        try:
            folder.rmdir()
            eventually(lambda: watch.problems, 30)
            assert ["its folder" in text or "its machine" in text for text in watch.finish()] == [True, True]
        finally:
            watch.close()
            stray.kill()


@pytest.mark.parametrize(
    ("lines", "rows", "wrong"),
    [
        ([b"0 0", b"1 1"], b"ab", []),
        ([b"0 0", b"0 0"], b"ab", ["output"]),
        ([b"0 2"], b"ab", ["output"]),
        ([], b"aab", ["rows-0.txt"]),
        ([], b"", ["rows-0.txt"]),
    ],
)
def test_what_an_unfinished_program_has_saved_is_judged(lines, rows, wrong):
    whole = ProgramOutcome([b"0 0", b"0 2", b"1 1"], {"rows-0.txt": b"abc"})
    earlier = ProgramOutcome([], {"rows-0.txt": b"a"})
    assert wrong_so_far(ProgramOutcome(lines, {"rows-0.txt": rows}), earlier, whole) == wrong
