"""Submitting a sweep and a large case, fetching the sweep, and tiny runs. Each is timed as a command.

The sweep is 50 cases, of 2,350 files and 54 MB in all. The large case has 100,000 files of 500 bytes. A tiny run has
four ranks that make one reduction. Every fetched file and answer is checked, and so is the large case's last change.
"""

import os
import random
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from benchmarks.common import make_parser, until, warm_cluster

CASES = 50
BIN = Path(sys.executable).parent
QUIET = {"stdin": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
TINY_C = """#include <mpi.h>
#include <stdio.h>
int main() {
    int rank, sum;
    MPI_Init(0, 0);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Reduce(&rank, &sum, 1, MPI_INT, MPI_SUM, 0, MPI_COMM_WORLD);
    if (!rank) printf("%d\\n", sum);
    return MPI_Finalize();
}
"""
TINY_PYTHON = """import numpy
from mpi4py import MPI
if total := MPI.COMM_WORLD.reduce(numpy.int64(MPI.COMM_WORLD.rank)):
    print(total)
"""


def fill(folder: Path, files: int, size: int) -> None:
    """With digits, which compress about as well as a mesh in text does."""
    for number in range(files):
        (path := folder / f"processor{number // 1000}/{number // 50 % 20}/f{number % 50}").parent.mkdir(
            parents=True, exist_ok=True
        )
        path.write_text(random.randbytes(size // 2).hex())


def main() -> None:
    (parser := make_parser("sweeps", __doc__)).add_argument("--repeats", type=int, default=3)
    repeats = range(parser.parse_args().repeats)
    with warm_cluster(1, 4) as cluster, cluster.client() as client, tempfile.TemporaryDirectory() as scratch:
        sweep, large, field = Path(scratch, "sweep"), Path(scratch, "large"), "processor0/0/f1"
        for index in range(CASES):
            fill(sweep / f"case{index}", 47, 23_000)
        fill(large, 100_000, 500)
        (tiny := Path(scratch, "tiny")).mkdir()
        (tiny / "sum.py").write_text(TINY_PYTHON)
        subprocess.run([BIN / "mpicc", "-xc", "-o", tiny / "sum", "-"], input=TINY_C, text=True, check=True)
        os.sync()  # or the first submission would wait for the disk to take these files

        def timed(what: str, folder: Path, *words: str, command: str = "ebbtide") -> bytes:
            began, variables = time.monotonic(), os.environ | {"EBBTIDE_CLUSTER": str(cluster.directory)}
            printed = subprocess.check_output([BIN / command, *words], cwd=folder, env=variables, **QUIET)
            print(f"{what}: {time.monotonic() - began:.2f} s", flush=True)
            return printed

        until("a machine", lambda: [machine for machine in client.machines() if machine.state == "up"])
        for language, program in {"C": ["./sum"], "Python": [sys.executable, "sum.py"]}.items():
            assert (
                timed(f"a tiny run in {language}, by mpiexec", tiny, "-n", "4", *program, command="mpiexec") == b"6\n"
            )
            for what in "its first", *(["a tiny run"] * len(repeats)):
                assert timed(f"{what} in {language}", tiny, "run", "-n", "4", *program) == b"6\n"

        run = "run", "-n", "1", "--parsable"
        array = *run, "--array", f"0-{CASES - 1}"
        each = "--name", "each", "--directory", "case{index}", "cp", field, "out"
        for attempt in repeats:
            timed("a folder each, while they run", sweep, *array, *each)
            assert all(client.wait(job).state == "completed" for job in client.select("each-*"))
            timed(
                "fetching the sweep", sweep, "result", "each-*", "--files", str(out := Path(scratch, f"out{attempt}"))
            )
            for index in range(CASES):
                assert (out / f"each-{index}/out").read_text() == (sweep / f"case{index}" / field).read_text()

        gate = client.run(["sh", "-c", f"until [ -e {scratch}/go ]; do sleep 1; done"], 1, directory=tiny).id
        for attempt in repeats:
            timed("a folder each, held back", sweep, *array, "--after", gate, *each)
            timed("one folder for all, held back", sweep, *array, "--after", gate, "cat", f"case{{index}}/{field}")
            for what in ["the large case"] * (not attempt) + ["the large case, with one file changed"]:
                (large / field).write_text(changed := random.randbytes(250).hex())
                timed(what, large, *run, "--after", gate, "--name", "large", "cp", field, "out")
        wanted = client.job("large").id
        for job in client.jobs({"queued"}):
            if job.id not in (gate, wanted):
                client.cancel(job.id)
        Path(scratch, "go").touch()
        assert client.wait(wanted).state == "completed"
        assert client.save_files(wanted, Path(scratch, "out"))[0].read_text() == changed


if __name__ == "__main__":
    main()
