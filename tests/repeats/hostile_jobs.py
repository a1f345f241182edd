"""Jobs for `test_hostile_jobs.py`, which make life hard for the search for hidden state."""

import os
import subprocess
import time
from multiprocessing.shared_memory import SharedMemory

import ebbtide
from ebbtide.runtime.repeats.survey import Survey


class LeavesThingsBehind(ebbtide.Job):
    """Each process that runs a step makes shared memory and starts a daemon. Their names tell workers from repeats."""

    blocks = 4

    def __init__(self, name):
        self.name, self.memory, self.daemon = name, None, None

    def setup(self, block):
        return {}

    def step(self, block, state):
        if self.memory is None:
            name = f"{self.name}-{'repeat' if '/repeat-' in os.readlink('/proc/self/cwd') else 'worker'}"
            self.memory = SharedMemory(f"{name}-{os.getpid()}", create=True, size=8)
            self.daemon = subprocess.Popen([name, "600"], executable="sleep", start_new_session=True)
        time.sleep(0.01)


class PausedInItsSurveys(ebbtide.Job):
    """Hidden state appears late, after the worker has lost its core for a while in its first surveys."""

    blocks, rate = 4, 1.0

    def __init__(self):
        look, pauses_s = Survey.look, iter([0.2, 0.2])

        def paused_look(survey, *arguments):
            time.sleep(next(pauses_s, 0.0))
            look(survey, *arguments)

        Survey.look = paused_look

    def setup(self, block):
        return {"x": 0.0}

    def step(self, block, state):
        state["x"] += self.rate
        if block.iteration == 40:
            self.rate = 0.5
        return block.iteration == 59
