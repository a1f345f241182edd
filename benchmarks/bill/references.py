"""A mix under `mpiexec`, with a core for each rank. All lanes run side by side, so the host is as full as later."""

import os
import pickle
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from itertools import accumulate
from pathlib import Path

from benchmarks.bill.cases import Case, pilot
from benchmarks.bill.mixes import Lane, width_of
from benchmarks.bill.programs import Reference, under_mpiexec


def time_lanes(lanes: list[list[Case]], is_reversed: bool = False) -> dict[str, Reference]:
    """Each job's run, by name. With `is_reversed`, the lanes take the host's cores from the other end."""
    cpus = sorted(os.sched_getaffinity(0), reverse=is_reversed)
    firsts = accumulate((width_of([case.entry for case in lane]) for lane in lanes), initial=0)
    folders = {case.name: case.folder() for lane in lanes for case in lane}

    def run(lane: list[Case], first: int) -> dict[str, Reference]:
        return {case.name: under_mpiexec(case.recipe(), folders[case.name], cpus[first:]) for case in lane}

    with ThreadPoolExecutor(len(lanes)) as threads:
        return {name: one for runs in threads.map(run, lanes, firsts) for name, one in runs.items()}


def sized(mix: list[Lane], seconds: float, built: Path) -> list[list[Case]]:
    """Gives each job the iterations that take about its part of `seconds` on this host."""
    pilots = [[pilot(entry, built) for entry in lane] for lane in mix]
    starts = time_lanes([[replace(case, iterations=1) for case in lane] for lane in pilots])
    runs = time_lanes(pilots)

    def lasting(case: Case) -> Case:
        whole_s, start_s = runs[case.name].seconds, starts[case.name].seconds
        iteration_s = max(whole_s - start_s, whole_s / 2) / (case.iterations - 1)  # a cold start can be far slower
        return replace(case, iterations=max(2, round(case.entry.lasts * seconds / iteration_s)))

    return [list(map(lasting, lane)) for lane in pilots]


def prepare(
    mix: list[Lane], seconds: float, built: Path, name: str, is_clocked: bool = True
) -> tuple[list[list[Case]], dict[str, Reference]]:
    """The sized jobs, and their first runs under `mpiexec`. Those of a clocked mix are kept in `built`, by its name."""
    kept = built / f"{name}-{seconds:g}.pickle"
    if not (is_clocked and kept.exists()):
        print("Running the mix under mpiexec.", flush=True)
        lanes = sized(mix, seconds, built)
        kept.write_bytes(pickle.dumps((lanes, time_lanes(lanes))))
    return pickle.loads(kept.read_bytes())
