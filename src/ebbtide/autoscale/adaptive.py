"""The default policy: the fewest cores that keep the job on time, whenever it may end.

A job's *pace* is the slowest speed that keeps it on time, and its *slack* is how far it is ahead of that. Its *load* is
the cores that it needs to keep pace, from a moving average, over the cores that it claims. The load is held between two
thresholds, which follow the slack. They fall as slack runs short, so that the job claims more and gains time, and they
rise as slack builds up, so that it claims less. That feedback is all that decides how full the machines are. No claim
is so small that the worst rise in load could use up the slack while a machine boots.

When the load crosses a threshold, the job claims what puts it back between them, and takes the cheapest configuration
in `cost_model.py`. See journal/claims-and-shapes.md.
"""

import math
from dataclasses import dataclass, field

from msgspec import structs

from ebbtide.autoscale.cost_model import MOST_CORES, Configuration, CostModel, Mode, Overheads, Rates, least_share
from ebbtide.autoscale.policy import Recommendation, Sharing, Situation
from ebbtide.model.load import Load

FIRST_SAMPLES = 8  # at fixed size, before anything is decided
DECIDE_EVERY_S = 3.0
SMOOTH_S, QUICK_S = 60.0, 8.0  # the memory of the moving averages that follow the trend, and that catch a sudden rise
SAFE_PART = 0.95  # of its fixed size keeps a job on time whatever its load does
LEAD_S = 10.0  # beyond a boot: to notice a sudden rise, and to move workers to the new machines
RETREAT_S = LEAD_S + 2 * QUICK_S  # the same, to be sure that sharing is dear, and to have whole cores again
SPARE_SLACK_S = 20.0  # is kept beyond the reserve, so that noise does not change the claim or the workers
MARGIN = 0.04  # of the job's time is kept as slack too, since the baseline is only an estimate
FEEDBACK_S = 200.0  # a claim aims to bring the slack to its target in this long
FASTEST = 1.25  # times its pace: the most that a job aims for while it catches up
BAND = 0.04  # from the middle to each threshold
LEAST_GAIN = 0.01  # of its cost, for a job to change its configuration
SWITCH_GAIN = 0.03  # more, to change its mode
DWELL_S = 200.0  # between two such changes, or a quarter of it if the job needs the speed, or would gain this:
LARGE_GAIN = 0.1
LEAST_LOSS_S = 4.0  # to waits for cores, before a job stops sharing: a slow move can cost a second
SHARING_MOVES = 4  # widening a job and spreading it over machines takes about this many moves
AMORTISED = (
    30.0  # a job that sharing will speed up, but that lacks the slack for them, waits this many times their cost
)
# On uneven machines, a job may lodge on others' once its slack would last out the wait for one of its own, and until
# only this part of that is left, beyond its margin.
LODGING_SLACK = 0.3
HOME_ROOM = 0.15  # of its use is then claimed besides: a few jobs keep only 6.5 to 7.4 of a machine's 8 cores busy
# Idle time comes in bursts of many cores. So a lodger that had them all must need only this part of its time.
MOST_LODGER_LOAD = 0.4
SPREAD = 0.25  # of a machine's cores: a job that takes more at once waits longer for them


