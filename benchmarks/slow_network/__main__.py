"""Measures resizes and checkpoints across slow links, and checks every answer: `python -m benchmarks.slow_network`.

It needs `unshare`, `ip` and `tc`, and a kernel with veth and tbf. It touches none of the host's own interfaces.
"""

import argparse
import json
from dataclasses import asdict
from itertools import groupby
from statistics import fmean, median

from benchmarks.resize.__main__ import ROOT, show
from benchmarks.resize.drive import Outcome, Trial, drive, replayed, stencil
from benchmarks.resize.trace import Iteration
from benchmarks.slow_network import rig
from ebbtide.client import Client
from ebbtide.workload.format import load

NOTICE_S = 5.0  # before a copy, in which workers get memory for it


def heavy(sizes: tuple[int, int], iterations: int) -> Trial:
    workload = load(ROOT / "workloads" / "heavy.json")
    return replayed(workload.jobs[0], workload.seed, sizes, iterations)


ROWS = {
    "large": ("8 <-> 16 workers, 1 GiB", lambda count: stencil("1G", 128, (8, 16), count)),
    "heavy-0": ("16 <-> 24 workers, 4 GiB", lambda count: heavy((16, 24), count)),
    "large-saves": ("16 workers, 1 GiB", lambda count: stencil("1G", 128, (16, 16), count)),
    "heavy-saves": ("16 workers, 4 GiB", lambda count: heavy((16, 16), count)),
    "solver-saves": ("16 workers, 1 GiB, 50 reductions", lambda count: stencil("1G", 128, (16, 16), count, 1, 50)),
}


def beyond_larger_s(run: list[Iteration], sizes: tuple[int, int]) -> list[float]:
    """A resize's iterations all run on the larger size's machines. This is what they lose beyond its usual overhead."""
    usual_s = median(one.overhead_s for one in run if one.workers == max(sizes) and not one.moved)
    found = []
    for moving, group in groupby(range(1, len(run) - 1), lambda at: run[at].moved > 0):
        first, *_, last = [*group] * 2
        if moving and not run[last + 1].moved and (run[first - 1].workers, run[last].workers) == sizes:
            found.append(sum(one.overhead_s - usual_s for one in run[first : last + 2]))
    return found


def show_resizes(outcome: Outcome, trial: Trial) -> None:
    for sizes in (trial.sizes, trial.sizes[::-1]):
        if pauses := [pause for pause in outcome.pauses if pause.sizes == sizes]:
            name = f"{sizes[0]}->{sizes[1]}"
            course = f"{median(one.boundaries for one in pauses):g} boundaries"
            show(f"{name}, longest", [one.longest_s for one in pauses], f"; {course}")
            took_s = median(one.took_s for one in pauses)
            show(f"{name}, total", [one.total_s for one in pauses], f"; {took_s:.1f} s from request to end")
            show(f"{name}, beyond the larger size", beyond_larger_s(outcome.iterations, sizes))
    for size in trial.sizes:
        if still := [one for one in outcome.iterations if one.workers == size and not one.moved]:
            wall_s = median(one.wall_s for one in still)
            show(f"overhead at {size}", [one.overhead_s for one in still], f"; iterations of {wall_s:.3f} s")


def show_saves(outcome: Outcome) -> None:
    """Over whole cycles, from one checkpoint's copy to the last one's. `iterations[k - 1]` is iteration k."""
    run, saves = outcome.iterations, sorted(outcome.saved_at.items())
    saves = [(iteration, at) for iteration, at in saves if iteration <= len(run)]
    if len(saves) < 2:
        print(f"  {len(saves)} saved: it takes more --iterations")
        return
    beside = {k - 1 for first, at in saves for k in range(first, len(run) + 1) if run[k - 2].ended_at < at}
    cycles = range(saves[0][0] - 1, saves[-1][0] - 1)
    copies = [first - 1 for first, _ in saves]
    ahead = {at for at in cycles for copy in copies if 0 < run[copy].ended_at - run[at].ended_at < NOTICE_S}
    quiet = [run[at].overhead_s for at in cycles if at not in beside | ahead]
    show("overhead, quiet", quiet, f"; mean {fmean(quiet) * 1e3:.1f}")
    uploading = [run[at].overhead_s for at in sorted(beside) if at not in copies]
    show("overhead, uploading", uploading, f"; mean {fmean(uploading) * 1e3:.1f}")
    show("overhead, copying", [run[at].overhead_s for at in copies])
    show("from copy to saved", [at - run[first - 2].ended_at for first, at in saves])
    wall_s = sum(run[at].wall_s for at in cycles)
    share = sum(run[at].overhead_s - fmean(quiet) for at in cycles) / wall_s
    print(f"  {share:.2%} of the time lost, over {len(saves) - 1} cycles of {wall_s / (len(saves) - 1):.0f} s")


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.slow_network", description=__doc__)
    parser.add_argument("rows", nargs="*", metavar="ROW", help=f"any of {', '.join(ROWS)}; by default all")
    parser.add_argument("--iterations", type=int, default=600, help="of a job")
    parser.add_argument("--quiet", type=int, default=12, help="iterations between one resize and the next request")
    parser.add_argument("--mbit", type=float, default=1000, help="of each machine's link, each way")
    parser.add_argument("--queue-ms", type=float, default=50, help="that a link holds before it drops packets")
    parser.add_argument("--congestion", default="cubic", help="TCP's congestion control")
    parser.add_argument("--mtu", type=int, default=9000)
    parser.add_argument("--cluster", help="measure this cluster, which is up, in place of the namespaces")
    parser.add_argument("--history", help="a directory for the history of the cluster in the namespaces")
    parser.add_argument("--out", help="append every iteration and pause to this file, as JSON lines")
    options = parser.parse_args()
    if unknown := set(options.rows) - ROWS.keys():
        parser.error(f"there is no row {min(unknown)!r}")
    if not options.cluster:
        rig.isolate()
    links = rig.Links(options.mbit, options.queue_ms, options.congestion, options.mtu)
    print("ms, as median / p99 / worst")
    for name in options.rows or ROWS:
        title, make = ROWS[name]
        print(f"{name}: {title}", flush=True)
        trial = make(options.iterations)
        machines = max(trial.sizes) // rig.SLOTS
        with (
            Client.connect(options.cluster)
            if options.cluster
            else rig.cluster(machines, links, options.history) as client
        ):
            outcome = drive(client, trial, options.quiet)
        if options.out:
            with open(options.out, "a") as file:
                print(json.dumps({"row": name, **asdict(outcome)}), file=file)
        if trial.sizes[0] == trial.sizes[1]:
            show_saves(outcome)
        else:
            show_resizes(outcome, trial)


if __name__ == "__main__":
    main()
