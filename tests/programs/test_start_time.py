"""psutil knows a process by its id and its start time."""

import sys

from tests.launcher.rig import OFTEN, program_spec, run, touching

SAME_START = """import os, sys, time
started = lambda: open("/proc/self/stat").read().rpartition(")")[2].split()[19]
before = started()
while not os.path.exists(sys.argv[1]):
    time.sleep(0.05)
    print(started() == before, flush=True)
"""


def test_a_process_keeps_its_start_time_through_a_move(tmp_path):
    (case := tmp_path / "case").mkdir()
    spec = program_spec([sys.executable, "-c", SAME_START, str(stop := tmp_path / "stop")], 2)
    outcome, _ = run(spec, case, OFTEN, touching(stop))
    assert b"False" not in b"".join(outcome.printed.values())
