"""The job of `python -m benchmarks.copies`."""

import time

import numpy as np

import ebbtide


class Stir(ebbtide.Job):
    """Each step changes a share of the state, and then computes for `step_s` of processor time."""

    def __init__(self, blocks, mib, iterations, step_s, changing, meetings=1, sleep_s=0):
        self.blocks, self.words, self.iterations, self.step_s = blocks, mib << 17, iterations, step_s
        self.changing_words, self.meetings, self.sleep_s = int(changing * self.words), meetings, sleep_s

    def setup(self, block):
        words = np.random.default_rng(block.index).integers(1 << 62, size=self.words)
        return {"words": words, "first_sum": int(words.sum())}

    def step(self, block, state):
        state["words"][: self.changing_words] += block.allreduce(block.iteration)
        for meeting in range(self.meetings):
            if meeting:
                block.allreduce(0)
            until = time.thread_time() + self.step_s / self.meetings
            while time.thread_time() < until:
                sum(range(2000))
        if self.sleep_s:
            time.sleep(self.sleep_s)
        if block.index == 0:
            print(block.iteration, time.time(), flush=True)
        return block.iteration == self.iterations - 1

    def result(self, block, state):
        """How many blocks have just what an undisturbed run would have added."""
        added = self.changing_words * self.blocks * sum(range(self.iterations))
        return block.allreduce(int((int(state["words"].sum()) - state["first_sum"] - added) % 2**64 == 0))
