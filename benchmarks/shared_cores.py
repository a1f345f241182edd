"""How fast real solvers run when they share four cores: `python -m benchmarks.shared_cores [MIX ...]`.

It uses the first four CPUs that it may run on. For each job of a mix it prints the time of an iteration, and the job's
own baseline estimate, both over the time that the job takes at its fixed size with whole cores.
"""

import argparse
import asyncio
import os
import tempfile
from pathlib import Path
from statistics import median

from tests.cores.rig import SharedMachine

SOLVER = f"{Path(__file__).with_name('shared_cores_jobs.py')}:Solver"
CORES, FIXED_SIZE, WARM_S = 4, 2, 2.0
SLACK_S = 30.0  # each job begins with this much, as if it had run for some minutes
JOBS = {
    "serial": {"blocks": 16, "steps": 200, "serial": 4800},
    "uneven": {"blocks": 16, "steps": 100, "phases": 3, "tilt": 0.9},
    "mixed": {"blocks": 16, "steps": 120, "phases": 2, "serial": 2400, "tilt": 0.5},
    "reducing": {"blocks": 4, "steps": 8, "phases": 200},
    "hog": {"blocks": 16, "steps": 200, "later": 100},
}
# Each job's workers and claim. The hog is there to disturb the other job, and is not measured.
MIXES = {
    "lend": {"serial": (4, 1.27), "uneven": (4, 1.38), "mixed": (4, 1.35)},
    "whole": {"reducing": (2, None), "serial": (2, 1.0), "mixed": (2, 1.0)},
    "hog": {"uneven": (4, 2.0), "hog": (16, 2.0)},
}


async def measure(mix, seconds):
    """Each job's mean iteration and baseline estimate, in seconds."""
    with tempfile.TemporaryDirectory() as folder:
        machine = SharedMachine(Path(folder))
        await machine.boot(CORES, cpus=sorted(os.sched_getaffinity(0))[:CORES])
        try:
            for name, (workers, claim) in mix.items():
                machine.submit(name, workers, claim, JOBS[name], -SLACK_S, SOLVER, fixed=FIXED_SIZE)
            await machine.until(lambda: all(job.report.iteration for job in machine.jobs.values()))
            await asyncio.sleep(WARM_S)
            before = {name: job.load for name, job in machine.jobs.items() if name != "hog"}
            await asyncio.sleep(seconds)
        finally:
            machine.close()
    times = {}
    for name, first in before.items():
        last = machine.jobs[name].load
        count = last.iterations - first.iterations
        spent = last.wall_s - first.wall_s, last.shadow_s - first.shadow_s
        times[name] = [each_s / count if count else float("inf") for each_s in spent]
    return times


async def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("mixes", nargs="*", metavar="MIX", default=list(MIXES))
    parser.add_argument("--seconds", type=float, default=10)
    parser.add_argument("--rounds", type=int, default=3)
    options = parser.parse_args()
    names = sorted({name for mix in options.mixes for name in MIXES[mix]} - {"hog"})
    ratios = {}
    for _ in range(options.rounds):
        control = {}
        for start in range(0, len(names), CORES // FIXED_SIZE):
            together = names[start : start + CORES // FIXED_SIZE]
            control |= await measure(dict.fromkeys(together, (FIXED_SIZE, None)), options.seconds)
        for mix in options.mixes:
            for name, times in (await measure(MIXES[mix], options.seconds)).items():
                ratios.setdefault((mix, name), []).append([each / control[name][0] for each in times])
    print("medians: iteration, estimate")
    for key, runs in ratios.items():
        print(*key, *(f"{median(column):.2f}" for column in zip(*runs, strict=True)))


if __name__ == "__main__":
    asyncio.run(main())
