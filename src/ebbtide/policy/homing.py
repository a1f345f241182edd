"""Sends a job back to the fixed-size run's map when rebalancing has made it slower.

The balancer sees only the blocks' costs. A map that evens them may scatter neighbours, and lose more in communication
than it gains. So the wall clock has the last word.
"""

from ebbtide.policy.books import Average

LEAST_SAMPLES = 12
LEAST_LOSS = 0.02
LOSS_SIGMAS = 1.5
FIRST_STAY = 100  # samples; doubles with each failure


class Homing:
    def __init__(self) -> None:
        self._stay, self._until = FIRST_STAY, 0
        self.forget()

    def forget(self) -> None:
        self._loss = Average(2 * LEAST_SAMPLES)

    def compare(self, wall_s: float, at_home_s: float) -> None:
        """Takes a sample at fixed size under another map. One long wait cannot outvote many gains."""
        self._loss.add((wall_s - at_home_s) / max(wall_s, at_home_s))

    def gives_up(self, samples: int) -> bool:
        """True once for each failure."""
        loss = self._loss
        if loss.count < LEAST_SAMPLES or loss.mean - LOSS_SIGMAS * loss.error < LEAST_LOSS:
            return False
        self._until, self._stay = samples + self._stay, 2 * self._stay
        self.forget()
        return True

    def stays(self, samples: int) -> bool:
        return samples < self._until
