"""Submitting a sweep and a large case, and fetching the sweep. Each is timed three times, as a command.

The sweep is 50 cases, of 2,350 files and 54 MB in all. The large case has 100,000 files of 500 bytes. No job runs while
a submission is timed. Every fetched file is checked, and so is a run of the large case after its last change.
"""

import os
import random
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from benchmarks.common import make_parser, warm_cluster

CASES = 50


def fill(folder: Path, files: int, size: int) -> None:
    """With digits, which compress about as well as a mesh in text does."""
    for number in range(files):
        (path := folder / f"processor{number // 1000}/{number // 50 % 20}/f{number % 50}").parent.mkdir(
            parents=True, exist_ok=True
        )
        path.write_text(random.randbytes(size // 2).hex())


def main() -> None:
    make_parser("sweeps", __doc__).parse_args()
    with warm_cluster(1, 2) as cluster, cluster.client() as client, tempfile.TemporaryDirectory() as scratch:
        sweep, large, field = Path(scratch, "sweep"), Path(scratch, "large"), "processor0/0/f1"
        for index in range(CASES):
            fill(sweep / f"case{index}", 47, 23_000)
        fill(large, 100_000, 500)

        def timed(what: str, folder: Path, *words: str) -> None:
            command, began = [sys.executable, "-m", "ebbtide", *words], time.monotonic()
            variables = os.environ | {"EBBTIDE_CLUSTER": str(cluster.directory)}
            subprocess.run(
                command, cwd=folder, env=variables, stdin=subprocess.DEVNULL, capture_output=True, check=True
            )
            print(f"{what}: {time.monotonic() - began:.2f} s", flush=True)

        (gates := Path(scratch, "gate")).mkdir()
        gate = client.run(["sh", "-c", f"until [ -e {scratch}/go ]; do sleep 1; done"], 1, directory=gates).id
        run = "run", "-n", "1", "--parsable", "--after", gate
        array = *run, "--array", f"0-{CASES - 1}"
        for _ in range(3):
            timed("a folder each", sweep, *array, "--name", "each", "--directory", "case{index}", "cp", field, "out")
            timed("one folder for all", sweep, *array, "--name", "all", "cat", f"case{{index}}/{field}")
            (large / field).write_text(changed := random.randbytes(250).hex())
            timed("the large case, with one file changed", large, *run, "--name", "large", "cp", field, "out")
        wanted = client.select("each-*", "larg[e]")
        for job in client.jobs({"queued"}):
            if job.id not in (gate, *wanted):
                client.cancel(job.id)
        Path(scratch, "go").touch()
        assert all(client.wait(job).state == "completed" for job in wanted)
        for attempt in range(3):
            timed(
                "fetching the sweep", sweep, "result", "each-*", "--files", str(out := Path(scratch, f"out{attempt}"))
            )
            for index in range(CASES):
                assert (out / f"each-{index}/out").read_text() == (sweep / f"case{index}" / field).read_text()
        assert client.save_files("large", Path(scratch, "out"))[0].read_text() == changed


if __name__ == "__main__":
    main()
