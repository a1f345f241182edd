"""The demo's job, whose load `benchmarks.quiet` holds in a lull and then in a swell."""

from pathlib import Path

from ebbtide.examples.integrate import Integrate


class HeldSweep(Integrate):
    def __init__(self, swell_file, **params):
        super().__init__(**params | {"period": 1, "iterations": 10**9})
        self.swell_file = swell_file

    def step(self, block, state):
        if Path(self.swell_file).exists():
            self.hot = 1.0
        return super().step(block, state)
