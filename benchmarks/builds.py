"""Times jobs with heavy builds from `submit` to their end: `python -m benchmarks.builds`."""

import subprocess
import tempfile
import time
from pathlib import Path

from tests.conftest import quick_cluster

C = """#include <stdlib.h>
void **head;
void build(void) { for (int k = 0; k < 100000; k++) { void **n = calloc(4, 8); *n = head; head = n; } }
"""
BUILDS = {
    "plain": "pass",
    "files": "[Path(f'{k}.txt').write_text('x') for k in range(2000)]",
    "sqlite": "d = sqlite3.connect('a.db'); d.executescript('drop table if exists t; create table t(a)'); "
    "d.executemany('insert into t values(?)', zip(range(200000))); d.commit(); d.close()",
    "c": "self.c = ctypes.CDLL('./k.so'); self.c.build()",
}
JOB = """import ctypes, sqlite3, ebbtide
from pathlib import Path
class J(ebbtide.Job):
    blocks = 8
    def __init__(self): {}
    def setup(self, block): return dict()
    def step(self, block, state): return block.iteration == 9
"""

if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as top, quick_cluster(Path(top)) as cluster, cluster.client() as client:
        for name, build in BUILDS.items():
            (folder := Path(top, name)).mkdir()
            (folder / "j.py").write_text(JOB.format(build))
            subprocess.run("cc -shared -fPIC -xc - -o k.so", shell=True, cwd=folder, input=C.encode(), check=True)
            began = time.monotonic()
            job = client.submit(f"{folder}/j.py:J", workers=4, policy="fixed", include=["k.so"])
            job = client.wait(job.id, 100)
            print(name, job.state, f"{time.monotonic() - began:.2f} s", job.error or "")
