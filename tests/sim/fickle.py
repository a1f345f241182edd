"""A policy for seeds with `--sharing`. The simulated jobs are too short for `adaptive` ever to share cores."""

import random
from dataclasses import dataclass

from ebbtide.autoscale.policy import LEAST_SHARE, Recommendation, Sharing

PERIOD_S = 6.0  # policy seconds between two recommendations


@dataclass
class Fickle:
    """Keeps asking for another size and other room, and now and then for whole cores."""

    rebalances = True

    def decide(self, load, situation):
        limits = situation.limits
        draw = random.Random(f"{situation.now // PERIOD_S} {limits}")
        size = situation.clamp(draw.choice((situation.asked, draw.randint(1, limits.max_workers))))
        cores, kind = (
            size * draw.uniform(0.1, 1),
            {"is_packed": draw.random() < 0.5, "has_spare_ranks": draw.random() < 0.5},
        )
        sharing = Sharing(cores, 0.8 * cores, draw.uniform(0.5, 1) * cores, **kind) if draw.random() < 0.8 else None
        return Recommendation(size, "a whim", slack_s=draw.uniform(-5, 50), sharing=sharing, memory_share=LEAST_SHARE)
