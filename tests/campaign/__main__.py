"""The live fault campaign: real jobs under load and faults of every kind, then every answer checked, and the audit.

    python -m tests.campaign DIR                           on a replicated cluster of its own, kept in DIR
    python -m tests.campaign DIR --large                   the same with large state, across several addresses
    python -m tests.campaign DIR --sharing                 the same with jobs that share cores
    python -m tests.campaign DIR -C CLUSTER --seconds 600  only the clients and their checks, on a running cluster

With -C you inject and heal the faults yourself, though `--faults` adds those that the simulated cloud can inject.
Afterwards, copy every host's history into DIR/history and run `ebbtide audit` on it.

The seed fixes the jobs and the choice of faults. Timing is real, so two runs of one seed still differ.
"""

import argparse
import faulthandler
import sys
from collections import Counter
from pathlib import Path

import msgspec

from ebbtide.lab.audit import audit
from tests.campaign.phases import LARGE_PHASES, PHASES, faults_by_phase
from tests.campaign.run import GAP_S, campaign, crashes, run_on_cluster, shortfalls, start
from tests.campaign.saved_work import REQUIRED_ACTIONS
from tests.campaign.sharing import SHARING_ACTIONS

OUTAGES_S = (20.0, 45.0)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("directory", type=Path, help="for the history, the logs and the verdict")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--faults", type=int, help="how many to inject [1000; with -C, 0]")
    parser.add_argument("--jobs", type=int, default=10, help="at a time, of 2 to 8 workers each [10]")
    parser.add_argument("--gap", type=float, default=GAP_S, help="mean seconds between a lane's faults on tasks [0.3]")
    parser.add_argument("--large", action="store_true", help="jobs of 25 to 70 MB, on hosts with their own addresses")
    parser.add_argument("--sharing", action="store_true", help="jobs that share cores, and faults aimed at them")
    parser.add_argument("--embedded", action="store_true", help="without etcd and Garage, which keeps deleted data")
    parser.add_argument(
        "--outages", type=float, nargs="*", default=OUTAGES_S, metavar="S", help="periods with no controller [20 45]"
    )
    parser.add_argument("-C", "--cluster", type=Path, help="its directory; without --faults, its client.json will do")
    parser.add_argument("--seconds", type=float, default=300.0, help="with -C, for how long to submit and scale [300]")
    given = parser.parse_args()
    sys.stdout.reconfigure(line_buffering=True)
    faulthandler.enable()  # the clients run Ebbtide's code in this process
    directory = given.directory.absolute()
    if given.cluster and (given.large or given.sharing):
        parser.error("--large and --sharing need the campaign's own cluster, so they do not go with -C")
    elif given.large and given.sharing:
        parser.error("give --large or --sharing, not both")
    elif given.large and given.embedded:
        parser.error("--large puts the stores on several addresses, so it does not go with --embedded")
    elif given.cluster:
        faults = given.faults or 0
        problems = run_on_cluster(given.cluster, directory / "history", given.seed, faults, given.jobs, given.seconds)
    elif directory.exists() and any(directory.iterdir()):
        parser.error(f"{directory} is not empty")
    else:
        faults, tried = given.faults or 1000, Counter()
        options = {"jobs": given.jobs, "gap_s": given.gap, "large": given.large, "outages_s": given.outages}
        with start(directory, given.seed, not given.embedded, large=given.large) as cluster:
            problems = campaign(cluster, given.seed, faults, tried=tried, sharing=given.sharing, **options)
        verdict = audit(cluster.history)
        (directory / "verdict.json").write_bytes(msgspec.json.encode(verdict))
        for what, (struck, inside) in sorted(verdict.faults.by_kind.items()):
            print(f"{what:18} {struck:5} struck, {inside:5} in mid-handoff")
        faults = verdict.faults
        print(f"{faults.struck} faults, {faults.in_handoff} in mid-handoff, {faults.in_switch} of those in mid-switch")
        print(
            f"{sum(check.facts for check in verdict.checks):,} facts; the longest leak was {verdict.longest_leak_s} s"
        )
        problems += verdict.complaints + crashes(cluster) + shortfalls(verdict)
        print(f"{(adopted := tried.pop('adopted', 0)):5} checkpoints were adopted")
        for action, times in tried.most_common():
            print(f"{times:5} times a client {action}")
        problems += [
            f"no client {action}" for action in REQUIRED_ACTIONS + SHARING_ACTIONS * given.sharing if not tried[action]
        ]
        problems += ["no checkpoint was adopted"] * (bool(given.outages) and not adopted)
        problems += ["no rank was killed"] * (not any(what.startswith("kill_rank") for what in faults.by_kind))
        for jobs, phases in ("a Python job", PHASES + LARGE_PHASES * given.large), ("a program", PHASES):
            struck = faults_by_phase(cluster.history, programs=jobs == "a program")
            for phase in phases:
                print(f"{struck[phase]:5} struck {jobs} while {phase}")
                problems += [f"no fault struck {jobs} while {phase}"] * (not struck[phase])
    print("\n".join(problems) or "Nothing was wrong.")
    sys.exit(bool(problems))


if __name__ == "__main__":
    main()
