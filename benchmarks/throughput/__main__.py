"""The jobs an hour that one machine finishes from a full queue, over those of `mpiexec` perfectly packed.

    python -m benchmarks.throughput clocked              # through the real controller: under 8 minutes on 32 cores
    python -m benchmarks.throughput clocked --off        # the same, without `pool.admit_by_load`
    python -m benchmarks.throughput clocked --keep DIR   # 90 s less, once DIR has the references
    python -m benchmarks.throughput simulated            # several kinds of queue, in virtual time

The programs have one rank a core, and work by the processor's clock. Each runs once under `mpiexec`, and then several
times in the queue. The policy's clock runs faster, while computing, starts and checkpoints take their real time.
The first figure is for as long as any job waited. The second includes the end, when the machine runs empty, which
perfect packing is spared. The benchmark exits with 1 if a job is late, or its answer differs.
"""

import os
import sys
import tempfile
from pathlib import Path

from benchmarks.bill import references
from benchmarks.bill.mixes import cores_of
from benchmarks.common import make_parser
from benchmarks.throughput import live, simulated


def main() -> None:
    parser = make_parser("throughput", __doc__)
    parser.add_argument("mix", choices=[*live.MIXES, "simulated"])
    parser.add_argument("--off", action="store_true", help="admits by fixed sizes")
    parser.add_argument("--seconds", type=float, default=64, help="that a program takes under mpiexec, on average")
    parser.add_argument("--rounds", type=int, default=6, help="how often each program is in the queue")
    parser.add_argument("--speed", type=float, default=8, help="of the policy's clock")
    parser.add_argument("--seed", type=int, default=1, help="fixes the order of the queue")
    parser.add_argument("--keep", type=Path, metavar="DIR", help="keeps the references")
    given, scores = parser.parse_args(), []
    if given.mix == "simulated":
        for name, queue in simulated.QUEUES.items():
            scores.append(simulated.measure(queue, given.seed, not given.off))
            print(f"{name}: {scores[-1]}", flush=True)
    elif (needed := cores_of(live.MIXES[given.mix])) > len(os.sched_getaffinity(0)):
        parser.error(f"this mix needs {needed} cores")
    else:
        with tempfile.TemporaryDirectory() as folder:
            (built := (given.keep or Path(folder)).absolute()).mkdir(parents=True, exist_ok=True)
            lanes, rights = references.prepare(live.MIXES[given.mix], given.seconds, built, f"queue-{given.mix}")
            scores.append(score := live.measure(lanes, rights, given.rounds, given.seed, given.speed, not given.off))
        first_s = min(job.began_s for job in score.jobs)
        for job in score.jobs:
            print(f"{job.name} at {job.began_s - first_s:.0f} s: {job.stretch:.3f}", *job.faults[:1])
        print(score)
    sys.exit(any(score.late or score.wrong for score in scores))


if __name__ == "__main__":
    main()
