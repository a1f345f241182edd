"""An MPI program whose ranks take turns to do what a seed draws, to the same few names. It prints what they saw.

Each rank also holds a log open and a file mapped, and never flushes them, while the others rename those.

    drawn_turns.py SEED UNTIL     UNTIL is a number of steps, or a file whose appearance ends the run
"""

import hashlib
import mmap
import os
import random
import shutil
import stat
import sys
from pathlib import Path

from mpi4py import MPI

WORLD = MPI.COMM_WORLD
SHIPPED = "a", "b", "d/a"
FILES, FOLDERS = (*SHIPPED, "c", "d/b", "e/a"), ("d", "e", "d/e")


def described(folder):
    """All that a program can tell of the folder's contents, but for times."""
    found = {}
    for path in sorted(Path(parent, name) for parent, folders, files in os.walk(folder) for name in folders + files):
        contents = os.readlink(path) if path.is_symlink() else "" if path.is_dir() else path.read_bytes()
        found[str(path.relative_to(folder))] = f"{stat.filemode(path.lstat().st_mode)} {contents}"
    return found


class Turn:
    """Its public methods are the operations."""

    def __init__(self, draw):
        self._draw, self._text = draw, f"{draw.randrange(100, 1000)}\n"

    def _path(self, names=FILES):
        return Path("common", self._draw.choice(names))

    def write(self):
        self._path().write_text(self._text)

    def append(self):
        with self._path().open("a") as file:
            file.write(self._text)

    def overwrite(self):
        with self._path().open("r+") as file:
            file.write(self._text)

    def replace(self):
        Path("common/draft").write_text(self._text)
        Path("common/draft").replace(self._path())

    def truncate(self):
        os.truncate(self._path(), self._draw.choice([0, 2, 9]))

    def remove(self):
        self._path().unlink()

    def rename(self):
        self._path().replace(self._path())

    def link(self):
        os.link(self._path(), self._path())

    def symlink(self):
        self._path().symlink_to(self._draw.choice(["a", "b"]))

    def chmod(self):
        self._path().chmod(self._draw.choice([0o600, 0o750]))

    def mkdir(self):
        self._path(FOLDERS).mkdir()

    def remove_folder(self):
        shutil.rmtree(self._path(FOLDERS))

    def rename_folder(self):
        self._path(FOLDERS).rename(self._path(FOLDERS))

    def rotate_held_file(self):
        """Another file gets its name."""
        folder, kind = Path(f"held-{self._draw.randrange(WORLD.size)}"), self._draw.choice(["log", "map"])
        number = int((pointer := folder / f"{kind}.number").read_text())
        (folder / f"{kind}.{number}").replace(folder / f"{kind}.{(number + 1) % 3}")
        (folder / f"{kind}.{number}").write_text(self._text)
        pointer.write_text(str((number + 1) % 3))


WEIGHTS = {name: 1 for name in vars(Turn) if name[0] != "_"} | {"write": 3, "replace": 2, "rotate_held_file": 3}


def hold_files():
    (folder := Path(f"held-{WORLD.rank}")).mkdir()
    for kind in "log", "map":
        (folder / f"{kind}.number").write_text("0")
    (folder / "map.0").write_bytes(bytes(16))
    with open(folder / "map.0", "r+b") as file:
        return open(folder / "log.0", "wb", buffering=0), mmap.mmap(file.fileno(), 0)


def main(seed, until):
    (log, mapped), step, is_over = hold_files(), 0, False
    WORLD.barrier()
    while not is_over:
        draw, step, done = random.Random(f"{seed} {step}"), step + 1, None
        if WORLD.rank == draw.randrange(WORLD.size):
            operation = draw.choices(list(WEIGHTS), list(WEIGHTS.values()))[0]
            try:
                done = f"{operation}: {getattr(Turn(draw), operation)()}"
            except OSError as error:
                done = f"{operation}: {type(error).__name__}"
        WORLD.barrier()
        log.write(b"%d\n" % step)
        mapped[step % 16] = (mapped[step % 16] + step) % 256
        seen = hashlib.sha1(repr(described("common")).encode()).hexdigest()[:8]
        if report := WORLD.gather((done, seen)):
            print(step, report, flush=True)
        is_over = WORLD.bcast(step == int(until) if until.isdecimal() else os.path.exists(until))
    log.close(), mapped.close()


if __name__ == "__main__":
    main(*sys.argv[1:])
