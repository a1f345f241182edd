"""What a job that computes almost nothing costs, from its command to its end. Every answer is checked.

The job is the heat example, with 8 blocks on 4 workers. Processor time is all that the usable cores have spent, so
run this on idle ones.
"""

import contextlib
import os
import re
import subprocess
import sys
import time
from collections.abc import Iterator
from pathlib import Path

import ebbtide
from benchmarks.common import make_parser, until, warm_cluster
from ebbtide.examples import heat

TARGET, PARAMS = f"{heat.__file__}:Heat", {"size": 64, "blocks": 8, "iterations": 10}


def busy_s() -> float:
    lines = re.findall(r"^cpu(\d+) (\d+) (\d+) (\d+)", Path("/proc/stat").read_text(), re.M)
    ticks = sum(sum(map(int, times)) for cpu, *times in lines if int(cpu) in os.sched_getaffinity(0))
    return ticks / os.sysconf("SC_CLK_TCK")


@contextlib.contextmanager
def timed(what: str) -> Iterator[None]:
    began, used_s = time.monotonic(), busy_s()
    yield
    print(f"{what}: {time.monotonic() - began:.2f} s, and {busy_s() - used_s:.2f} s of processor time", flush=True)


def main() -> None:
    make_parser("small_job", __doc__).parse_args()
    with timed("ebbtide.run"):
        answer = ebbtide.run(heat.Heat, **PARAMS).result
    assert answer["error"] < 1e-5
    with timed("ebbtide check"):
        options = [f"--param={name}={value}" for name, value in PARAMS.items()]
        command = [sys.executable, "-c", "from ebbtide.cli.main import main; main()", "check", TARGET, *options]
        subprocess.run(command, check=True, capture_output=True)
    with warm_cluster(1, 4) as cluster, cluster.client() as client:
        until("a machine", lambda: [machine for machine in client.machines() if machine.state == "up"])
        for which in "first", "second":
            with timed(f"a cluster's {which} job"):
                job = client.wait(client.submit(TARGET, PARAMS, workers=4, policy="fixed").id).id
            assert client.result(job) == answer
            stored = (path for path in (cluster.directory / "checkpoints").rglob("*") if path.is_file())
            print(f"  the store holds {sum(path.stat().st_size for path in stored) >> 20} MiB")


if __name__ == "__main__":
    main()
