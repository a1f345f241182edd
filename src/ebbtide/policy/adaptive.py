"""The default policy: the cheapest size that keeps the job's promise, whenever the job may end.

Load is the time that an iteration takes over the time that it may take, from a moving average of the work. It is held
between two thresholds, which follow from the slack, the boot time, the price on time and the cost of a move:

- Above the upper one, a turn for the worse would use up the slack before more workers could come, or a larger size
  would buy time for less than it is worth.
- Below the lower one, a smaller size would keep pace, keep its own reserve of slack, and repay the move.

On a crossing it jumps to the best size. A size on its way counts as taken.
"""

import math
from dataclasses import dataclass, field
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from ebbtide.policy.base import Situation, Wish
from ebbtide.policy.load import Load
from ebbtide.policy.outlook import Outlook
from ebbtide.policy.price import price_for
from ebbtide.policy.sizes import Floats, Sizes, smallest_size
from ebbtide.policy.trial import Trial

FIRST_SAMPLES = 8  # at fixed size, before anything is decided
SPEND_S = 600.0  # spare slack is spent over this long at least
GROWN_UP_S = 2 * SPEND_S  # a younger job outgrows its fixed size only to catch up: it may not live to spend the slack
PRICE_HORIZON_S = 200.0  # the price aims to spend all slack in this long,
PRICE_HORIZON_AGE = 0.2  # plus this part of the job's age, since an old job is likely to run on
CATCH_UP_S = 300.0
FAR_BEHIND_S = 120.0  # for a job this late, a second gained is worth a second of its whole fixed size
MARGIN_S = 3.0  # of slack, between what a new size must have and what would drive the job from it
CUSHION_WAITS = (
    100  # iterations' wait for a core is kept in hand: in a lull, overhead can outrun the stretch at any size
)
LEAST_GAIN = 0.003  # of the bill
ONWARD_S, TURN_S = 1.5, 4.0  # a resize must also gain this much of the job's time in as long as the last one stood
CHURN = 0.05  # of the cost of new workers
SECOND_THOUGHTS = 0.02  # of the bill, to undo a shrink though the work has not changed
RETRY_SLACK_S = 120.0  # a size that had to be given up is tried again, for the same work, only with this to spare
YOUTH_S = 60.0  # a new policy counts as having resized this long ago
CLIFF = 1.3  # work this far from its average is not waited out
QUICK_S, CALM_S, PRICE_S = 3.0, 12.0, 45.0  # how often to think: near the reserve, far from it, and about the price
EFFICIENT = 1.04  # a size is worth a move on the way up if it wastes this little beside the best of them
HIGHEST_SHOWN = 2.0


class _Thresholds(NamedTuple):
    """Loads at the present size, at which each other size would be worth a move."""

    danger: float  # the job must grow
    grow: Floats
    shrink: Floats
    gains: Floats  # what each size would gain, net of the move; minus infinity where it may not be taken


