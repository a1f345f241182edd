"""The large-state campaign can fail: its job shows a single wrong word, and its count of phases can be zero."""

import msgspec
import pytest

import ebbtide
from tests.campaign.jobs import Slabs
from tests.campaign.phases import faults_by_phase
from tests.job.rig import run_plainly

PARAMS = {"blocks": 8, "iterations": 12, "pages": 20, "edge_pages": 16, "swells": True, "seed": 1, "block_s": 0}


@pytest.mark.parametrize("page", [0, 13, 19])
def test_one_wrong_word_reaches_every_blocks_result(page):
    class Corrupted(Slabs):
        def step(self, block, state):
            if (block.index, block.iteration) == (3, 2):
                state["slab"][page, 100] ^= 1 << 20
            return super().step(block, state)

    right, wrong = ebbtide.run(Slabs, **PARAMS).result, run_plainly(Corrupted(**PARAMS)).result
    assert all(one != other for one, other in zip(right, wrong, strict=True))


@pytest.mark.parametrize(
    ("at", "job", "phases"),
    [
        (1.5, "a", ["preparing"]),
        (1.5, "another", []),
        (2.5, "a", []),
        (3.5, "a", ["sending between hosts"]),
        (5.5, "a", ["in a later wave", "uploading"]),
        (7.0, "a", []),
        (0.85, "a", ["draining for a save"]),
        (0.3, "a", ["restoring a rank"]),
        (0.7, "a", []),
    ],
)
def test_a_fault_counts_only_where_it_fell(tmp_path, at, job, phases):
    def opening(number, machine):
        return {"e": "open", "t": 0, "job": "a", "term": 1, "seat": number, "machine": machine}

    files = {
        "cloud-0": [{"e": "up", "machine": "m", "host": "one"}, {"e": "up", "machine": "n", "host": "two"}],
        "coordinator-0": [opening(0, "m"), {"e": "prepare", "t": 1}, {"e": "epoch", "t": 2}, {"e": "epoch", "t": 5}],
        "worker-1": [opening(1, "m"), {"e": "gave", "t": 3, "blocks": [7], "to": [2]}, {"e": "copied", "t": 5}],
        "worker-2": [opening(2, "n"), {"e": "took", "t": 4, "block": 7}, {"e": "computed", "t": 6}],
        "injector-0": [{"e": "fault", "what": "kill_worker", "at": at, "jobs": [job]}],
    }
    files["coordinator-0"] += [{"e": "hold", "t": 0.8, "purpose": "save"}, {"e": "resumed", "t": 0.9}]
    files["worker-1"] += [{"e": "restoring", "t": 0.1, "blocks": [7]}, {"e": "thawed", "t": 0.5, "block": 7}]
    for name, lines in files.items():
        (tmp_path / f"{name}.jsonl").write_bytes(msgspec.json.Encoder().encode_lines(lines))
    assert faults_by_phase(tmp_path) == dict.fromkeys(phases, 1)
    assert not faults_by_phase(tmp_path, programs=True)
