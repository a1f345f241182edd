"""A page of plots that compares reports on one workload. It is one file, which fetches nothing."""

import base64
import hashlib
from collections.abc import Sequence
from importlib.resources import files

import msgspec
import numpy as np
from msgspec import Struct

from ebbtide.job.spec import Limits
from ebbtide.lab.workload.format import Workload
from ebbtide.lab.workload.report import JobOutcome, WorkloadReport

STRETCH = Limits(1, 1, 1).stretch  # a workload's jobs all have the default
POINTS = 600  # of the plot of all jobs together, about one for every two pixels

_PAGE = """<!doctype html>
<html lang="en">
<head>
<meta charset="utf-8">
<meta name="viewport" content="width=device-width, initial-scale=1">
<meta http-equiv="Content-Security-Policy"
  content="default-src 'none'; script-src '{code_hash}'; style-src '{style_hash}'">
<title>Ebbtide</title>
<style>{style}</style>
</head>
<body>
<main id="view"></main>
<script type="application/json" id="data">{data}</script>
<script>{code}</script>
</body>
</html>
"""

Points = list[tuple[float, float]]


class Run(Struct):
    """One report, beside the baseline."""

    label: str
    mode: str
    machine_minutes: float
    bill_ratio: float | None
    finished: int
    time_ratios: list[float]  # each job's time over its time in the baseline, in rising order
    times_s: list[float]  # each finished job's, in rising order
    late: list[str] | None  # the jobs that took over `STRETCH` times their time under `fixed`; None with no such run
    resizes: int
    moves: int  # changes of the partition map alone
    rollbacks: int
    workers: Points
    sizes: dict[str, Points]  # by job


class Comparison(Struct):
    """Several runs of one workload, which the page draws and `ebbtide compare --json` prints."""

    workload: str
    jobs: list[str]
    baseline: str
    runs: list[Run]


def compare(workload: Workload, reports: Sequence[WorkloadReport]) -> Comparison:
    """The baseline is the report of the `fixed` policy, or else the first."""
    fixed_sizes = {job.name: job.workers for job in workload.jobs}
    for report in reports:
        if {job.name for job in report.jobs} != fixed_sizes.keys():
            raise ValueError(f"the report of {report.policy} is not about the jobs of workload {workload.name}")
    base = next((number for number, report in enumerate(reports) if report.policy == "fixed"), 0)
    base_times, base_bill = _times(reports[base]), reports[base].machine_minutes
    end_s = max((job.finished_s or job.started_s or 0 for report in reports for job in report.jobs), default=0)
    labels = _labels(reports)
    runs = []
    for label, report in zip(labels, reports, strict=True):
        sizes = {job.name: _sizes(job, fixed_sizes[job.name]) for job in report.jobs}
        times = _times(report)
        ratios = {name: time / base_times[name] for name, time in times.items() if base_times.get(name)}
        is_judged = reports[base].policy == "fixed" and len(reports) > 1
        changes = [resize.from_workers != resize.to_workers for job in report.jobs for resize in job.resizes]
        run = Run(
            label=label,
            mode=report.mode,
            machine_minutes=float(report.machine_minutes),
            bill_ratio=report.machine_minutes / base_bill if base_bill else None,
            finished=len(times),
            time_ratios=sorted(ratios.values()),
            times_s=sorted(map(float, times.values())),
            late=[name for name, ratio in ratios.items() if ratio > STRETCH] if is_judged else None,
            resizes=sum(changes),
            moves=len(changes) - sum(changes),
            rollbacks=sum(job.rollbacks for job in report.jobs),
            workers=_total(list(sizes.values()), end_s),
            sizes=sizes,
        )
        runs.append(run)
    return Comparison(workload.name, list(fixed_sizes), labels[base], runs)


def page(comparison: Comparison) -> str:
    """The HTML of the page, with its data, scripts and styles inline."""
    code = f"/* {_static('vendor/uPlot-LICENSE.txt')} */\n"
    code += _static("vendor/uPlot.iife.min.js", "dom.js", "chart.js", "compare.js")
    style = _static("vendor/uPlot.min.css", "style.css")
    data = msgspec.json.encode(comparison).decode().replace("<", "\\u003c")  # so that no name can close its element
    return _PAGE.format(code=code, style=style, data=data, code_hash=_hash(code), style_hash=_hash(style))


def _static(*names: str) -> str:
    return "\n".join(files("ebbtide.web").joinpath(f"static/{name}").read_text("utf-8") for name in names)


def _hash(text: str) -> str:
    return "sha256-" + base64.b64encode(hashlib.sha256(text.encode()).digest()).decode()


def _labels(reports: Sequence[WorkloadReport]) -> list[str]:
    policies = [report.policy for report in reports]
    return [
        policy if policies.count(policy) == 1 else f"{policy} ({number + 1}, {reports[number].mode})"
        for number, policy in enumerate(policies)
    ]


def _times(report: WorkloadReport) -> dict[str, float]:
    return {
        job.name: job.finished_s - job.started_s
        for job in report.jobs
        if job.started_s is not None and job.finished_s is not None
    }


def _sizes(job: JobOutcome, fixed_size: int) -> Points:
    if job.started_s is None:
        return []
    steps: Points = [(job.started_s, job.resizes[0].from_workers if job.resizes else fixed_size)]
    steps += [(resize.at_s, resize.to_workers) for resize in job.resizes if resize.from_workers != resize.to_workers]
    if job.finished_s is not None:
        steps.append((job.finished_s, 0))
    return [(round(float(at_s), 1), size) for at_s, size in steps]


def _total(sizes: Sequence[Points], end_s: float) -> Points:
    moments = np.linspace(0, end_s + 1, POINTS)
    total = np.zeros(POINTS)
    for steps in filter(None, sizes):
        at_s, size = zip(*steps, strict=True)
        total += np.array([0, *size])[np.searchsorted(at_s, moments, side="right")]
    return list(zip(moments.round(1).tolist(), total.tolist(), strict=True))
