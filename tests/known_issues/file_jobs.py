"""Jobs for `test_runtime`. They stand apart because that module imports variables that no restore can bring back."""

import ctypes
import os
import subprocess
import time
from pathlib import Path

import ebbtide
from ebbtide.protocol.files import OTHER_BYTES


class LogsFromC(ebbtide.Job):
    blocks = 1

    def __init__(self, until):
        self.until, self.libc = until, ctypes.CDLL(None)

    def cache(self, block):
        self.log = self.libc.creat(b"log.txt", 0o644)

    def setup(self, block):
        return {}

    def step(self, block, state):
        time.sleep(0.02)
        self.libc.write(self.log, b"x", 1)
        return os.path.exists(self.until)


class ListsInAShell(ebbtide.Job):
    blocks = 1

    def __init__(self, until):
        self.until = until

    def setup(self, block):
        Path("frame").write_bytes(bytes(OTHER_BYTES + 1))
        return {}

    def step(self, block, state):
        time.sleep(0.02)
        return os.path.exists(self.until)

    def result(self, block, state):
        return subprocess.run(["test", "-e", "frame"]).returncode == 0
