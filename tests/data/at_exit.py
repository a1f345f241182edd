"""Jobs that leave the last of their output to the end of the process."""

import atexit
import gc
from pathlib import Path

from tests.data.common_files import Writes


def note(name, text):
    with open(name, "a") as file:
        print(text, file=file)


class Recorder:
    def __init__(self, name):
        self.file, self.rows = open(name, "w"), 0  # noqa: SIM115

    def __del__(self):
        if not self.file.closed:
            print(self.rows, file=self.file)


class WritesAtExit(Writes):
    def cache(self, block):
        self.name, self.steps = f"handlers-{block.index}", 0
        atexit.register(self.save)
        return Recorder(f"built-{block.index}")

    def setup(self, block):
        self.recorder, self.farewell = Recorder(f"set-up-{block.index}"), Farewell(f"end-{block.index}")
        atexit.register(note, self.name, text="first")
        atexit.register(block.Barrier)
        atexit.register(next, (number for number in range(3)))
        atexit.unregister(atexit.register(Path("unregistered").touch))
        return {}

    def write(self, block, state):
        self.steps = self.recorder.rows = block.cache.rows = block.iteration + 1
        if block.index == 0:
            gc.collect()

    def save(self):
        note(self.name, self.steps)


class Farewell:
    def __init__(self, name):
        self.name = name

    def __del__(self):
        note(self.name, "end")
