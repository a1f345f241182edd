"""Whether a job is late, or is going to be, and where its time has gone. All times are policy seconds."""

import math
from typing import NamedTuple

from ebbtide.model.load import Load

HORIZON_S = 300.0  # how far ahead lateness is foretold
# A job of fewer real seconds gets no verdict on its time or its cost, since a start alone takes seconds.
SHORTEST_JUDGED_S = 60.0


class Times(NamedTuple):
    """A job's time by the wall, without its first boot and its suspensions."""

    total_s: float
    starting_s: float  # of the total: until its first iteration
    finishing_s: float  # from the end of its last iteration, until its result was stored
    restarted: bool = False  # it has rolled back or been suspended
    shortest_judged_s: float = SHORTEST_JUDGED_S  # longer in a quickened cloud


def cautious_slack_s(load: Load, stretch: float, time_s: float) -> float:
    """The time that a job could still lose even if its baseline were overestimated. Users and policies see this."""
    return stretch * min(load.baseline_s - load.doubt_s, load.reference_s or math.inf) - time_s


def lateness(load: Load, times: Times, stretch: float, ended: bool, can_speed_up: bool) -> str | None:
    """A sentence for the job's owner, or None if the job is on time and set to stay so, or too short to judge.

    A job that `can_speed_up` is spending slack on purpose, and its policy will add workers before the slack runs out.
    """
    if not load.iterations or load.baseline_s <= 0 or times.total_s < times.shortest_judged_s:
        return None
    # The iteration under way has not been added to the baseline yet.
    total_s = times.total_s - (0.0 if ended else load.iteration_s)
    baseline_s = min(load.baseline_s, load.reference_s or math.inf)
    slack_s = stretch * baseline_s - total_s
    allowed_s = stretch * (load.serial_s + load.credit_s + load.work_s * load.fixed_share)
    measured_s = load.serial_s + load.overhead_s + load.work_s * load.share
    losing = 1 - allowed_s / measured_s if load.settled and measured_s > 0 else 0.0  # seconds of slack, each second
    if slack_s < 0:
        verdict = f"late: {total_s / baseline_s:.2f} times its fixed-size time, over the limit of {stretch:.2f}"
    elif not ended and not can_speed_up and 0 <= slack_s < losing * HORIZON_S:
        has_slack = cautious_slack_s(load, stretch, times.total_s) >= 0
        verdict = f"will be late in about {slack_s / losing:.0f} s" if has_slack else "out of slack, and losing time"
    else:
        return None
    return f"{verdict}; {_causes(load, times._replace(total_s=total_s), ended)}"


def _causes(load: Load, times: Times, ended: bool) -> str:
    """The largest parts of the time that the job has taken beyond its baseline."""
    whole_run = ended and not times.restarted
    outside_s = times.total_s - load.wall_s if whole_run else times.starting_s + times.finishing_s
    unmeasured = ["rollbacks and restarts"] * times.restarted + ["an iteration that has not ended"] * (not ended)
    computing_s = load.wall_s - load.lost_s - load.core_wait_s
    losses = {
        "starting and storing the result": outside_s - load.setup_s,
        "Ebbtide's overhead and pauses": load.lost_s,
        ", or to ".join(unmeasured): times.total_s - outside_s - load.wall_s,
        "waiting for shared cores": load.core_wait_s,
        "fewer or slower workers than its fixed size": computing_s - (load.baseline_s - load.setup_s),
    }
    worst = sorted(losses, key=losses.__getitem__, reverse=True)
    named = [cause for cause in worst if losses[cause] >= losses[worst[0]] / 4] or worst[:1]
    return "it has lost " + " and ".join(f"{losses[cause]:.1f} s to {cause}" for cause in named)
