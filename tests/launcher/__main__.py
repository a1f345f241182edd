"""A longer sweep: each habit of `seams` under the local launcher, and then kills in holds, moves and restores."""

import argparse
import itertools
import os
import tempfile
from pathlib import Path

from ebbtide.local.messages import Disturbance
from tests.conftest import quick_cluster
from tests.launcher.rig import SEAMS, build, program_spec, run, steps_of, touching, under_mpiexec
from tests.launcher.test_kills import MOMENTS, VICTIMS, survive

HABITS = "late,plain sleeps waits blocked,threads forks long_write both_streams async_io file_lock renamed"
RANKS = 4

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--habits", nargs="*", default=HABITS.split())
parser.add_argument("--moves", type=int, default=15, help="of each program")
parser.add_argument("--kills", type=int, default=2, help="of each victim, at each moment")
parser.add_argument("--seed", type=int, default=0)
arguments = parser.parse_args()
with tempfile.TemporaryDirectory() as top:
    (seams := Path(top, "seams")).mkdir()
    build(SEAMS, seams / "seams")
    os.environ["SEAMS_STOP"] = str(stop := Path(top, "stop"))
    for habits in arguments.habits:
        spec, often = program_spec(["./seams", habits], RANKS), Disturbance(0.1, seed=arguments.seed)
        outcome, acts = run(spec, seams, often, touching(stop, arguments.moves, 3))
        stop.unlink()
        assert outcome == under_mpiexec(["./seams", habits, steps_of(outcome)], RANKS, seams), habits
        print(
            f"{habits}: right after {acts.moves} moves and {acts.rollbacks} rollbacks", *acts.refusals[:1], flush=True
        )
    blows = list(itertools.product(MOMENTS, VICTIMS)) * arguments.kills
    with quick_cluster(Path(top), tuning={"save_every_s": 0.1}) as cluster:
        rollbacks = survive(cluster, Path(top, "history"), seams, stop, blows, arguments.seed)
    print(f"right after {len(blows)} aimed kills and {rollbacks} rollbacks")
