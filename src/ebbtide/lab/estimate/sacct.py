"""Reads Slurm's accounting. It has each job's cores and times, but a rank that waits in MPI looks busy in it."""

from datetime import datetime

import msgspec

from ebbtide.lab.estimate.figures import Figures

COMMAND = "sacct --allusers --allocations --parsable2 --noconvert --format JobID,NCPUS,Start,End --starttime now-30days"
NO_TIME = "unknown", "none", ""


def read_sacct(text: str, busy: float) -> tuple[list[Figures], int]:
    """The jobs that have run and ended, and how many others there are. Raises ValueError."""
    head, *rows = ([cell.strip() for cell in line.split("|")] for line in text.strip().splitlines() or [""])
    names = [name.lower().replace("alloccpus", "ncpus").replace("jobidraw", "jobid") for name in head]
    if not {"jobid", "ncpus", "start", "end"} <= set(names):
        raise ValueError(f"it is neither figures that --save wrote, nor the output of `{COMMAND}`")
    jobs, others = [], 0
    for line, cells in enumerate(rows, 2):
        if cells in (head, [""]):  # several outputs may have been joined
            continue
        try:
            if len(cells) != len(names):
                raise ValueError(f"it has {len(cells)} fields, and the heading has {len(names)}")
            row = dict(zip(names, cells, strict=True))
            if "." in row["jobid"]:  # a step of a job
                continue
            if row["start"].lower() in NO_TIME or row["end"].lower() in NO_TIME or row["start"] == row["end"]:
                others += 1
                continue
            start_s, end_s = (datetime.fromisoformat(row[name]).timestamp() for name in ("start", "end"))
            known = {"name": row["jobid"], "cores": row["ncpus"], "seconds": end_s - start_s, "busy": [busy]}
            jobs.append((start_s, msgspec.convert(known, Figures, strict=False)))
        except ValueError as error:
            raise ValueError(f"line {line}: {error}") from None
    if not jobs:
        raise ValueError("it has no job that has run and ended")
    first_s = min(start_s for start_s, _ in jobs)
    return [msgspec.structs.replace(job, start_s=start_s - first_s) for start_s, job in jobs], others
