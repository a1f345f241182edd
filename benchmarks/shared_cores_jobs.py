"""NumPy solvers for `shared_cores.py`. Each iteration is arithmetic for a fixed CPU time.

So whatever takes a job's core delays it, and a busy host that slows the core does not.
"""

import math
import time

import numpy as np

import ebbtide

STEP_S = 5e-5


def orbit(particles, steps):
    angle, momentum = particles
    end = time.thread_time() + steps * STEP_S
    while time.thread_time() < end:
        momentum += 0.9 * np.sin(angle)
        angle += momentum
        angle -= 2 * math.pi * np.floor(angle / (2 * math.pi))


class Solver(ebbtide.Job):
    """In each of `phases`, the blocks compute and reduce. Then block 0 alone takes `serial` steps.

    Work rises across the blocks from `1 - tilt` to `1 + tilt` times `steps`. From iteration 3 on it is
    `later` times more.
    """

    def __init__(self, blocks, steps, phases=1, serial=0, tilt=0.0, later=1):
        self.blocks, self.steps, self.phases = blocks, steps, phases
        self.serial, self.tilt, self.later = serial, tilt, later

    def setup(self, block):
        return np.random.default_rng(block.index).uniform(0, 6, (2, 2048))

    def step(self, block, state):
        weight = 1 + self.tilt * (2 * block.index / (block.count - 1) - 1)
        for _ in range(self.phases):
            orbit(state, self.steps * weight * (self.later if block.iteration >= 3 else 1))
            block.allreduce(float(state[0, 0]))
        if self.serial:
            orbit(state, self.serial * (block.index == 0))
            block.broadcast(float(state[0, 0]))
