"""The default policy. It measures a job at its fixed size, and then treats it by its kind:

spare ranks   At least two for each core of its fixed size. It shares cores, and runs ahead in any that stand idle.
one a core    It shares cores too, but cannot run ahead, so it is given more room and only equally fast machines.
tight         It waits too often or too briefly to lend its cores, and keeps them whole. See `whole_cores.py`.

`thresholds.py` says how much room a job that shares is given.
"""

import copy
import math
from dataclasses import dataclass, field

from msgspec import structs

from ebbtide.autoscale.policy import MOST_CORES, Recommendation, Sharing, Situation
from ebbtide.autoscale.thresholds import HIGHEST, LOWER_PART, NOTICE_S, MovingAverage, thresholds
from ebbtide.autoscale.whole_cores import WholeCores
from ebbtide.model.load import Load

FIRST_SAMPLES = 4  # at fixed size, before anything is decided,
FIRST_S = 15.0  # and for this long
TREND_S, RECENT_S = 60.0, 15.0  # the memories of the moving averages
LEAP = 1.15  # a recent need of so many times the trend's is no noise
# A tight job waits more often than this, in real seconds, or computes for more than this part of its time.
LEAST_WAIT_GAP_S, MOST_BUSY = 0.004, 0.9
ALWAYS_BUSY = 0.96  # a job that computes for more does not begin to share even if it has spare ranks
HYSTERESIS = 1.25  # a job that shares goes on doing so until it is this much tighter
MOST_CROSSING = 0.02  # of its time may go on crossing the network, for a job to be spread over machines
NETWORK_BYTES_PER_S = 3e8  # what one core can encrypt and send, and receive and decrypt
# A job with no slack is given room for this part of its fixed size, in case its load leaps. That falls to
# nothing as its slack comes to last for a boot.
RESERVE = 0.95
BEHIND_S = 15.0  # a job with spare ranks that is further behind takes more workers
# Any other job begins to share only with the slack to lose this part of its time until it had whole cores again.
# So does a job with spare ranks that has lost time by sharing before.
RISKED_PART = 0.3
# A pool that admits by load takes the risk of a leap, since no machine would come. Its jobs lend more, and sooner.
RESERVE_BY_LOAD, SHARES_BY_LOAD_FROM_S = 0.75, -30.0
# A job soon stops sharing if it takes this many times its allowed time without its pauses, though it has room.
DEAR, DEAR_FOR_S = 1.15, 20.0
RETRY_S = 300.0  # a job that has lost time by sharing tries again after this long, and then twice as long each time,
RETRY_GAP_S = 0.02  # unless it waits more often than this, which explains the loss


def why_tight(gap_s: float, busy: float, has_spare_ranks: bool, shares: bool = False) -> str | None:
    """Why a job cannot lend its cores, if it waits every `gap_s` and computes for the part `busy` of its time."""
    leniency = HYSTERESIS if shares else 1.0
    if gap_s * leniency < LEAST_WAIT_GAP_S:
        return f"it waits every {1000 * gap_s:.2g} ms, which is too often to lend cores"
    if (busy > ALWAYS_BUSY and not shares) or ((1 - busy) * leniency < 1 - MOST_BUSY and not has_spare_ranks):
        return f"it computes for {min(busy, 1):.0%} of its time, so it has little to lend"
    return None


