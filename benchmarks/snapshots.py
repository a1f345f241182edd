"""Times what tracing costs a rank, and each part of saving and restoring it. Run it on one core, as a worker is."""

import argparse
import asyncio
import os
import statistics
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from contextlib import contextmanager

from ebbtide.snapshot.buffer import Buffer
from ebbtide.snapshot.host import this_host
from ebbtide.snapshot.rank import Rank
from ebbtide.snapshot.setup import Command, Mode, Setup
from ebbtide.snapshot.template import Template

ENV = {"OPENBLAS_NUM_THREADS": "1"}
LIBRARIES = "import os, sys, threading, time, numpy, scipy.sparse.linalg\n"
FORK = "from ebbtide.snapshot.forking import serve_forks\nserve_forks()\n"
SOLVER = """
threading.Thread(target=time.sleep, args=[999]).start()
state = numpy.ones(int(sys.argv[-1]) << 17)
os.write(1, b"ready")
"""
CALLS = """
import os, time
out, into = os.pipe()
file = os.open("log", os.O_WRONLY | os.O_CREAT)
calls = {
    "getppid": os.getppid,
    "clock": time.monotonic,
    "stat": lambda: os.stat(os.__file__),
    "write to stdout": lambda: os.write(1, b""),
    "write to a pipe": lambda: os.write(into, b"x"),
    "write to a file": lambda: os.write(file, b"x"),
}
found = []
for name, call in calls.items():
    began = time.perf_counter()
    for _ in range(10000):
        call()
    found.append(f"{name} {(time.perf_counter() - began) * 100:.2f}")
os.write(1, "; ".join(found).encode())
"""


class Watcher:
    def before_capture(self):
        pass

    def before(self, event):
        pass


class Stopwatch(defaultdict):
    @contextmanager
    def __call__(self, name):
        began = time.perf_counter()
        yield
        self[name].append(1e3 * (time.perf_counter() - began))

    def __str__(self):
        return "; ".join(f"{name} {statistics.median(times):.1f}" for name, times in self.items())


async def main(mode, folder):
    out, into = os.pipe()

    def setup():
        home = tempfile.mkdtemp(dir=folder)
        return Setup(
            number=0, mode=mode, home=home, job_folder=f"{folder}/job", given={1: into, 2: into}, watcher=Watcher()
        )

    async def start(code, *arguments, template=None):
        command = Command([sys.executable, "-c", code, *arguments], ENV, setup().inside(f"{folder}/job"))
        rank = await Rank.start(setup(), command, template)
        return rank, (await asyncio.to_thread(os.read, out, 999)).decode()

    os.mkdir(f"{folder}/job")
    plain = subprocess.check_output([sys.executable, "-c", CALLS], cwd=folder, text=True)
    print("microseconds, untraced:", plain)
    rank, printed = await start(CALLS)
    await rank.kill()
    print("microseconds:", printed)

    timed, template = Stopwatch(list), Template([sys.executable, "-c", LIBRARIES + FORK + SOLVER], ENV)
    for name, source in [("forked", template), ("executed", None)] * 5:
        with timed(name):
            rank, _ = await start(LIBRARIES + SOLVER, "0", template=source)
        await rank.kill()
    template.close()
    print("ms to start:", timed)

    for mebibytes, repeats in (0, 30), (256, 5):
        rank, _ = await start(LIBRARIES + SOLVER, str(mebibytes))
        timed = Stopwatch(list)
        with timed("prepare"):
            await rank.prepare(buffer := Buffer())
        for _ in range(repeats):
            with timed("freeze"):
                await rank.freeze()
            with timed("capture"):
                await rank.capture()
            with timed("copy"):
                image = await rank.copy(buffer)
            rank.thaw()
        for _ in range(5):
            await rank.kill()
            with timed("restore"):
                rank = await Rank.restore(setup(), image, lambda file: file.path)
        await rank.kill()
        print(f"ms for {len(image.pages) >> 20} MiB:", timed)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--mode", choices=[Mode.NAMESPACES.value, Mode.PLAIN.value], default=this_host().mode.value)
    with tempfile.TemporaryDirectory() as scratch:
        asyncio.run(main(Mode(parser.parse_args().mode), scratch))
