"""Jobs for the live tests to submit."""

import importlib
import os
import time

import numpy as np

import ebbtide


class Paced(ebbtide.Job):
    """An example, slowed down for as long as a file exists, so that a test has time to do things to it."""

    def __init__(self, example, params, brake):
        module, name = example.split(":")
        self.inner = getattr(importlib.import_module(f"ebbtide.examples.{module}"), name)(**params)
        self.blocks, self.brake = self.inner.blocks, brake
        self.constant, self.cache, self.result = self.inner.constant, self.inner.cache, self.inner.result

    def setup(self, block):
        return self.inner.setup(block)

    def step(self, block, state):
        if block.index == 0 and os.path.exists(self.brake):
            time.sleep(0.25)
        return self.inner.step(block, state)


class Bulky(ebbtide.Job):
    """State and constant data that are too large for ordinary links, and for the coordinator to store."""

    blocks = 12

    def __init__(self, brake):
        self.brake = brake

    def constant(self, block):
        return np.random.default_rng(block.index).random(1 << 18)

    def setup(self, block):
        return np.zeros(1 << 18)

    def step(self, block, state):
        if os.path.exists(self.brake):
            time.sleep(0.05)
        heard = block.exchange({(block.index + side) % self.blocks: state[-1] for side in (-1, 1)})
        state += block.constant + sum(heard.values()) % 1
        return block.iteration == 299


class Restless(ebbtide.Job):
    """Large blocks that change all of their state the moment that they start."""

    blocks = 8

    def __init__(self, iterations, uncopyable=False):
        self.iterations, self.uncopyable = iterations, uncopyable

    def setup(self, block):
        return {"u": np.zeros(1 << 20), "steps": []}

    def step(self, block, state):
        state["u"][::-1] += block.index + 1
        state["steps"].append(block.iteration)
        last = block.iteration + 1 == self.iterations
        if last and self.uncopyable and block.index == 5:
            state["steps"] = {1, 2}
        return last

    def result(self, block, state):
        total = block.allreduce(float(state["u"].sum()))
        state["u"][::-1] = 0
        return total


class Faulty(ebbtide.Job):
    blocks = 8

    def __init__(self, fault):
        self.fault = fault

    def setup(self, block):
        return {}

    def step(self, block, state):
        if block.iteration == 2 and block.index == 5:
            if self.fault == "raise":
                raise ValueError("the mesh is inside out")
            if self.fault == "unsendable":
                state["log"] = open(os.devnull)  # noqa: SIM115
            if self.fault == "mismatch":
                block.allreduce(1.0, "max")
            if self.fault == "deadlock":
                block.exchange({}, sources=[0])
            if self.fault == "segfault":
                os.abort()
        block.allreduce(1.0)
        return block.iteration == 100
