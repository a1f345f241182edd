#!/usr/bin/env python3
"""Measures what the live runtime costs a job, for the price list `Charges` of `ebbtide simulate`.

    ebbtide replay workloads/desk-faults.json --replicated --directory faults
    ebbtide replay benchmarks/large-state.json --directory large
    charges.py faults
    charges.py large

It reads the histories of replays that ran at real speed. An iteration's overhead is its wall time less what the
workload states for its busiest worker and its serial phase.
"""

import argparse
import statistics
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
from scipy.optimize import nnls

from ebbtide.replay.timeline import Term, read_timelines
from ebbtide.workload.costs import Costs
from ebbtide.workload.format import Job
from ebbtide.workload.synthetic import EXCHANGES

MEGABYTE = 1e6
Event = dict[str, Any]


def events(history: Path, role: str) -> Iterator[Event]:
    for path in history.glob(f"{role}-*.jsonl"):
        yield from map(msgspec.json.decode, path.read_bytes().splitlines())


class Measures:
    def __init__(self) -> None:
        self.plain: list[tuple[list[float], float]] = []  # the terms of an iteration's overhead, and the overhead
        self.sized: defaultdict[str, list[tuple[float, float]]] = defaultdict(list)  # bytes a worker, and seconds
        self.others: defaultdict[str, list[float]] = defaultdict(list)

    def read(self, history: Path) -> None:
        requests = {e["key"]: e["body"] for e in events(history, "client") if e["e"] == "request"}
        replies = [e for e in events(history, "client") if e["e"] == "reply" and e["path"] == "/v1/jobs"]
        params = {reply["body"]["id"]: requests[reply["key"]]["params"] for reply in replies}
        controller = sorted(events(history, "controller"), key=lambda e: e["t"])
        timelines = read_timelines(history)
        for job, given in params.items():
            costs = Costs(msgspec.convert(given["job"], Job), given["seed"])
            mine = [e for e in controller if e.get("job") == job]
            saved = {e["iteration"] for e in mine if e["e"] == "saved"}
            for term in timelines[job].terms:
                if term.iterations:
                    granted = max(e["t"] for e in mine if e["e"] == "assignment" and e["t"] < term.opened)
                    self.read_term(term, costs, saved, granted)

    def read_term(self, term: Term, costs: Costs, saved: set[int], granted: float) -> None:
        job, first = costs.job, min(term.iterations)
        owners = {number: np.array(epoch["owners"]) for number, epoch in term.epochs.items()}
        overheads = {
            number: seen["wall_s"]
            - job.serial_s
            - float(np.bincount(owners[seen["epoch"]], costs.blocks(number)).max())
            for number, seen in term.iterations.items()
        }
        sizes = {number: len(term.epochs[seen["epoch"]]["machines"]) for number, seen in term.iterations.items()}
        moving = {number for change in term.changes for number in range(change["began"], change["last"] + 1)}
        usual: defaultdict[int, list[float]] = defaultdict(list)
        saving = {number + step for number in saved for step in (-1, 0, 1)}
        for number in sorted(overheads.keys() - moving - saving - {first}):
            usual[sizes[number]].append(overheads[number])
        for size, found in usual.items():
            terms = [1, size, job.blocks / size, EXCHANGES[job.kind] * job.blocks / size]
            self.plain += [(terms, statistics.median(found))] * len(found)

        def extra_s(number: int) -> float:
            return overheads[number] - statistics.median(usual[sizes[number]] or [overheads[number]])

        def state_bytes(number: int) -> float:
            return job.blocks * job.block_bytes / sizes[number]

        quiet = overheads.keys() - moving - {first}
        for number in saved:
            if quiet.issuperset(around := range(number - 1, number + 2)):
                self.sized["checkpoint"].append((state_bytes(number), sum(map(extra_s, around))))
        seen = term.iterations[first]
        lost_s = seen["t"] - seen["wall_s"] + overheads[first] - granted
        self.sized["restore" if first else "start"].append((state_bytes(first), lost_s))
        for change in term.changes:
            before, after = (owners[term.iterations[n]["epoch"]] for n in (change["began"], change["last"]))
            moved = before != after
            most = np.bincount(np.concatenate([before[moved], after[moved]]), minlength=1).max()
            pause_s = sum(map(extra_s, range(change["began"], change["last"] + 1)))
            self.sized["move"].append((most * job.block_bytes, pause_s))
            self.others["iterations from a change's beginning to its new map"].append(
                change["iteration"] - change["began"]
            )
        ends = [term.iterations[number]["t"] for number in sorted(saved & overheads.keys())]
        self.others["seconds between checkpoints"] += np.diff(ends).tolist()

    def show(self) -> None:
        terms, seconds = map(np.array, zip(*self.plain, strict=True))
        prices, miss = nnls(terms, seconds)
        names = ("iteration_s", "worker_s", "block_s", "exchange_s")
        print(", ".join(f"{name} {price:.6f}" for name, price in zip(names, prices, strict=True)))
        miss /= len(seconds) ** 0.5
        print(f"  from {len(seconds)} plain iterations: mean {seconds.mean():.4f} s, typical miss {miss:.4f} s")
        for name, found in sorted(self.sized.items()):
            for large in (False, True):
                if part := [(size, cost_s) for size, cost_s in found if (size > MEGABYTE) == large]:
                    sizes, costs_s = zip(*part, strict=True)
                    print(f"{name}, {statistics.fmean(sizes) / MEGABYTE:.1f} MB a worker, seconds: {spread(costs_s)}")
        for name, values in sorted(self.others.items()):
            print(f"{name}: {spread(values)}")


def spread(values: Any) -> str:
    low, middle, high = np.percentile(values, [10, 50, 90])
    return f"median {middle:.4g}, mean {np.mean(values):.4g}, 10-90% {low:.3g} to {high:.3g}, of {len(values)}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("directories", nargs="+", type=Path, metavar="DIRECTORY")
    measures = Measures()
    for directory in parser.parse_args().directories:
        if not (directory / "history").is_dir():
            parser.error(f"{directory} has no history: give the --directory of a replay")
        measures.read(directory / "history")
    measures.show()


if __name__ == "__main__":
    main()