@dataclass
class Adaptive:
    """Sets a job's workers and its claim on cores. With `lend` off, each worker keeps a whole core."""

    rebalances = True

    lend: bool = True

    _trend: Rates = field(default_factory=lambda: Rates(SMOOTH_S), init=False)
    _recent: Rates = field(default_factory=lambda: Rates(QUICK_S), init=False)
    _covered: Rates = field(default_factory=lambda: Rates(RETREAT_S), init=False)  # while its claim covers its use
    _overheads: Overheads = field(default_factory=Overheads, init=False)
    _seen: Load | None = field(default=None, init=False)
    _latest: Recommendation | None = field(default=None, init=False)
    _decided_at: float = field(default=0.0, init=False)
    _claim: float | None = field(default=None, init=False)  # that it has asked for; None for whole cores
    _mode: Mode = field(default=Mode.WHOLE, init=False)
    _fewest_machines: float = field(default=math.inf, init=False)  # that it has been on
    _may_lodge: bool = field(default=False, init=False)
    _reconfigured_at: float = field(default=-math.inf, init=False)
    _losing_since: float = field(default=0.0, init=False)
    _whole_until: float = field(default=-math.inf, init=False)  # set when it loses time despite its claim

    def decide(self, load: Load, situation: Situation) -> Recommendation:
        slack_s, fixed = situation.slack_s(load), situation.limits.workers
        self._smooth(load, situation)
        memory = float(least_share(load, situation, load.size)) if load.size else 1.0
        if load.calibrating or load.samples < FIRST_SAMPLES:
            self._claim, self._latest, self._mode = None, None, Mode.WHOLE
            size, reason = situation.clamp(fixed), "measuring at fixed size"
            return Recommendation(size, reason, slack_s=slack_s, pause_s=load.pause_s, memory_share=memory)
        if not (load.curve.sizes and load.size and self._recent.allowed_s):
            least = memory if load.size else min((self._claim or 0.0) / situation.size, 1.0)
            together, lodges = self._together, self._may_lodge
            sharing = Sharing(self._claim, least, stays_together=together, may_lodge=lodges) if self._claim else None
            reason = "measuring again after a restart"
            return Recommendation(situation.asked, reason, slack_s=slack_s, sharing=sharing, memory_share=memory)
        if self._latest and self._latest.size == situation.asked and situation.now < self._decided_at + DECIDE_EVERY_S:
            return structs.replace(self._latest, slack_s=slack_s)
        self._latest, self._decided_at = self._recommend(load, situation, slack_s), situation.now
        return self._latest

    @property
    def _together(self) -> bool:
        return self._mode is Mode.TOGETHER

    def _recommend(self, load: Load, situation: Situation, slack_s: float) -> Recommendation:
        fixed = situation.limits.workers
        lends = self.lend and situation.may_lend
        situation = structs.replace(situation, is_uneven=situation.is_uneven and lends)  # or it saves only by resizing
        # While more cores boot, the job goes on losing slack with those that it has.
        wait_s, safe = situation.boot_s + LEAD_S, fixed * (1.0 if self._together else SAFE_PART)
        losing = max(1 - (situation.claim or situation.size) / max(self._recent.used, 1e-9), 0.0)
        reserve_s = wait_s * losing

        def least_workers(slack_s: float) -> float:
            return fixed * min(1 - (slack_s - reserve_s) / wait_s, 1.0)

        def claim_for(needed: float) -> float:
            target_s = wait_s * max(1 - needed / safe, 0.0) + SPARE_SLACK_S + MARGIN * situation.elapsed_s
            catching_up = min(1 / SAFE_PART - min(slack_s, 0.0) / FEEDBACK_S, FASTEST)
            # However much slack it has, it claims its use: cores that it gives up may never be had again.
            pace = 1 + max((target_s - slack_s) / FEEDBACK_S, HOME_ROOM if situation.is_uneven else BAND)
            most = min(max(safe, needed * catching_up), MOST_CORES * fixed)
            return max(min(needed * pace, most), safe / fixed * least_workers(slack_s), 1e-3)

        used = self._trend.used
        self._fewest_machines = min(self._fewest_machines, load.machines)
        is_away = situation.is_uneven and load.machines > self._fewest_machines
        margin_s = MARGIN * situation.elapsed_s
        if situation.is_uneven and not is_away:
            # At home it lends only what stands idle. A lodger that slowed it would add as much to the bill as it saved.
            used = max(used, self._trend.used_s / self._trend.wall_s)
        self._overheads.measure(load, situation, self._mode, self._recent)
        model = CostModel(load, situation, self._overheads, self._trend)
        risk_s = (situation.boot_s + RETREAT_S) * model.sharing_risk(has_failed=self._whole_until > -math.inf)
        may_share = lends and self._may_share(load, situation, slack_s, risk_s)
        # Whole cores beyond the fixed size are scattered over others' machines, and sharing soon makes them needless.
        needs_speed = slack_s < 0 or (not self._claim and situation.asked > fixed)
        model.allow(may_share, not lends or (needs_speed and risk_s > 0 and not may_share))
        leave_s = margin_s + LODGING_SLACK * wait_s
        has_slack = slack_s >= (leave_s if self._may_lodge else max(wait_s, leave_s + LODGING_SLACK * wait_s))
        self._may_lodge = situation.is_uneven and model.may_cross and has_slack
        if self._may_lodge and situation.has_idle_priority:
            self._may_lodge = model.least_load <= MOST_LODGER_LOAD * (1 + is_away / 4)
            model.possible[Mode.WHOLE] &= not (self._may_lodge and may_share)  # with whole cores it would never move
        if self._claim and self._mode is Mode.WHOLE:  # a new controller knows only that the job shares
            self._mode = model.better_shared_mode(situation.asked, _most_load(slack_s))
        config = Configuration(situation.asked, self._mode)
        cores = self._claim or config.workers
        needed = used if self._claim or may_share else float(model.costs[model.at(config)])
        now, middle = needed / cores, needed / claim_for(needed)
        upper, lower, verdict = middle * (1 + BAND), middle * (1 - BAND), "between the thresholds"
        price = model.prices(_most_load(slack_s), least_workers(slack_s))[model.at(config)]
        is_slow = model.slow(_most_load(slack_s))[model.at(config)]
        if math.isinf(price) or is_slow or not lower <= now <= upper:
            # A new configuration must do with less slack than the job has, or the job might soon be driven from it.
            most_load = min(_most_load(slack_s), 1.0)
            prices = model.prices(most_load, least_workers(slack_s - SPARE_SLACK_S))
            prices[model.slow(most_load)] = math.inf
            prices[[mode for mode in Mode if mode is not config.mode]] *= 1 + SWITCH_GAIN
            best, verdict = model.cheapest(prices), "no other size would do better"
            is_faster = (is_slow or slack_s < 0) and model.loads[model.at(best)] < model.loads[model.at(config)]
            dwell_s = DWELL_S / 4 if is_faster or prices.min() < price * (1 - LARGE_GAIN) else DWELL_S
            may_move = math.isinf(price) or situation.now - self._reconfigured_at >= dwell_s
            if may_move and prices.min() < (math.inf if is_slow else price * (1 - LEAST_GAIN)):
                why = "are needed to keep it on time" if math.isinf(price) or is_faster else "cost less"
                config, self._reconfigured_at, verdict = best, situation.now, f"{best.workers} workers {why}"
            self._mode = config.mode
            self._claim = None if config.mode is Mode.WHOLE else min(claim_for(used), config.workers)

        sharing = self._sharing(load, situation, config.workers, self._claim) if self._claim else None
        if sharing:
            yields = is_away and situation.has_idle_priority and slack_s > margin_s
            needs_home = is_away and not self._may_lodge
            sharing = structs.replace(sharing, yields=yields, needs_home=needs_home)
            verdict += f"; it claims {sharing.claim:.1f} cores, and needs {self._trend.used:.1f} to stay on time"
        reason = f"load {now:.2f}, thresholds {lower:.2f} and {upper:.2f}: {verdict}"
        size = max(situation.clamp(config.workers), situation.memory_floor(load))
        memory = float(least_share(load, situation, load.size))
        return Recommendation(
            size, reason, now, upper, lower, slack_s, load.slow_machines, load.pause_s, sharing, memory
        )

    def _smooth(self, load: Load, situation: Situation) -> None:
        before, self._seen = self._seen, load
        if before is None:  # a new controller takes the job as it finds it
            self._claim = situation.claim
        elif before.iterations and load.wall_s > before.wall_s and load.work_s:  # a rollback lowers the totals
            self._trend.add(before, load, situation.limits.stretch)
            self._recent.add(before, load, situation.limits.stretch)
            if (situation.claim or 0.0) * self._recent.allowed_s > self._recent.used_s:
                self._covered.add(before, load, situation.limits.stretch)

    def _may_share(self, load: Load, situation: Situation, slack_s: float, risk_s: float) -> bool:
        """Whether the job can afford to share cores. `risk_s` is what it might lose before it had whole ones again.

        It may not for a while, once its waits for cores would use up its slack in that time.
        """
        if self._claim is None:
            cost_s = max(load.start_s, SHARING_MOVES * load.pause_s)  # between them, the moves restart most ranks
            is_repaid = not risk_s and situation.elapsed_s >= AMORTISED * cost_s
            self._losing_since = situation.now
            return (slack_s >= cost_s + risk_s or is_repaid) and situation.now >= self._whole_until
        # Whole cores would be no faster than the ones that it has, so what it loses to slow machines does not count.
        covered = self._covered
        lost_s = max(min(covered.wall_s - covered.allowed_s * covered.slowness, covered.core_wait_s), 0.0)
        ahead_s = lost_s / max(covered.wall_s, QUICK_S) * (situation.boot_s + RETREAT_S)
        is_slight = not lost_s or lost_s - min(slack_s, 0.0) <= LEAST_LOSS_S
        if ahead_s <= slack_s or (is_slight and not risk_s):
            self._losing_since = situation.now
        elif situation.now - self._losing_since >= QUICK_S:  # one long wait is soon made up for
            self._whole_until, self._covered = situation.now + DWELL_S, Rates(RETREAT_S)
        return situation.now >= self._whole_until

    def _sharing(self, load: Load, situation: Situation, workers: int, claim: float) -> Sharing:
        least = float(least_share(load, situation, workers))
        serial_part = load.serial_s / (load.serial_s + self._trend.work_s) if load.serial_machine else 0.0
        claim, spread = max(claim, least * workers), 1.0 if self._together else SPREAD
        place = serial_part, load.serial_machine, load.memory_bound
        return Sharing(claim, least, spread, *place, self._together, self._may_lodge)


def _most_load(slack_s: float) -> float:
    """The highest load that a configuration may have: at that, the slack would reach 0 in `FEEDBACK_S`."""
    return max(1 + slack_s / FEEDBACK_S, 1 / FASTEST)