@dataclass
class Adaptive:
    rebalances = True

    even_pace: bool = False  # put no price on time: never go faster than the promise needs

    _outlook: Outlook = field(default_factory=Outlook, init=False)
    _trial: Trial = field(default_factory=Trial, init=False)
    _wish: Wish | None = field(default=None, init=False)
    _basis: tuple[object, ...] = field(default=(), init=False)  # what `_wish` took for granted
    _until: float = field(default=0.0, init=False)
    _reserve_s: float = field(default=0.0, init=False)
    _price: float = field(default=0.0, init=False)
    _priced: tuple[float, float] = field(default=(-math.inf, 1.0), init=False)  # when, and for what work
    _moved_s: float | None = field(default=None, init=False)
    _stood: tuple[int, float] | None = field(default=None, init=False)  # the size that it has, and since when
    _shrank_for_s: float = field(default=0.0, init=False)  # the work at the last shrink, until the work changes
    _grew: bool = field(default=False, init=False)
    _given_up: int = field(default=0, init=False)

    def decide(self, load: Load, situation: Situation) -> Wish:
        slack_s, limits = situation.slack_s(load), situation.limits
        if not load.curve.sizes or not load.size or load.samples < FIRST_SAMPLES:
            size, reason = limits.workers, "measuring at fixed size"
            if load.samples >= FIRST_SAMPLES:
                size, reason = situation.asked, "measuring again after a restart"
            return Wish(situation.clamp(size), reason, slack_s=slack_s, pause_s=load.pause_s)
        usable_s = slack_s - _cushion_s(load)
        if usable_s < 0 < load.all_excused_s:
            # Overhead that more workers would not make up for is no reason to grow. It never pays for a shrink.
            usable_s = min(usable_s + limits.stretch * load.all_excused_s, 0.0)
            load = msgspec.structs.replace(load, credit_s=load.credit_s + load.excused_s)
        basis = (load.size, limits, load.slow_machines)
        if (
            self._wish is not None
            and situation.now < self._until
            and (basis, self._wish.size) == (self._basis, situation.asked)
            and (self._reserve_s == 0 or (usable_s > self._reserve_s and load.work_s < CLIFF**2 * self._outlook.work_s))
        ):
            return msgspec.structs.replace(self._wish, slack_s=slack_s, pause_s=load.pause_s)

        sizes = Sizes(load, situation)
        self._outlook.update(load, situation.boot_s)
        self._trial.update(load, sizes, self._outlook.work_s, situation.elapsed_s, limits)
        if not 1 / CLIFF < self._shrank_for_s / self._outlook.work_s < CLIFF:
            self._shrank_for_s, self._given_up = 0.0, 0
        if self._moved_s is None:
            self._moved_s = situation.elapsed_s - YOUTH_S
        if self._stood is None or self._stood[0] != situation.size:
            self._stood = (situation.size, situation.elapsed_s if self._stood else self._moved_s)
        self._wish = wish = self._think(load, situation, sizes, usable_s, situation.elapsed_s - self._moved_s)
        if wish.size != situation.asked:
            self._moved_s, self._grew = situation.elapsed_s, wish.size > situation.asked
            if not self._grew:
                self._shrank_for_s = self._outlook.work_s
            elif self._shrank_for_s:
                self._given_up = situation.asked
        self._basis, self._reserve_s = basis, float(sizes.reserves_s[sizes.index(wish.size)])
        calm = not self._reserve_s or usable_s - self._reserve_s > CALM_S
        self._until = situation.now + (CALM_S if calm else QUICK_S)
        return wish

    def _think(self, load: Load, situation: Situation, sizes: Sizes, slack_s: float, still_s: float) -> Wish:
        """`slack_s` is net of the cushion."""
        here, work_s = sizes.index(situation.asked), self._outlook.work_s
        if (
            load.work_s > CLIFF * work_s
            and slack_s < sizes.reserves_s[min(here, sizes.index(situation.size))] + MARGIN_S
        ):
            work_s = load.work_s  # there is no time to let the average catch up
        self._reprice(situation, sizes, work_s, slack_s)
        loads = sizes.times_s(work_s) / sizes.allowed_s(work_s)
        now = float(loads[here])
        danger, grow, shrink, gains = self._thresholds(load, situation, sizes, loads, slack_s, still_s)
        upper, lower = min(danger, float(grow.min())), float(shrink.max())

        size, verdict = situation.asked, "between the thresholds"
        if self._trial.holds(situation.elapsed_s):
            size, verdict = self._trial.size, self._trial.reason
        elif now > upper or now < lower or not sizes.allowed[here]:
            if gains.max() > -np.inf:
                size = int(sizes.workers[gains.argmax()])
            if not sizes.allowed[here]:
                verdict = f"{situation.asked} workers are outside its limits or its memory"
            elif size == situation.asked:
                verdict = "no other size would do better"
            elif now > danger:
                verdict = f"a boot could take more slack than it has (it needs {sizes.reserves_s[here]:.0f} s)"
            elif size > situation.asked:
                verdict = f"{size} workers buy time for less than its price of {self._price:.3g} worker-s a second"
            else:
                verdict = f"{size} workers keep pace, at load {loads[sizes.index(size)]:.2f}, and cost less"
        size = max(situation.clamp(size), smallest_size(load, situation))
        upper, lower = (min(max(threshold, 0.0), HIGHEST_SHOWN) for threshold in (upper, min(lower, upper)))
        # A standing reason is repeated beside a fresher slack, so only a change of size records the slack of its time.
        whole_s, cushion_s = situation.slack_s(load), _cushion_s(load)
        then = f", slack {whole_s:.0f} s" if size != situation.asked else ""
        if cushion_s >= 1:
            verdict += f"; its workers wait for a core, so it keeps {cushion_s:.0f} s of slack in hand"
        reason = f"load {now:.2f}, thresholds {lower:.2f} and {upper:.2f}{then}: {verdict}"
        have, steps = sizes.index(situation.size), _steps(sizes, situation.size, size)
        slower = size < situation.size and loads[sizes.index(size)] >= loads[have]
        free = not self._trial.holds(situation.elapsed_s)
        thrifty = bool(free and slower and sizes.allowed[have])
        enough = sizes.safe_from(size) if free and size > situation.size and slack_s > MARGIN_S else None
        needed = size if slack_s < 0 else min(size, int(sizes.workers[sizes.home(loads)]))
        wish = Wish(size, reason, now, upper, lower, whole_s, load.slow_machines, steps, pause_s=load.pause_s)
        return msgspec.structs.replace(wish, thrifty=thrifty, enough=enough, needed=needed)

    def _reprice(self, situation: Situation, sizes: Sizes, work_s: float, slack_s: float) -> None:
        at, for_work_s = self._priced
        if self.even_pace or (situation.now - at < PRICE_S and 1 / CLIFF < work_s / for_work_s < CLIFF):
            return
        self._priced = (situation.now, work_s)
        works_s, counts = self._outlook.levels()
        horizon_s = PRICE_HORIZON_S + PRICE_HORIZON_AGE * situation.elapsed_s if slack_s > 0 else CATCH_UP_S
        urgency = situation.limits.workers * min(-slack_s / FAR_BEHIND_S, 1.0)
        self._price = max(price_for(1 + slack_s / horizon_s, sizes, works_s, counts), urgency)

    def _thresholds(
        self, load: Load, situation: Situation, sizes: Sizes, loads: Floats, slack_s: float, still_s: float
    ) -> _Thresholds:
        here, workers = sizes.index(situation.asked), sizes.workers
        now, size = float(loads[here]), float(workers[here])

        # Workers take a boot to come, and until then the job goes on losing slack at the size that it has.
        have = sizes.index(situation.size)
        losing = max(1 - 1 / float(loads[have]), 0.0)
        to_come_s = max(situation.boot_s - still_s, 0.0) if here > have else situation.boot_s / 2
        danger = _bearable(situation, slack_s - losing * to_come_s, float(sizes.waits_s[here]))
        danger *= min(now / sizes.worst_loads[here], 1)

        # The highest load that each size may have: it keeps its reserve, and takes a good while to spend the rest.
        spare_s = slack_s - MARGIN_S - sizes.reserves_s
        spare_s[have + 1 :] -= losing * situation.boot_s
        spare_s[workers <= self._given_up] -= RETRY_SLACK_S
        paces = np.where(spare_s > 0, 1 + spare_s / SPEND_S, 0.0)
        home = sizes.home(loads)
        paces[home:] = np.maximum(paces[home:], loads[home] * (1 + 1e-9))  # always a way home
        if slack_s < 0:  # a job that is behind is not slowed further
            np.minimum(paces, loads[have] * 1.005, out=paces)
        if now <= danger:
            paces[here:] = np.maximum(paces[here:], now)
        if slack_s >= 0 and situation.elapsed_s < GROWN_UP_S:
            paces[max(here, home) + 1 :] = 0
        paces *= sizes.allowed

        # Costs are in parts of the present bill. A move is worth making if `savings` exceed `worth` * `slower` * load.
        slower = loads / now - 1
        hurdles = self._hurdles(load, situation, workers, size, still_s)
        hurdles[here] = 0
        savings = 1 - workers / size * (1 + slower) - hurdles
        worth = max(self._price, 1e-9) / (size * now)
        slower[:here] = np.maximum(slower[:here], 1e-9)
        slower[here:] = np.minimum(slower[here:], -1e-9)
        even = savings / (worth * slower)
        fits = loads <= paces
        grow = np.where(fits & (workers > size), even, np.inf)
        shrink = np.where(workers < size, np.minimum(even, paces / (1 + slower)), 0.0)
        return _Thresholds(float(danger), grow, shrink, np.where(fits, savings - worth * slower * now, -np.inf))

    def _hurdles(self, load: Load, situation: Situation, workers: Floats, size: float, still_s: float) -> Floats:
        """What a move to each size must gain, in parts of the bill."""
        turning = workers < size if self._grew else workers > size
        moves_s = np.where(turning, TURN_S, ONWARD_S) + 2 * load.pause_s
        # The pool may grant a wish long after it was made, and a turn is judged by how long the size itself has stood.
        stood_s = situation.elapsed_s - self._stood[1] if self._stood else still_s
        stills_s = np.maximum(np.where(turning, min(still_s, stood_s), still_s), 1)
        # A new worker may need a machine, whose boot is billed. A young job may well end before that is repaid.
        boot_part = CHURN + situation.boot_s / (situation.elapsed_s + YOUTH_S)
        second_thoughts = SECOND_THOUGHTS if self._shrank_for_s else 0.0
        growth = np.where(workers > size, boot_part * (1 - size / workers) + second_thoughts, 0.0)
        hurdles: Floats = LEAST_GAIN + moves_s / stills_s + growth
        return hurdles


def _cushion_s(load: Load) -> float:
    return load.waited_s * min(CUSHION_WAITS, load.iterations)


def _bearable(situation: Situation, slack_s: float, wait_s: float) -> float:
    """The load that could last for `wait_s` without using up the slack."""
    if slack_s < 0:
        return max(1 + slack_s / CATCH_UP_S, 1 / situation.limits.stretch + 0.02)
    return 1 / (1 - slack_s / wait_s) if slack_s < wait_s else math.inf


def _steps(sizes: Sizes, size: int, wanted: int) -> list[int]:
    if wanted <= size + 1:
        return []
    between: NDArray[np.bool_] = (sizes.workers > size) & (sizes.workers < wanted)
    workers, waste = sizes.workers[between], (sizes.workers * sizes.shares)[between]
    best_from_here = np.minimum.accumulate(waste[::-1])[::-1]
    return [int(step) for step in workers[waste <= EFFICIENT * best_from_here][::-1]]
