"""Times start-up, checkpoints and moves under the local launcher, from the history. Every answer is checked."""

import json
import os
import statistics
import tempfile
import time
from collections import defaultdict
from pathlib import Path

from ebbtide.base.history import DIRECTORY_VARIABLE
from ebbtide.local.messages import Disturbance
from tests.launcher.rig import SEAMS, build, program_spec, python_spec, run, steps_of, touching

HERE = Path(__file__).parent
MOVES = 6


def recorded(spec, folder, stop=None):
    """Returns the job's outcome, its seconds in all, and its history."""
    with tempfile.TemporaryDirectory() as history:
        os.environ[DIRECTORY_VARIABLE], began = history, time.monotonic()
        disturbing = (Disturbance(0.4, rollbacks=False), touching(stop, MOVES, 0)) if stop else ()
        outcome, _ = run(spec, folder, *disturbing)
        seconds = time.monotonic() - began
        lines = [line for path in Path(history).iterdir() for line in path.read_bytes().split(b"\n")[:-1]]
    return outcome, seconds, sorted(map(json.loads, lines), key=lambda event: event["t"])


def spread(seconds):
    least, median, most = (1000 * pick(seconds) for pick in (min, statistics.median, max))
    return f"{median:.0f} ({least:.0f}-{most:.0f}) ms of {len(seconds)}"


def start_up(name, spec, folder):
    runs = [recorded(spec, folder) for _ in range(3)]
    assert all(outcome == runs[0][0] for outcome, _, _ in runs)
    firsts = [{event["e"]: event["t"] for event in reversed(events)} for _, _, events in runs]
    started = [first["iteration"] - first["open"] for first in firsts]
    print(f"{name}: first task to first iteration {spread(started)}; in all {spread([one[1] for one in runs])}")


def pauses(name, events):
    found, hold = defaultdict(list), None
    for event in events:
        if event["e"] == "hold":
            hold = event
        elif event["e"] == "thawed" and hold:
            found[hold["purpose"], hold["t"]].append(event["t"] - hold["t"])
    for purpose in ("save", "move"):
        longest = [max(seconds) for (kind, _), seconds in found.items() if kind == purpose]
        print(f"{name}: {purpose}, until the last rank runs again: {spread(longest)}", flush=True)


def main(top):
    (seams := top / "seams").mkdir()
    build(SEAMS, seams / "seams")
    os.environ["SEAMS_STOP"] = str(stop := top / "stop")
    for ranks in (4, 32):
        start_up(f"program, {ranks} ranks", program_spec(["./seams", "plain", "0"], ranks, 4), seams)
        start_up(f"Python, {ranks} blocks", python_spec("jobs.py:Until", ranks, 4, blocks=ranks, iterations=1), HERE)
    for habit, ranks in ("plain", 4), ("large", 4), ("plain", 24):
        outcome, _, events = recorded(program_spec(["./seams", habit], ranks), seams, stop)
        stop.unlink()
        assert outcome == recorded(program_spec(["./seams", habit, steps_of(outcome)], ranks), seams)[0]
        pauses(f"program, {habit}, {ranks} ranks", events)
    for megabytes in (0.1, 64):
        outcome, _, events = recorded(python_spec("jobs.py:Until", 3, stop=str(stop), megabytes=megabytes), HERE, stop)
        stop.unlink()
        undisturbed = python_spec("jobs.py:Until", 3, iterations=outcome.result[0], megabytes=megabytes)
        assert outcome == recorded(undisturbed, HERE)[0]
        pauses(f"Python, 3 blocks of {megabytes} MiB", events)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as folder:
        main(Path(folder))
