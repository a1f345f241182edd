"""The live tests' wait excuses a lack of cores, and nothing else."""

import os
import subprocess
import sys
import time
from contextlib import ExitStack

import pytest

from tests.live import patience
from tests.live.patience import unless_hung


@pytest.fixture
def on_one_core():
    def start(code):
        command = ["taskset", "-c", str(min(os.sched_getaffinity(0))), sys.executable, "-S", "-c", code]
        process = stack.enter_context(subprocess.Popen(command))
        stack.callback(process.kill)
        return process

    with ExitStack() as stack:
        yield start


@pytest.mark.parametrize("hang", ["import signal; signal.pause()", "while True: pass"])
def test_a_process_that_sleeps_or_spins_for_ever_has_hung(on_one_core, hang):
    process = on_one_core(hang)
    with pytest.raises(AssertionError, match="a hang"):
        unless_hung(lambda: [process.pid], lambda: False, 0.5)


def test_time_in_which_a_thread_waits_for_a_core_is_excused(monkeypatch):
    monkeypatch.setattr(patience, "waits_for_a_core", lambda _: {"starved": time.monotonic(), "asleep": 0.0})
    done_at = time.monotonic() + 2
    assert unless_hung(list, lambda: time.monotonic() > done_at, 1)
