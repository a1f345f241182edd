"""A job whose blocks do to their files whatever a seed draws, in every hook. The test adds a line that sets `SEED`.

Each block plays in folders of its own: some in the working directory, which hold shipped files, and some in `TMPDIR`.
Run as a script, it does the same with no Ebbtide, and prints what it saw.
"""

import json
import mmap
import os
import random
import shutil
import stat
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from mpi4py import MPI

import ebbtide

SEED, BLOCKS, FOLDERS = 0, 4, 4
SHIPPED = ("a", "b", "d/a")
FILES, SUBFOLDERS = (*SHIPPED, "c", "f", "d/b", "e/a"), ("d", "e", "d/e", "c")
# SEED is set here.


def described(folder):
    """All that a job can tell of the folder's contents, but for times."""
    found, first_names = {}, {}
    for path in sorted(Path(parent, name) for parent, folders, files in os.walk(folder) for name in folders + files):
        name, status = str(path.relative_to(folder)), path.lstat()
        contents = os.readlink(path) if path.is_symlink() else "" if path.is_dir() else path.read_bytes()
        first = name if path.is_symlink() else first_names.setdefault(status.st_ino, name)
        found[name] = f"{stat.filemode(status.st_mode)} {first} {contents}"
    return found


class Player:
    """Its public methods are the operations. Each returns what it did, and what came of that."""

    def __init__(self, name, folder):
        self.name, self.folder, self.streams, self.maps, self.seen = name, folder, [], [], []

    def _play(self, stage, count):
        self.draw = random.Random(f"{SEED} {self.name} {stage}")
        for operation in self.draw.choices(list(WEIGHTS), list(WEIGHTS.values()), k=count):
            self.words = [str(stage), operation]
            try:
                outcome = getattr(self, operation)()
            except (OSError, ValueError, IndexError) as error:
                outcome = type(error).__name__
            self.seen.append(f"{' '.join(self.words)}: {outcome}")
        self.seen.append(described(self.folder))

    def _any(self, *choices):
        self.words.append(repr(chosen := self.draw.choice(choices)).strip("'"))
        return chosen

    def _path(self, names=FILES):
        return Path(self.folder, self._any(*names))

    def _text(self):
        return self._any(f"{self.draw.randrange(1000)}\n")

    def _stream(self):
        return self.streams[self._any(*range(len(self.streams)))]

    def write(self):
        self._path().write_text(self._text())

    def append(self):
        with self._path().open("a") as file:
            file.write(self._text())

    def truncate(self):
        os.truncate(self._path(), self._any(0, 2, 9))

    def remove(self):
        self._path().unlink()

    def rename(self):
        self._path().replace(self._path())

    def copy(self):
        shutil.copy(self._path(), self._path())

    def link(self):
        os.link(self._path(), self._path())

    def symlink(self):
        self._path().symlink_to(self._any("a", "b", "d"))

    def chmod(self):
        self._path(FILES + SUBFOLDERS).chmod(self._any(0o700, 0o750, 0o777))

    def mkdir(self):
        self._path(SUBFOLDERS).mkdir()

    def rmtree(self):
        shutil.rmtree(self._path(SUBFOLDERS))

    def rename_folder(self):
        self._path(SUBFOLDERS).rename(self._path(SUBFOLDERS))

    def program(self):
        command = self._any("echo 1 >> {}", "echo 2 > {}", "rm {}", "mv {} {}", "cat {}")
        command = command.format(self._any(*FILES), self._any(*FILES))
        return subprocess.run(command, shell=True, cwd=self.folder, capture_output=True).stdout

    def open(self):
        how = {"encoding": self._any("utf-8", "latin-1"), "newline": self._any(None, "", "\r\n")}
        self.streams.append(self._path().open(self._any("w", "a", "x", "r", "r+", "w+", "a+"), **how))

    def print(self):
        print(self._text(), end="é", file=self._stream(), flush=True)

    def read(self):
        """Past the buffer, which holds what the file once had."""
        return os.pread(self._stream().fileno(), 1000, 0)

    def seek(self):
        self._stream().seek(0)

    def close(self):
        self._stream().close()

    def drop(self):
        self.streams.remove(self._stream())

    def map(self):
        with self._path().open("r+b") as file:
            self.maps.append(mmap.mmap(file.fileno(), 0)) if self.words[0] == "constructor" else None

    def poke(self):
        if (memory := self.maps[self._any(*range(len(self.maps)))]).size():
            before, memory[0] = memory[0], self._any(65, 66, 67)
            return before


WEIGHTS = {name: 1 for name in vars(Player) if name[0] != "_"} | {"write": 3, "open": 4, "print": 4, "read": 2}


def players_of(rank):
    players = [Player(name := f"local-{rank}-{number}", name) for number in range(FOLDERS)]
    for number in range(FOLDERS // 2):
        os.makedirs(folder := os.path.join(tempfile.gettempdir(), name := f"temporary-{rank}-{number}"), exist_ok=True)
        players.append(Player(name, folder))
    return players


def play(players, stage):
    for player in players:
        player._play(stage, 1 if isinstance(stage, int) else 6)


class Drawn(ebbtide.Job):
    """Steps until the file `until` exists."""

    blocks = BLOCKS

    def __init__(self, until):
        self.until, self.players = until, players_of(MPI.COMM_WORLD.Get_rank())
        play(self.players, "constructor")

    def setup(self, block):
        play(self.players, "setup")
        return {}

    def step(self, block, state):
        time.sleep(0.05)
        play(self.players, block.iteration)
        return block.allreduce(os.path.exists(self.until), "max")

    def result(self, block, state):
        seen = block.gather({player.name: player.seen for player in self.players})
        return seen and {name: one for part in seen for name, one in part.items()}


if __name__ == "__main__":
    everyone = [player for index in range(BLOCKS) for player in players_of(index)]
    for when in ("constructor", "setup", *range(int(sys.argv[1]))):
        play(everyone, when)
    print(json.dumps({player.name: player.seen for player in everyone}))
