"""`check` tells what varies by itself from what a move has changed."""

import os
import sys
from contextlib import nullcontext
from types import SimpleNamespace

import pytest

from ebbtide.local import check
from ebbtide.local.file_options import FileOptions
from ebbtide.local.messages import Request
from ebbtide.local.run import run_locally
from tests.launcher.rig import program_spec


@pytest.mark.parametrize(
    ("runs", "is_ok"),
    [  # the second is the disturbed one, and the last repeats
        (["Time = 1 s|Time = 2 s", "Time = 3 s|Time = 5 s", "Time = 1 s|Time = 3 s"], True),
        (["Total  9 s", "Total 12 s", "Total  9 s", "Total  9 s", "Total 10 s"], True),
        (["t 1 e 5|t 2 e 6", "t 1 e 7|t 3 e 6", "t 1 e 5|t 4 e 6"], False),
        (["Wall 0:00:09", "Wall 0:01:02", *["Wall 0:00:09"] * 3, "Wall 0:00:17"], True),
        (["t 1 e 5", "t 2 e 7", *["t 1 e 5"] * 3, "t 9 e 5"], False),
        (["1|5", "2|6", "3|5"], False),
        (["Time 1|Sum 5", "Time 2|Sum 6", "Time 3|Sum 5"], False),
        (["Time 1|Time 2", "Time 1", "Time 3|Time 2"], False),
    ],
)
def test_a_time_that_happens_to_agree_is_left_out_and_an_answer_is_not(monkeypatch, runs, is_ok):
    def facts(*_):
        lines = (runs.pop(0) if runs[1:] else runs[0]).split("|")
        return {f"line {number}": line for number, line in enumerate(lines)} | {"the exit status": "0"}

    acts = SimpleNamespace(error=None, moves=1, checkpoints=1, rollbacks=1, refusals=[])
    monkeypatch.setattr(check, "run_locally", lambda *_: nullcontext(SimpleNamespace(summary=acts)))
    monkeypatch.setattr(check, "_facts", facts)
    assert check._compare_runs(Request(program_spec(["solver"], 2), ""), print, FileOptions()).ok == is_ok


def test_a_run_with_pauses_delays_the_ranks_and_does_nothing_else(tmp_path):
    waits_for_a_pause = "from signal import *; pthread_sigmask(SIG_BLOCK, [SIGCONT]); sigwait([SIGCONT])"
    spec = program_spec([sys.executable, "-c", waits_for_a_pause], 2)
    request = Request(spec, str(tmp_path), pause_every_s=1)
    with open(os.devnull, "wb") as nowhere, run_locally(request, lambda _: None, nowhere.fileno()) as ended:
        acts = ended.summary
    assert (acts.error, acts.moves, acts.rollbacks) == (None, 0, 0) and acts.saved.final
