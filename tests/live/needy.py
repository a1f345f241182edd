"""A job that tells what its blocks were given."""

import os
import sys
import time

import numpy as np
import threadpoolctl

import ebbtide


class Needy(ebbtide.Job):
    blocks = 2

    def __init__(self, brake=""):
        self.brake = brake

    def setup(self, block):
        return np.random.default_rng(block.index).random((200, 200))

    def step(self, block, state):
        square = state @ state
        state[:] = square / square.max() + np.eye(len(state))
        if os.path.exists(self.brake):
            time.sleep(0.2)
        return block.iteration == 150

    def result(self, block, state):
        threads = {library["num_threads"] for library in threadpoolctl.threadpool_info()}
        return block.gather((sorted(threads), sys.prefix, getattr(sys.modules.get("flavour"), "NAME", None)))
