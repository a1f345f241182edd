"""run.py OUT LABEL KIND SIZE SMALL BIG [RUNS]: appends one JSON line a run to OUT. Start it with box.sh.
KIND: busy sleep solver restart restart-fsync spawn prespawn torch dask. Extra torchrun flags: $TORCHRUN."""

import itertools
import json
import os
import shutil
import signal
import subprocess as sp
import sys
import tempfile
import time
from pathlib import Path

from stencil import T, log, now

out, label, kind, size = sys.argv[1:5]
small, big, runs = map(int, ([*sys.argv[5:], "3"])[:3])
LIMIT = float(os.environ.get("LIMIT", 60))


def read(d):
    path = Path(d, "log")
    return [json.loads(line) for line in path.read_text().split("\n")[:-1]] if path.exists() else []


def mpi(d, n, arg):
    sp.run(["mpiexec", "-n", str(n), sys.executable, "mpi_job.py", kind, d, size, str(arg)], check=True, timeout=LIMIT)


def torch(d, port):
    """A node is one agent with BIG-SMALL workers. Start at BIG, shrink, grow, SIGKILL one worker."""
    per, agents = big - small, []

    def agent():
        i = len(agents)
        conf = ",".join(filter(None, [f"is_host={int(i == 0)}", os.environ.get("RDZV")]))
        with open(f"{out}.{label}.{size}.agent{i}.err", "w") as errors:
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
        if not os.environ.get("NOKILL"):
            log(d, killed=now())
            os.kill(int(Path(d, "pid3").read_text()), signal.SIGKILL)
            settled(big, "kill")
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
    d, err, t0 = tempfile.mkdtemp(dir=None if kind == "restart-fsync" else "/dev/shm"), None, now()
    try:
        if kind in ("busy", "sleep", "solver"):
            mpi(d, big, 10)
        elif kind.startswith("restart"):
            for n in (small, big, small):
                mpi(d, n, 3)
        elif kind == "torch":
            torch(d, 29500 + i)
        elif kind == "dask":
            sp.run([sys.executable, "dask_job.py", d, size, str(small), str(big)], check=True, timeout=LIMIT)
        else:
            mpi(d, small, big)
    except (sp.SubprocessError, TimeoutError) as e:
        err = f"{type(e).__name__}: {str(e)[-40:]}"
    lines = read(d)
    with open(out, "a") as f:
        f.write(json.dumps(dict(label=label, kind=kind, size=size, small=small, big=big, err=err, log=lines)) + "\n")
    shutil.rmtree(d)
    it = [e for e in lines if "t" in e]
    print(
        label,
        size,
        small,
        big,
        err,
        f"{now() - t0:.0f}s",
        *(f"{b['n']}:{b['t'] - a['t']:.3f}" for a, b in itertools.pairwise(it)),
        flush=True,
    )
    if err:
        break
