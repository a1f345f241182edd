# habit: the ranks fill one mapped file in a new folder, which rank 0 renames into place, links to, and later removes
import mmap
import os
import shutil
import sys
import time
import zlib
from pathlib import Path

from mpi4py import MPI

world, value = MPI.COMM_WORLD, 0
for step in range(0, int(sys.argv[1]), 4):
    if world.rank == 0:
        os.mkdir("draft")
        Path("draft/field").write_bytes(bytes(4096 * world.size))
    world.Barrier()
    with open("draft/field", "r+b") as file, mmap.mmap(file.fileno(), 0) as field:
        for part in range(4):
            field[4096 * world.rank + part] += (value + world.rank + part) % 251
            time.sleep(float(sys.argv[2]))
    world.Barrier()
    if world.rank == 0:
        os.rename("draft", f"restart{step}")
        os.symlink(f"restart{step}", "next")
        os.replace("next", "latest")
        shutil.rmtree(f"restart{step - 8}", ignore_errors=True)
    world.Barrier()
    value = zlib.crc32(Path("latest/field").read_bytes(), value)
print(f"[{world.rank}] end: {value}")
