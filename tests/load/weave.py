"""The load's Python job. models.py says what it must give. Every value depends on all earlier ones of all blocks."""

import os
import random
import sys
import time
from pathlib import Path

import numpy as np

import ebbtide

P = 2_147_483_647
WIDTH = 4
TALLY = {"sum": 0}  # a module's global, which must move and be saved with its block


def report_edits(b, i, state):
    """Prints what `put` has sent. Block 0 removes once.txt, so it would print an edit that came twice twice."""
    if os.path.exists("knob.txt") and (knob := int(Path("knob.txt").read_text())) != state.get("knob"):
        print(f"K {b} {i} {knob}")
        state["knob"] = knob
    if b == 0 and os.path.exists("once.txt"):
        print(f"C {b} {i} {int(Path('once.txt').read_text())}")
        os.remove("once.txt")


class Weave(ebbtide.Job):
    """Keeps variables and an open file beside its state. It raises at iteration `trip`, until the time `mended`."""

    hidden = True

    def __init__(
        self, seed=1, salt=0, blocks=8, iterations=200, work=0.2, period=60, ballast=16, big=0, trip=-1, mended=0
    ):
        self.seed, self.salt, self.blocks, self.iterations = seed, salt, blocks, iterations
        self.work, self.period, self.ballast, self.big, self.trip, self.mended = (
            work,
            period,
            ballast,
            big,
            trip,
            mended,
        )
        self.own = self.log = None

    def setup(self, block):
        return {
            "x": self.seed + block.index,
            "n": 0,
            "u": np.zeros(4096, np.int64),
            "ballast": np.arange(self.ballast) + block.index,
        }

    def step(self, block, state):
        i, b, n, more = block.iteration, block.index, block.count, 0
        if self.hidden and self.own is None:
            self.own, self.log = 0, open(f"log-{b}.txt", "a")  # noqa: SIM115
            random.seed(self.seed * 1000 + b + i)
        hot = (i // self.period + self.seed) % 3
        time.sleep(self.work / n * (0.15, 1.0, 2.0 if b < n // 4 else 0.3)[hot])
        if i == self.trip and b == 1 and time.time() < self.mended:
            raise ValueError("tripped on purpose")
        block.send(state["x"], (b + 1) % n)
        left, total = block.recv(source=(b - 1) % n), block.allreduce(state["x"])
        if self.hidden:
            more = self.own + TALLY["sum"] + random.getrandbits(20)
        x = state["x"] = (state["x"] * 48271 + left * 7 + total + i + self.salt + more) % P
        if self.hidden:
            self.own, TALLY["sum"] = (self.own * 3 + x) % P, (TALLY["sum"] + x) % P
            self.log.write(f"{i} {x}\n")
        else:
            with open(f"log-{b}.txt", "a") as log:
                log.write(f"{i} {x}\n")
        report_edits(b, i, state)
        state["n"] += 1
        state["u"] += x
        state["ballast"][i * 4099 % self.ballast] += x
        if (i + b) % 5 == 0:
            block.emit({"x": x, "pad": np.full(self.big, x, np.int64)} if self.big else x)
        if i % 16 == 3:
            block.write("field", np.full(WIDTH, x, np.int64), (slice(b * WIDTH, (b + 1) * WIDTH),), (n * WIDTH,))
        if i % 16 == 7 and b % 3 == 0:
            with open(f"f-{i}-{b}.txt", "x") as file:
                file.write(str(x))
            if i >= 48:
                os.remove(f"f-{i - 48}-{b}.txt")
        if (i + b) % 3 == 0:
            print(f"O {b} {i} {x}")
        if (i + b) % 11 == 0:
            print(f"E {b} {i} {x}", file=sys.stderr)
        return i + 1 >= self.iterations

    def result(self, block, state):
        return block.gather(state["x"])


class Plain(Weave):
    hidden, state_only = False, True
