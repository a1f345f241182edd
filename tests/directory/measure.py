"""Times the work on a job's files, without the tracer: python -m tests.directory.measure"""

import os
import tempfile
import time
from collections import defaultdict
from contextlib import contextmanager
from pathlib import Path

from ebbtide.base.folders import remove_tree
from ebbtide.snapshot.file_events import Write
from tests.directory.rig import Job

times = defaultdict(list)


@contextmanager
def timed(name, count=1):
    began = time.perf_counter()
    yield
    times[name].append((time.perf_counter() - began) / count * 1e3)


def measure(top, mode, label, files):
    job, label = Job(top, mode), f"{mode}, {label}:"
    for name, data in files.items():
        job.ranks[0].write(name, data)
    with timed(f"{label} the pause"):
        finish = job.mark()
    with timed(f"{label} store all"):
        finish()
    job.ranks[0].overwrite("0", files["0"][:1])
    with timed(f"{label} store after one write"):
        job.save()
    watcher, path = job.ranks[0].files, f"{job.ranks[0].cwd}/0"
    with timed(f"{mode}: hear of a write", 1000):
        for _ in range(1000):
            watcher.before(Write(path, path, 0, 1))(0)
    with timed(f"{label} move"):
        job.move(0)
    with timed(f"{label} roll back"):
        job.restart()
    with timed(f"{label} write all anew"):
        for name, data in files.items():
            job.ranks[0].write(name, data[::-1] if len(data) < 1000 else data)
    remove_tree(top / "shared/job")
    with timed(f"{label} restore from the store"):
        job.restart()
    assert all(job.ranks[0].read(name) == data for name, data in files.items())


if __name__ == "__main__":
    sizes = {"a line": (1, 50), "256 MiB": (4, 64 << 20), "10,000 files": (10_000, 100)}
    for _ in range(3):
        for each in ("shared", "private"):
            for kind, (number, size) in sizes.items():
                with tempfile.TemporaryDirectory() as folder:
                    measure(Path(folder).resolve(), each, kind, {str(name): os.urandom(size) for name in range(number)})
    for what, found in times.items():
        print(f"{what:55} {min(found):9.3f} to {max(found):9.3f} ms")
