"""The size of a job that keeps a whole core for each worker, and so can save only by having fewer workers.

Its *load* at some size is the time that an iteration would take there, over the time that it may take. As for jobs
that share, the two thresholds follow its slack.
"""

import math

import numpy as np

from ebbtide.autoscale.policy import MOST_CORES, Recommendation, Situation
from ebbtide.autoscale.thresholds import MARGIN, NOTICE_S
from ebbtide.model.load import Load

HORIZON_S = 200.0  # spare slack is spent, and missing slack is won back, over this long
BAND = 0.04  # from the middle to each threshold
SPARE_S = 10.0  # of slack is kept beyond what a smaller size needs, or noise would drive the job from that at once
LEAST_GAIN = 0.03  # of its cost, for a job to shrink; and of its time, for it to grow


class WholeCores:
    """Chooses the cheapest size that keeps pace."""

    def __init__(self) -> None:
        self._resized_at = -math.inf

    def decide(self, load: Load, situation: Situation, work_s: float) -> Recommendation:
        """`work_s` is the moving average of an iteration's parallel work."""
        fixed, size, slack_s = situation.limits.workers, situation.asked, situation.slack_s(load)
        sizes = np.frombuffer(load.curve.sizes, "<u2").astype(int)
        shares = np.frombuffer(load.curve.shares, "<f4") * load.miss
        allowed_s = situation.limits.stretch * (load.serial_s + load.credit_s + work_s * load.fixed_share)
        loads = (load.serial_s + load.overhead_s + work_s * shares) / allowed_s
        present = float(np.interp(size, sizes, loads))
        spare_s = slack_s - MARGIN * situation.elapsed_s
        middle = max(1 + spare_s / HORIZON_S, 1 / MOST_CORES)
        lower, upper = middle * (1 - BAND), middle * (1 + BAND)

        # The slack must last for one boot, even if the job suddenly needs its whole fixed size.
        fewest = min(math.ceil(fixed * (1 - spare_s / (situation.boot_s + NOTICE_S))), fixed)
        fewest = situation.clamp(max(fewest, situation.memory_floor(load)))
        smallest = math.ceil(fixed * (1 - (spare_s - SPARE_S) / (situation.boot_s + NOTICE_S)))  # that it shrinks to
        most = max(situation.clamp(math.ceil(MOST_CORES * fixed) if slack_s < 0 else fixed), fewest)
        is_allowed = (sizes >= max(fewest, min(smallest, size, fixed))) & (sizes <= most)
        # A new size must keep pace by itself, or the job would have to leave it once its slack was spent.
        costs = np.where(is_allowed & (loads <= min(middle, 1)), sizes * loads, np.inf)
        if not np.isfinite(costs.min()):
            is_fast = is_allowed & (loads * (1 - LEAST_GAIN) <= np.where(is_allowed, loads, np.inf).min())
            costs = np.where(is_fast, sizes * loads, np.inf)
        best = int(sizes[costs.argmin()]) if np.isfinite(costs.min()) else most

        saves = costs.min() < (1 - LEAST_GAIN) * size * present and situation.now >= self._resized_at + HORIZON_S
        verdict = "between the thresholds" if lower <= present <= upper else "no other size would do better"
        if situation.need is not None:
            size, verdict = situation.clamp(max(fixed, fewest)), "it returns to whole cores"
        elif best > size and (present > upper or size < fewest):
            size, verdict = best, "above the upper threshold" if present > upper else "it has too little slack to stay"
        elif best < size and present < lower and saves:
            size, verdict = best, "below the lower threshold"
        if size != situation.size:
            self._resized_at = situation.now
        reason = f"load {present:.2f} on whole cores, thresholds {lower:.2f} and {upper:.2f}: {verdict}"
        return Recommendation(size, reason, present, upper, lower, slack_s)
