"""An MPI program like the jobs of `writers.py`. It also appends to each further file that it is given."""

import os
import sys
import tempfile
import time
from pathlib import Path

from mpi4py import MPI

world, (_, end, *others), steps = MPI.COMM_WORLD, sys.argv, 0
(count := Path(os.environ["TMPDIR"], "count")).write_text("0")
with open(f"log-{world.rank}", "w", 1) as log, tempfile.TemporaryFile() as scratch:
    while not world.allreduce(int(os.path.exists(end))):
        time.sleep(0.05)
        assert int(count.read_text()) == steps == scratch.tell()
        count.write_text(str(steps + 1)), scratch.write(b"."), print(steps, file=log)
        for path in others:
            with open(path, "a") as other:
                print(steps, file=other)
        if os.path.exists(f"{end}.fail") and others and os.path.isabs(others[0]):
            world.Abort(3)
        steps += 1
if world.rank == 0:
    print(steps)
