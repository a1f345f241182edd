"""`python -m tests.directory.call_costs` times file operations in microseconds, in ranks and in a plain process."""

import os
import shutil
import tempfile
import time
from contextlib import chdir
from pathlib import Path

import ebbtide


def costs():
    os.makedirs("out/deep")
    field, found = bytes(8 << 20), {}
    with open("out/deep/log", "ab", 0) as log:
        operations = {
            "append": (2000, lambda _: log.write(b"line\n")),
            "stat": (2000, lambda _: os.stat("out/deep/log")),
            "stat elsewhere": (2000, lambda _: os.stat(os.__file__)),
            "a new missing name": (1000, lambda n: os.path.exists(f"none-{n}")),
            "one missing name": (1000, lambda _: os.path.exists("none")),
            "read": (1000, lambda _: Path("out/deep/log").read_bytes()),
            "new file": (300, lambda n: Path(f"out/deep/{n}").write_bytes(b"x")),
            "remove": (300, lambda n: os.remove(f"out/deep/{n}")),
            "write 8 MiB, rename": (5, lambda n: (Path(f"{n}.new").write_bytes(field), os.rename(f"{n}.new", f"{n}"))),
        }
        for name, (count, operation) in operations.items():
            times = []
            for number in range(count):
                began = time.perf_counter()
                operation(number)
                times.append(time.perf_counter() - began)
            found[name] = round(sorted(times)[count // 2] * 1e6)
    return found


class Costs(ebbtide.Job):
    blocks = 2

    def setup(self, block):
        if block.index == 0:
            for number in range(5):
                Path(f"saved-{number}").write_bytes(bytes(8 << 20))
        return {}

    def step(self, block, state):
        return True

    def result(self, block, state):
        return None if block.index else costs() | overwriting()


def overwriting():
    times, field = [], bytes(8 << 20)
    for number in range(5):
        began = time.perf_counter()
        Path(f"saved-{number}").write_bytes(field)
        times.append(time.perf_counter() - began)
    return {"overwrite 8 MiB": round(sorted(times)[2] * 1e6)}


if __name__ == "__main__":
    from tests.data.rig import MODES, client_for, cluster_for

    with tempfile.TemporaryDirectory() as top, chdir(top):
        overwriting()
        for _ in range(3):
            print("plain", costs() | overwriting())
            shutil.rmtree("out")
    for mode in MODES:
        with (
            tempfile.TemporaryDirectory() as top,
            cluster_for(mode, Path(top)) as cluster,
            client_for(mode, cluster) as client,
        ):
            (project := Path(top, "project")).mkdir()
            (project / "job.py").write_text(Path(__file__).read_text().partition("\nif __name__")[0])
            for _ in range(3):
                print(mode, client.result(client.wait(client.submit(f"{project}/job.py:Costs").id, 200).id), flush=True)
