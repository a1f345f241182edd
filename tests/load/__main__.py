"""Records what many clients send and get back while a cluster's parts fail, and checks that against the manual.

    python -m tests.load run OUT --faults control,machines,cloud,waves   makes OUT/record.jsonl, and checks it
    python -m tests.load check OUT [-v]                                  checks it again; -v lists what held, too
    python -m tests.load story OUT JOB [FROM_S TO_S]                     prints what it says of one job
    python -m tests.load spoil OUT                                       spoils it in many ways, to test the checks
    python -m tests.load model [MPICC MPIEXEC]                           compares braid.c's model with a stock MPI

`run` starts a cluster of its own in OUT, on loopback, with an operator, two users and a viewer. It needs `mpicc.mpich`
and `mpicc.openmpi`. SIGTERM ends the load early and in good order. A replicated run fills about 1 GB a minute. Without
`machines`, `waves` and `blackout`, any rollback is a broken promise. The seed fixes the draws, but timing is real.

It does not check lateness and savings, the queue's order, the rules of shipping, full or damaged stores, isolation,
upgrades, or any provider but the simulated one. It leaves maps, releases and leaks to `ebbtide audit`, which it runs.
"""

import argparse
import json
import sys

from tests.load import models
from tests.load.drive import drive
from tests.load.nemesis import GROUPS, Nemesis
from tests.load.record import Record, read_events
from tests.load.spoil import try_spoils
from tests.load.verdict import report, tell_story

SETTINGS = {
    "seed": (1, "of the jobs, requests and faults"),
    "seconds": (180, "of load"),
    "settle": (90, "seconds in which another job must end, once the faults have stopped"),
    "users": (7, "clients of the API"),
    "runners": (3, "clients that run MPI programs"),
    "followers": (4, "commands that follow jobs at once"),
    "jobs": (6, "unfinished jobs, above which no Python job is submitted"),
    "think": (0.5, "mean seconds between a client's requests"),
    "steer": (1.0, "scales the requests that change jobs"),
    "churn": (1.0, "scales submissions and deletions"),
    "gap": (15.0, "mean seconds between two faults of a group"),
    "outage": (12.0, "the most seconds for which a service is down"),
    "only": ("", "the faults of `machines`, such as 'kill rank,preempt'"),
    "controllers": (0, "by default one, or three if replicated"),
    "slots": (3, "of a machine"),
    "quota": (6, "of machines"),
    "boot": ("4, 16", "the shortest and longest boot"),
    "speed": (2, "of the cluster's clock"),
    "save-share": (0.008, "times the speed gives `tuning.save_share`"),
    "tuning": ("", "further keys of [tuning], with semicolons between them"),
    "mpi": ("mpich,openmpi", "that programs are built with"),
    "wide": (1, "scales Python jobs' blocks and workers"),
    "work": (1.0, "scales the time of a step"),
    "big": (400, "numbers in a large emitted value"),
    "pad": (300, "characters in a long printed line"),
    "heavy": (0.2, "the share of jobs with enough state for fast copies"),
    "heavy-workers": (2, "of such a Python job; on nine machines its copies are coded"),
    "each": (0.25, "the share of jobs with --folders each"),
    "outside": (0.4, "the share of programs that write outside their directory, with --own, --unsaved or no leave"),
    "environment": (0.25, "the share of programs that come with --environment"),
    "wrapped": (0.1, "the share of programs that run under a script"),
    "spin": (0.0, "the share of programs that compute where the others sleep"),
    "batch": (0.0, "the share of programs that a script starts, under `batch`"),
    "again": (0.0, "the share of programs that are resumed and attached to after each stop"),
    "meddle": (0.0, "the share of programs whose user changes the folder meanwhile"),
    "alike": (0.0, "the share of environments that are a user's usual one, so that jobs share a stored copy"),
    "whole": (0.0, "the share of jobs whose policy never shares cores"),
}


def groups(text):
    if unknown := set(chosen := text.split(",")).difference(GROUPS):
        raise argparse.ArgumentTypeError(f"no such group: {', '.join(unknown)}")
    return chosen


def parse():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    commands = parser.add_subparsers(dest="command", required=True)
    run, check, story, spoil = map(commands.add_parser, ("run", "check", "story", "spoil"))
    for command in (run, check, story, spoil):
        command.add_argument("out")
    for command in (run, check):
        command.add_argument("-v", "--verbose", action="count", default=0)
    story.add_argument("job")
    story.add_argument("span", nargs="*", type=float)
    commands.add_parser("model").add_argument("tools", nargs="*", default=["mpicc.mpich", "mpiexec.mpich"])
    described = " ".join(f"{group}: {getattr(Nemesis, group).__doc__}" for group in GROUPS)
    run.add_argument("--faults", default=[], type=groups, help=described)
    run.add_argument("--replicated", action="store_true")
    run.add_argument("--private", action="store_true", help="no shared folder")
    run.add_argument("--admit-by-load", action="store_true")
    run.add_argument("--lengths", default=[3, 40, 120, 250, 400], type=json.loads, help="of jobs, in iterations")
    for name, (default, meaning) in SETTINGS.items():
        run.add_argument(f"--{name}", type=type(default), default=default, help=f"{meaning} (%(default)s)")
    return parser.parse_args()


def main():
    args = parse()
    if args.command == "model":
        return models.compare(*args.tools)
    if args.command == "run":
        drive(args)
    events = read_events(args.out)
    if args.command == "story":
        return tell_story(Record(events, args.out), args.job, *args.span)
    if args.command == "spoil":
        outcomes = list(try_spoils(events, args.out))
        print(*(f"{outcome:14} {name}" for name, outcome in outcomes), sep="\n")
        return any(outcome == "MISSED" for _, outcome in outcomes)
    return not report(Record(events, args.out), args.verbose)


if __name__ == "__main__":
    sys.exit(main())
