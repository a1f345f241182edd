"""A sweep of adaptive integrals: for each of many decay rates a, the integral of exp(-a x) cos(w x) over [0, 1].

Each iteration takes another frequency w, and the work is about proportional to it. It rises from `frequency` to
`swing` times that, and falls again, every `period` iterations. The first `hot` part of the blocks stays at the highest
frequency, which makes a hot spot whenever the others fall. Every block emits its integrals as it goes.
"""

from collections.abc import Callable
from functools import partial
from typing import Any

import numpy as np

from ebbtide import Block, Job, Sweep

NODES, WEIGHTS = np.polynomial.legendre.leggauss(5)
MAX_HALVINGS = 22


class Integrate(Job):
    """Computes the integrals, with each block holding some of the decay rates."""

    def __init__(
        self,
        cases: int = 256,
        blocks: int = 128,
        iterations: int = 60,
        frequency: float = 200.0,
        swing: float = 20.0,
        period: int = 60,
        tolerance: float = 1e-8,
        hot: float = 0.0,
    ) -> None:
        self.sweep = Sweep(np.linspace(0.5, 4, cases).tolist(), blocks)
        self.blocks, self.iterations, self.tolerance = blocks, iterations, tolerance
        self.frequency, self.swing, self.period, self.hot = frequency, swing, period, hot

    def setup(self, block: Block) -> Any:
        return {"sums": np.zeros(len(self.sweep.share(block))), "error": 0.0, "evaluations": 0}

    def step(self, block: Block, state: Any) -> bool:
        level = 1 if block.index < self.hot * block.count else np.sin(np.pi * block.iteration / self.period) ** 2
        w = float(self.frequency * self.swing**level)
        rates = np.array(self.sweep.share(block))
        integrals = np.zeros_like(rates)
        waves = int(w / (2 * np.pi)) + 1  # over a panel of several waves, the halves can agree with it by chance
        for case, rate in enumerate(rates):
            integrals[case], evaluations = integrate(partial(damped_wave, rate, w), self.tolerance, waves)
            state["evaluations"] += evaluations
        exact = ((np.exp(1j * w - rates) - 1) / (1j * w - rates)).real
        state["error"] = max(state["error"], float(np.abs(integrals - exact).max()))
        state["sums"] += integrals
        block.emit({"frequency": w, "rates": rates, "integrals": integrals})
        return block.iteration + 1 >= self.iterations

    def result(self, block: Block, state: Any) -> Any:
        return {
            "total": block.allreduce(float(state["sums"].sum())),
            "evaluations": block.allreduce(state["evaluations"]),
            "error": block.allreduce(state["error"], "max"),
        }


def damped_wave(rate: float, frequency: float, x: Any) -> Any:
    return np.exp(-rate * x) * np.cos(frequency * x)


def integrate(function: Callable[[Any], Any], tolerance: float, panels: int) -> tuple[float, int]:
    """Halve each panel of [0, 1] until its halves agree with it. Return the integral and the evaluations made."""

    def gauss(starts: Any, width: float) -> Any:
        return (function(starts[:, None] + width / 2 * (NODES + 1)) * WEIGHTS).sum(axis=1) * (width / 2)

    starts, width = np.arange(panels) / panels, 1 / panels
    whole, total, evaluations = gauss(starts, width), 0.0, panels * len(NODES)
    for _ in range(MAX_HALVINGS):
        width /= 2
        starts = np.stack([starts, starts + width])
        halves = gauss(starts.ravel(), width).reshape(2, -1)
        evaluations += halves.size * len(NODES)
        rough = np.abs(halves.sum(axis=0) - whole) > tolerance * width
        total += float(halves[:, ~rough].sum())
        if not rough.any():
            return total, evaluations
        starts, whole = starts[:, rough].ravel(), halves[:, rough].ravel()
    raise ArithmeticError(f"no agreement to {tolerance} after {MAX_HALVINGS} halvings")
