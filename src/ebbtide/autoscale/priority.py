"""How the jobs that share a machine's cores are favoured: the less slack a job has, the more it weighs.

A job's coordinator sends its slack to every worker with each iteration. So all machines prefer the same jobs, and a
job's ranks tend to run together. See journal/cores-by-control-groups.md.
"""

import math
from collections.abc import Sequence

HOPELESS_S = 120.0  # policy seconds. A job is most urgent when it is this far behind
# More slack counts as the first figure, which lasts for a boot. Jobs with less keep room in reserve, so they gain
# first. The job with the most would then bear a whole shortage, and crawl. So that limit falls to the second figure as
# the job comes to lose the third in each second, on an average over the fourth.
AMPLE_S, MODEST_S, CRAWLING, MEMORY_S = 110.0, 35.0, 0.25, 20.0
# A job that uses less than this part of its fixed size can leap manyfold, and may then find the cloud dry. So it is not
# helped to shed its reserve: modest slack counts as ample for it.
LIGHT = 1 / 3
CATCH_UP_S = 15.0  # a job with spare ranks counts as having this much more slack, since it alone can regain it quickly
# Near a slack of 0, each `HALVING_S` more halves a job's weight. Far beyond `PLENTY_S`, a share of the slack does.
HALVING_S, PLENTY_S = 1.0, 4.0
MOST_HALVINGS = 5  # below the neediest job, so that every job gets on
MOST_HALVINGS_WITHOUT_SLACK = 2  # so that a job which stays late cannot make the others as late
IDLE_BELOW = 0.25  # a job that weighs less than this runs in the time that the others leave


class CountedSlack:
    """One job's slack, as it counts for its weight."""

    def __init__(self) -> None:
        self._mean_s = self._wall_s = 0.0

    def count(
        self, slack_s: float, wall_s: float, busy: float = 1.0, has_spare_ranks: bool = False, yields: bool = False
    ) -> float:
        """`wall_s` is the job's time so far, and `busy` the part of its fixed size that it has used in that time.

        One that `yields` has caused a shortage, and gives way to needy ones.
        Going first cannot save a job that is far behind, so that one counts as if it had merely no slack.
        """
        self._mean_s += (slack_s - self._mean_s) * -math.expm1(-abs(wall_s - self._wall_s) / MEMORY_S)
        self._wall_s = wall_s
        crawls = min(max(self._mean_s - slack_s, 0.0) / MEMORY_S / CRAWLING, 1.0)
        most_s = AMPLE_S - crawls * (AMPLE_S - MODEST_S)
        if busy < LIGHT and slack_s > 0:
            slack_s *= AMPLE_S / MODEST_S
        counted_s = max(min(slack_s, most_s), min(-slack_s - 2 * HOPELESS_S, 0.0)) + CATCH_UP_S * has_spare_ranks
        return max(counted_s, MODEST_S) if yields else counted_s


def weights(slacks_s: Sequence[float]) -> list[float]:
    """For the jobs of one machine, the weight of each one's workers. The neediest has 1. Slack is in real seconds."""
    eases = [PLENTY_S / HALVING_S * math.asinh(slack_s / PLENTY_S) for slack_s in slacks_s]
    least = min(eases, default=0.0)
    return [0.5 ** min(ease - least, max(ease, 0.0) + MOST_HALVINGS_WITHOUT_SLACK, MOST_HALVINGS) for ease in eases]
