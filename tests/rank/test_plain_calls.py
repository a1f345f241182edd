"""The calls that C makes must be indistinguishable from those that Python does."""

import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest

import ebbtide
from ebbtide.fabric import library
from ebbtide.rank.trees import RADIX, pack_names, pack_numbers, relays
from tests.fabric.harness import run_ranks
from tests.job.rig import job_of, run_plainly

MIXED_CALLS = sys.executable, Path(__file__).with_name("mixed_calls.py")


def test_mixed_calls_are_right_under_sanitizers_while_ranks_are_drained_and_moved(tmp_path):
    options = "-fsanitize=address,undefined", "-fno-sanitize-recover=all", "-g"
    library.compile_into(tmp_path, ["gcc", "-O1", "-Werror", *options])
    runtime = subprocess.check_output(["gcc", "-print-file-name=libasan.so"], text=True).strip()
    environment = {
        "LD_PRELOAD": f"{runtime}:{tmp_path / library.FABRIC}",
        "EBBTIDE_LIBBLOCK": str(tmp_path / library.BLOCK),
        "ASAN_OPTIONS": "detect_leaks=0",
        "PYTHONMALLOC": "malloc",  # so that a wrong count of references is found too
    }
    assert run_ranks([*MIXED_CALLS, 8], 11, 3, environment, shuffle_s=0.02) == ["done\n"] * 11


@pytest.mark.parametrize(
    "call",
    [
        lambda group: group.allreduce(1.0),
        lambda group: group.Isend(np.zeros(1), 1 - group.index),
        lambda group: group.Irecv(np.zeros(1), 1 - group.index),
    ],
)
def test_a_plain_call_on_a_group_of_an_earlier_hook_is_refused(call):
    def step(block, state):
        if block.iteration:
            call(block.cache)
        block.cache = block.Split()

    with pytest.raises(ebbtide.JobError, match="a group lasts only until"):
        run_plainly(job_of(2, step), 2)


@pytest.mark.parametrize(("blocks", "machines", "workers"), [(72, 1, 8), (72, 3, 8), (960, 15, 120), (120, 120, 120)])
def test_an_answer_reaches_each_block_once_and_enters_each_machine_and_worker_once(blocks, machines, workers):
    worker_of = [block * 7 // 3 % workers for block in range(blocks)]
    machine_of = [worker % machines for worker in worker_of]
    places, hops, due = (pack_names(machine_of), pack_names(worker_of)), [], [(0, pack_numbers(range(1, blocks)))]
    for block, ranks in due:
        branches = relays(range(blocks), block, places, ranks)
        assert sum(worker_of[relay] != worker_of[block] for relay in branches) <= 2 * RADIX
        hops += [(block, relay) for relay in branches]
        due += branches.items()
    assert sorted(block for block, _ in due) == list(range(blocks))
    for place_of in machine_of, worker_of:
        assert sum(place_of[sender] != place_of[relay] for sender, relay in hops) == len(set(place_of)) - 1
