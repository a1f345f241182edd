"""Runs one peer several times, and appends a JSON line for each run to OUT: `run.py OUT KIND SIZE SMALL BIG RUNS`.

KIND is a mode of mpi_job.py, or torch. `benchmarks.resize` starts it, with the peer's settings in the environment.
"""

import json
import os
import shutil
import subprocess as sp
import sys
import tempfile
import time
from pathlib import Path

from stencil import T, now

out, kind, size = sys.argv[1:4]
small, big, runs = map(int, sys.argv[4:])
LIMIT = 60.0  # seconds, for any one stage


def read(d):
    path = Path(d, "log")
    return [json.loads(line) for line in path.read_text().split("\n")[:-1]] if path.exists() else []


def mpi(d, n, arg):
    sp.run(["mpiexec", "-n", str(n), sys.executable, "mpi_job.py", kind, d, size, str(arg)], check=True, timeout=LIMIT)


def torch(d, port):
    """A node is one agent with BIG-SMALL workers. Start at BIG, shrink, grow."""
    per, agents = big - small, []

    def agent():
        i = len(agents)
        conf = ",".join(filter(None, [f"is_host={int(i == 0)}", os.environ.get("RDZV")]))
        with open(f"{out}.{size}.agent{i}.err", "w") as errors:
            agents.append(
                sp.Popen(
                    [
                        "torchrun",
                        f"--nnodes={small // per}:{big // per}",
                        f"--nproc-per-node={per}",
                        "--max-restarts=20",
                        "--rdzv-backend=c10d",
                        f"--rdzv-endpoint=127.0.0.1:{port}",
                        "--rdzv-id=j",
                        "--local-addr=127.0.0.1",
                        f"--rdzv-conf={conf}",
                        *os.environ.get("TORCHRUN", "").split(),
                        "torch_job.py",
                        d,
                        size,
                    ],
                    stdout=sp.DEVNULL,
                    stderr=errors,
                )
            )

    def until(ok, what):
        end = now() + LIMIT
        while not ok(read(d)):
            if now() > end:
                raise TimeoutError(what)
            time.sleep(0.02)

    def settled(n, what):
        old = {e["pid"] for e in read(d) if "pid" in e}
        until(lambda lines: sum(e["n"] == n and e["pid"] not in old for e in lines if "n" in e) >= 3, what)
        time.sleep(T / 2)

    try:
        for _ in range(big // per):
            agent()
        settled(big, "start")
        agents[-1].terminate()
        settled(small, "shrink")
        agent()
        settled(big, "grow")
        Path(d, "stop").touch()
        until(lambda lines: "final" in lines[-1], "stop")
    finally:
        for p in agents:
            p.terminate()
        for p in agents:
            try:
                p.wait(5)
            except sp.TimeoutExpired:
                p.kill()


for i in range(runs):
    d, err = tempfile.mkdtemp(dir="/dev/shm"), None
    try:
        if kind in ("sleep", "solver"):
            mpi(d, big, 10)
        elif kind == "restart":
            for n in (small, big, small):
                mpi(d, n, 3)
        elif kind == "torch":
            torch(d, 29500 + i)
        else:
            mpi(d, small, big)
    except (sp.SubprocessError, TimeoutError) as e:
        err = f"{type(e).__name__}: {str(e)[-40:]}"
    with open(out, "a") as f:
        f.write(json.dumps({"err": err, "log": read(d)}) + "\n")
    shutil.rmtree(d)
    if err:
        break
