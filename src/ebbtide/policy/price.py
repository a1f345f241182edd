"""What a second of a job's time is worth, in worker-seconds.

With a price p on time, the best size n for an iteration is the one with the least (n + p) * time. One price over light
and heavy work alike gives the lowest bill for a given finish: the job outgrows its fixed size when that buys time
cheaply, and spends the time when shrinking saves most. The future is unknown, so the past stands in for it.
"""

import math

import numpy as np
from numpy.typing import NDArray

from ebbtide.policy.sizes import Sizes

PRICES = np.geomspace(1e-3, 10, 24)  # in units of the fixed size


def price_for(load: float, sizes: Sizes, works_s: NDArray[np.float64], counts: NDArray[np.float64]) -> float:
    """The price at which `counts` iterations of `works_s` would together run at `load`."""
    fixed = sizes.workers[sizes.fixed]
    times_s = sizes.times_s(works_s[:, None])
    best = ((sizes.workers + fixed * PRICES[:, None, None]) * times_s).argmin(axis=2)
    loads = times_s[np.arange(len(works_s)), best] @ counts / (counts @ np.asarray(sizes.allowed_s(works_s)))
    rising = np.arange(len(PRICES)) * 1e-9 - loads
    return float(fixed) * math.exp(np.interp(-load, rising, np.log(PRICES)))
