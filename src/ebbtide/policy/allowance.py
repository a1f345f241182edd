"""How much of Ebbtide's own overhead a job should try to make up for with more workers.

Overhead never counts towards the baseline, so it always comes out of the job's slack. A few more workers make up for
modest overhead. But where more workers prove dear, cannot be had, or would crowd a memory bus, growing only adds to the
bill. That part of the overhead is then excused: the job is still reported as late, but the policy stops chasing it.
"""

from dataclasses import dataclass

MADE_UP, EXCUSED = 2.0, 4.0  # times the allowed stretch: from none to all of the overhead is excused at once
FREE = 0.4  # of the allowed stretch: this much is never excused
MOST_EXTRA = 0.1  # of the fixed-size run's worker time
CROWDED_PART = 0.5  # of what is withheld: with this much wait for a core, the hosts are at fault and not the job,
CROWDED_RUN_S = 2400.0  # so its first minutes do not decide: that time is taken to be at least this long
LEAST_WITHHELD = 0.005  # of the baseline: any less is not why the job has grown, or is behind


@dataclass
class Allowance:
    """The totals by which a job decides whether to go on making up for overhead."""

    given_up: bool = False
    excused_s: float = 0.0
    withheld_s: float = 0.0  # what giving up would add to `excused_s`
    extra_s: float = 0.0  # worker time beyond the fixed-size run's, for each of that run's workers
    queued_s: float = 0.0  # the wait for a core that the kernel has confirmed

    def excuse(self, baseline_s: float, overhead_s: float, stretch: float) -> float:
        """Takes one iteration, with its overhead at fixed size. Returns the part of that overhead that is excused."""
        allowed_s, excused_s = (stretch - 1) * baseline_s, overhead_s
        if overhead_s < EXCUSED * allowed_s:
            strict_s = overhead_s * max(overhead_s / allowed_s - MADE_UP, 0.0) / (EXCUSED - MADE_UP)
            lenient_s = max(overhead_s - FREE * allowed_s, strict_s)
            excused_s = lenient_s if self.given_up else strict_s
            self.withheld_s += lenient_s - excused_s
        self.excused_s += excused_s
        return excused_s

    def reconsider(self, baseline_s: float, grown: bool, stuck: bool) -> None:
        """Gives up for good, and for the past too, if growth has cost too much or cannot help."""
        least_s = CROWDED_RUN_S if self.queued_s > CROWDED_PART * self.withheld_s else 0.0
        dear = grown and self.extra_s > MOST_EXTRA * max(baseline_s + self.excused_s + self.withheld_s, least_s)
        if self.withheld_s > LEAST_WITHHELD * baseline_s and (dear or stuck):
            self.excused_s, self.withheld_s, self.given_up = self.excused_s + self.withheld_s, 0.0, True
