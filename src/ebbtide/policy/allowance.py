"""How much of a job's communication the shadow clock allows for.

Modest communication is not allowed for. The stretch and a few more workers make up for it, so the job is on time even
beside an ideal fixed-size run with no overhead. But the promise is about the real one, so that is given up for good,
and for the past too, where more workers prove dear, cannot be had, or would crowd a memory bus.
"""

from dataclasses import dataclass

MADE_UP, ALLOWED_FOR = 2.0, 4.0  # times the allowed stretch: from none to all of the communication is allowed for
FREE = 0.4  # of the allowed stretch: this much is always paid out of it
MOST_EXTRA = 0.1  # of the fixed-size run's worker time
CROWDED_PART = 0.5  # of what is withheld: with this much wait for a core, the hosts are at fault and not the job,
CROWDED_RUN_S = 2400.0  # so its first minutes do not decide: that time is taken to be at least this long
LEAST_WITHHELD = 0.005  # of the shadow clock: any less is not why the job has grown, or is behind


@dataclass
class Allowance:
    given_up: bool = False
    withheld_s: float = 0.0  # what giving up would add to the shadow clock
    extra_s: float = 0.0  # worker time beyond the fixed-size run's, for each of that run's workers
    queued_s: float = 0.0  # the wait for a core that the kernel has confirmed

    def credit_s(self, compute_s: float, overhead_s: float, stretch: float) -> float:
        """Takes one iteration, with its communication at fixed size."""
        allowed_s = (stretch - 1) * compute_s
        if overhead_s >= ALLOWED_FOR * allowed_s:
            return overhead_s
        strict_s = overhead_s * max(overhead_s / allowed_s - MADE_UP, 0.0) / (ALLOWED_FOR - MADE_UP)
        lenient_s = max(overhead_s - FREE * allowed_s, strict_s)
        if self.given_up:
            return lenient_s
        self.withheld_s += lenient_s - strict_s
        return strict_s

    def reconsider(self, shadow_s: float, grown: bool, stuck: bool) -> float:
        """Gives up if it is time to, and returns what the shadow clock is then owed."""
        least_s = CROWDED_RUN_S if self.queued_s > CROWDED_PART * self.withheld_s else 0.0
        dear = grown and self.extra_s > MOST_EXTRA * max(shadow_s + self.withheld_s, least_s)
        if self.withheld_s <= LEAST_WITHHELD * shadow_s or not (dear or stuck):
            return 0.0
        owed_s, self.withheld_s, self.given_up = self.withheld_s, 0.0, True
        return owed_s
