"""Runs drawn programs under checkpoints, moves and rollbacks, and compares each with an undisturbed run."""

import argparse
import itertools
import sys
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from ebbtide.local.messages import Summary
from tests.drawn.rig import EVERYTHING, HOSTS, judge

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("first_seed", type=int)
parser.add_argument("end_seed", type=int)
parser.add_argument("--steps", type=int, default=400)
parser.add_argument("--hosts", nargs="+", choices=HOSTS, default=list(HOSTS))
parser.add_argument("--without", nargs="+", choices=EVERYTHING, default=[], help="families of acts, or places")
parser.add_argument("--whole", action="store_true", help="as MPI jobs, with workers and the journal of files")
parser.add_argument("--shortcuts", action="store_true", help="skip unchanged pages, and use a mould, as workers do")
parser.add_argument("--jobs", type=int, default=4)
arguments = parser.parse_args()
cases, totals = list(itertools.product(range(arguments.first_seed, arguments.end_seed), arguments.hosts)), Counter()


def report(case):
    try:
        differences, summary = judge(*case, arguments.steps, arguments.without, arguments.whole, arguments.shortcuts)
    except AssertionError as error:
        differences, summary = [str(error)[-1500:]], Summary()
    counts = {name: getattr(summary, name) for name in ("checkpoints", "moves", "rollbacks")}
    lines = [f"{case}: {'WRONG' if differences else 'right'} after {counts | Counter(summary.refusals)}", *differences]
    print("\n  ".join(lines), flush=True)
    return Counter(counts, runs=1, refusals=len(summary.refusals), wrong=int(bool(differences)))


with ThreadPoolExecutor(arguments.jobs) as pool:
    totals = sum(pool.map(report, cases), totals)
print(dict(totals))
sys.exit(bool(totals["wrong"]))
