"""A longer sweep: each restorable kind of state is disturbed at random, and moves are hit by kills and stops."""

import argparse
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from tests.snapshot.conftest import build_states
from tests.snapshot.hosts import HOSTS
from tests.snapshot.test_faults import moves_under_fire
from tests.snapshot.test_python import disturbed
from tests.snapshot.test_shortcuts import moulded_moves_under_fire
from tests.snapshot.test_table import CASES


def sweep(name):
    host, failures = HOSTS[name], 0
    restored = [case for case, *outcomes in CASES if outcomes[bool(host.denied)] == "RESTORED"]
    trials = {case: (disturbed, [states, case], arguments.seed, arguments.acts) for case in restored}
    trials["kills"] = moves_under_fire, states, 10 * arguments.acts, arguments.seed
    trials["moulds"] = moulded_moves_under_fire, states, 10 * arguments.acts, arguments.seed
    for case in sorted(trials.keys() & (arguments.only or trials)):
        try:
            if (found := host.run(*trials[case])) != "right":
                assert case in ("kills", "moulds"), found
                print(name, dict(found), flush=True)
        except AssertionError as error:
            failures += 1
            print(name, case, "FAILED", error, flush=True)
    return failures


parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("only", nargs="*", help="cases of states.c, `kills` or `moulds`")
parser.add_argument("--seed", type=int, default=1)
parser.add_argument("--acts", type=int, default=30, help="for each case, rounded down to a multiple of 3")
arguments = parser.parse_args()
with tempfile.TemporaryDirectory() as folder, ThreadPoolExecutor(len(HOSTS)) as pool:
    Path(folder).chmod(0o755)
    states = build_states(Path(folder))
    print(failures := sum(pool.map(sweep, HOSTS)), "failures")
raise SystemExit(bool(failures))
