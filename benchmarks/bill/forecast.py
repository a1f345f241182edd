"""What `ebbtide estimate` forecasts for a mix, to be set beside the bill that `python -m benchmarks.bill` measures.

python -m benchmarks.bill.forecast solvers              # runs the mix under mpiexec: 5 minutes on 32 cores
python -m benchmarks.bill.forecast solvers --keep DIR   # at once, from the runs of a bill that had the same options
"""

import os
import subprocess
import sys
import tempfile
from pathlib import Path

import msgspec

from benchmarks.bill import references
from benchmarks.bill.mixes import MIXES, cores_of
from benchmarks.common import make_parser


def main() -> None:
    parser = make_parser("bill.forecast", __doc__)
    parser.add_argument("mix", choices=MIXES)
    parser.add_argument("--seconds", type=float, default=225, help="that the mix takes under mpiexec")
    parser.add_argument("--speed", type=float, default=8, help="of the cloud's clock in the run to be forecast")
    parser.add_argument("--machine-cores", default="4")
    parser.add_argument("--keep", type=Path, metavar="DIR", help="keeps the runs under mpiexec, or has them already")
    given = parser.parse_args()
    if (needed := cores_of(MIXES[given.mix])) > len(os.sched_getaffinity(0)):
        parser.error(f"this mix needs {needed} cores")
    with tempfile.TemporaryDirectory() as folder:
        (built := (given.keep or Path(folder)).absolute()).mkdir(parents=True, exist_ok=True)
        (lanes, runs), files = references.prepare(MIXES[given.mix], given.seconds, built, given.mix), []
        for case in (case for lane in lanes for case in lane):
            measured, entry = runs[case.name].figures, case.entry
            planned = msgspec.structs.replace(
                measured,
                name=case.name,
                seconds=measured.seconds * given.speed,
                start_s=entry.begins * given.seconds * given.speed,
                ranks_per_worker=entry.blocks_a_worker or entry.ranks_a_worker,
            )
            files.append(Path(folder, f"{case.name}.json"))
            files[-1].write_bytes(msgspec.json.encode(planned))
        command = [sys.executable, "-m", "ebbtide", "estimate", "--machine-cores", given.machine_cores, *files]
        subprocess.run(command, check=True)


if __name__ == "__main__":
    main()
