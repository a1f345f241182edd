"""Measures the controller under hundreds of jobs. Each scenario's -h describes it."""

import contextlib
import json
import sys
import tempfile
from pathlib import Path

from benchmarks.common import make_parser
from benchmarks.controller_scale import allocator, crowded, load, peak, stampede
from ebbtide.base.linux import raise_file_limit


def main() -> None:
    parser = make_parser("controller_scale", __doc__)
    subparsers, scenarios = parser.add_subparsers(dest="scenario", required=True), {}
    for module in (stampede, peak, crowded, load, allocator):
        about = {"help": module.__doc__.partition("\n")[0], "description": module.__doc__}
        name = module.__name__.rpartition(".")[2]
        scenarios[module] = subparsers.add_parser(name, formatter_class=parser.formatter_class, **about)
    for module in (stampede, peak):
        scenarios[module].add_argument("--jobs", type=int, default=400, help="the machines follow in proportion")
        scenarios[module].add_argument("--no-kill", action="store_true", help="inject no fault")
        scenarios[module].add_argument("--directory", type=Path, help="keep the logs and the history there")
    for module in (load, allocator):
        scenarios[module].add_argument("--times", type=float, default=1, help="multiplies the jobs and the machines")
    for module in (peak, load):
        scenarios[module].add_argument("--share", action="store_true", help="jobs share cores, instead of growing")
    scenarios[crowded].add_argument("--jobs", type=int, default=1200, help="all else follows in proportion")
    scenarios[crowded].add_argument("--crash-only", action="store_true", help="skip the queue and the preemptions")
    scenarios[crowded].add_argument(
        "--use", type=float, nargs=2, default=crowded.USE, help="the least and most of its fixed size that a job uses"
    )
    scenarios[crowded].add_argument("--directory", type=Path, help="keep the logs and the history there")
    scenarios[stampede].add_argument("--speed", type=float, default=1, help="shortens boots and billing minutes")
    scenarios[load].add_argument("--steady", type=float, default=20, help="the seconds of the steady phase")
    scenarios[load].add_argument("--takeover", action="store_true", help="at the end, a new leader takes over")
    given = parser.parse_args()

    raise_file_limit()
    if given.scenario == "allocator":
        return allocator.run(given.times)
    kept = getattr(given, "directory", None)
    with contextlib.nullcontext(kept) if kept else tempfile.TemporaryDirectory() as folder:
        if given.scenario == "load":
            return load.run(Path(folder), given.times, given.share, given.steady, given.takeover)
        if given.scenario == "crowded":
            figures = crowded.run(Path(folder), given.jobs, given.crash_only, given.use)
        elif given.scenario == "peak":
            figures = peak.run(Path(folder), given.jobs, given.share, not given.no_kill)
        else:
            figures = stampede.run(stampede.Scenario(given.jobs, given.speed, not given.no_kill), Path(folder))
    for name, value in figures.items():
        print(name, json.dumps(value))
    sys.exit(bool(figures["broken"]))


if __name__ == "__main__":
    main()
