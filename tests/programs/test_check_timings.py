"""`check` tells what varies by itself from what a move has changed."""

from contextlib import nullcontext
from types import SimpleNamespace

import pytest

from ebbtide.job.spec import Program
from ebbtide.local import check
from ebbtide.local.file_options import FileOptions


@pytest.mark.parametrize(
    ("runs", "is_ok"),
    [  # the second is the disturbed one, and the last repeats
        (["Time = 1 s|Time = 2 s", "Time = 3 s|Time = 5 s", "Time = 1 s|Time = 3 s"], True),
        (["Total  9 s", "Total 12 s", "Total  9 s", "Total  9 s", "Total 10 s"], True),
        (["t 1 e 5|t 2 e 6", "t 1 e 7|t 3 e 6", "t 1 e 5|t 4 e 6"], False),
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
    assert check._compare_runs(Program(["solver"]), "", 2, {}, print, 1, FileOptions()).ok == is_ok