@dataclass
class Adaptive:
    """Sets a job's workers, and the room that it is given. With `lend` off, each worker keeps a whole core."""

    rebalances = True

    lend: bool = True

    _trend: MovingAverage = field(default_factory=lambda: MovingAverage(TREND_S), init=False)
    _recent: MovingAverage = field(default_factory=lambda: MovingAverage(RECENT_S), init=False)
    _whole_cores: WholeCores = field(default_factory=WholeCores, init=False)
    _seen: Load | None = field(default=None, init=False)
    _is_leaping: bool = field(default=False, init=False)
    _losing_since: float = field(default=math.inf, init=False)
    _whole_until: float = field(default=-math.inf, init=False)
    _retry_s: float = field(default=RETRY_S, init=False)

    def decide(self, load: Load, situation: Situation) -> Recommendation:
        before, self._seen = self._seen, load
        if before and before.iterations and load.wall_s > before.wall_s and load.work_s:  # a rollback lowers totals
            self._average(before, load, situation.limits.stretch)
        memory = situation.memory_share(load, load.size) if load.size else 1.0
        if load.calibrating or load.samples < FIRST_SAMPLES or load.wall_s < FIRST_S:
            advice = Recommendation(situation.clamp(situation.limits.workers), "measuring at fixed size")
        elif not (load.curve.sizes and load.size and self._recent.allowed_s):
            sharing = Sharing.as_recorded(situation.need, situation.size)
            advice = Recommendation(situation.asked, "measuring again after a restart", sharing=sharing)
        elif why := self._why_whole(load, situation):
            advice = self._whole_cores.decide(load, situation, self._trend.work_s)
            advice = structs.replace(advice, reason=f"{advice.reason}; {why}")
        else:
            advice = self._share(load, situation)
        known = {"slack_s": situation.slack_s(load), "pause_s": load.pause_s, "avoid": load.slow_machines}
        return structs.replace(advice, memory_share=memory, probes_s=load.probes_s, **known)

    def _average(self, before: Load, load: Load, stretch: float) -> None:
        """After a leap, the trend is the recent average for as long as that goes on rising."""
        self._trend.add(before, load, stretch)
        self._recent.add(before, load, stretch)
        leap = 1.0 if self._is_leaping else LEAP
        self._is_leaping = self._recent.allowed_s > 0 and self._recent.need > leap * self._trend.need
        if self._is_leaping:
            self._trend = copy.copy(self._recent)
            self._trend.memory_s = TREND_S

    def _why_whole(self, load: Load, situation: Situation) -> str | None:
        """What keeps the job from sharing cores, if anything."""
        if not (self.lend and situation.may_lend):
            return "it does not lend cores" if situation.may_lend else "each worker takes several cores"
        busy = self._trend.need * situation.limits.stretch / situation.limits.workers
        if why := why_tight(self._gap_s(load, situation), busy, situation.has_spare_ranks, situation.need is not None):
            return why
        if self._loses_by_sharing(load, situation):
            return "it has lost time on shared cores"
        is_nearly_tight = self._gap_s(load, situation) < 2 * LEAST_WAIT_GAP_S  # so sharing is likely to prove dear
        from_s = (situation.boot_s + NOTICE_S) * (1.0 if is_nearly_tight else RISKED_PART)
        from_s = SHARES_BY_LOAD_FROM_S if situation.admit_by_load else from_s
        can_catch_up = situation.has_spare_ranks and self._whole_until == -math.inf
        if situation.need is None and not can_catch_up and situation.slack_s(load) < from_s:
            return f"it could not make up for waits for cores, so it lends them only from {from_s:.0f} s of slack"
        return None

    def _loses_by_sharing(self, load: Load, situation: Situation) -> bool:
        """Whether a job with little slack goes on losing time, though it has had room for most of its fixed size.

        It is slow to conclude that. Its whole cores are lost to its neighbours, which may then lose time too.
        """
        recent, now, slack_s, machines = self._recent, situation.now, situation.slack_s(load), situation.machines_load
        is_overloaded = machines and machines.load > machines.upper
        is_dear = recent.wall_s - recent.lost_s > DEAR * recent.allowed_s and not is_overloaded
        wait_s = situation.boot_s + NOTICE_S
        patience_s = DEAR_FOR_S if is_dear else wait_s
        loss = 0.0 if situation.has_spare_ranks else max(1 - recent.allowed_s / recent.wall_s, 0.0)
        least_s = loss * (patience_s + wait_s)  # what it would lose until it had whole cores
        is_losing = situation.need is not None and slack_s < least_s and (recent.is_behind or self._trend.is_behind)
        may_grow = situation.has_spare_ranks and situation.size < situation.clamp(situation.limits.workers + 1)
        is_losing &= is_dear or not (may_grow and slack_s > -2 * BEHIND_S)  # it tries more workers first
        self._losing_since = min(self._losing_since, now) if is_losing and now >= self._whole_until else math.inf
        if now - self._losing_since > patience_s:
            self._whole_until, self._retry_s = now + self._retry_s, 2 * self._retry_s
        has_lost = self._whole_until > -math.inf
        return now < self._whole_until or (has_lost and self._gap_s(load, situation) < RETRY_GAP_S)

    def _share(self, load: Load, situation: Situation) -> Recommendation:
        fixed, need, slack_s = situation.limits.workers, self._trend.need, situation.slack_s(load)
        upper = thresholds(slack_s, situation).upper
        reserve = RESERVE_BY_LOAD if situation.admit_by_load else RESERVE
        cores = max(need / upper, reserve * fixed * min(1 - slack_s / (situation.boot_s + NOTICE_S), 1))
        is_packed = self._crossing_part(load, situation) > MOST_CROSSING
        # A worker's ranks may run on several cores at once, but room is given for no more than one.
        has_grown = situation.size > fixed
        would_keep_pace = self._recent.wall_s < MOST_CORES * self._recent.allowed_s  # with the further workers
        would_gain = has_grown or (need > fixed / MOST_CORES and would_keep_pace)
        is_behind = slack_s < (BEHIND_S if has_grown else -BEHIND_S)
        grows = is_behind and would_gain and situation.has_spare_ranks and not is_packed
        size = max(situation.clamp(math.ceil(MOST_CORES * fixed) if grows else fixed), situation.memory_floor(load))
        least = situation.memory_share(load, size)
        cores = min(max(cores, least * size), size)
        gain = self._trend.allowed_s / self._trend.wall_s - 1
        sharing = Sharing(cores, need, self._recent.use, least, is_packed, situation.has_spare_ranks, gain)
        # A machine's thresholds are those of all its jobs together.
        present, upper = situation.machines_load or (need / fixed, upper)
        upper = min(upper, HIGHEST)  # a job that has lost workers is given less room than it needs
        lower = LOWER_PART * upper
        reason = (
            f"it needs {need:.1f} shared cores to keep pace, and is given room for {cores:.1f};"
            f" its machines' load is {present:.2f}, with thresholds {lower:.2f} and {upper:.2f}"
        )
        return Recommendation(size, reason, present, upper, lower, sharing=sharing)

    def _iteration_s(self, load: Load) -> float:
        """At fixed size."""
        return load.serial_s + load.credit_s + self._trend.work_s * load.fixed_share

    def _gap_s(self, load: Load, situation: Situation) -> float:
        """The real seconds from one of a worker's waits to the next."""
        return self._iteration_s(load) / max(self._trend.waits, 1.0) / situation.speed

    def _crossing_part(self, load: Load, situation: Situation) -> float:
        """The part of the job's time that its messages would take, if all of them crossed the network."""
        sending_s = load.sent_bytes / load.size / NETWORK_BYTES_PER_S * situation.speed
        return (self._trend.waits * situation.round_trip_s / 2 + sending_s) / self._iteration_s(load)
