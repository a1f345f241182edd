"""Failure detection: which machines and jobs have been silent for too long.

A machine that misses a heartbeat or two is **quiet**, and gets no new tasks. One that stays silent is **lost**. Only
silence that the controller could have heard counts. So after a takeover, a pause of its own process, a backlog of
unread reports or a likely failure of its own network, every peer is **excused** for long enough to dial in again.
A machine whose agent has lately had to wait for a processor is **starved**, and may be silent for longer.
"""

import math

from msgspec import Struct

from ebbtide.control.settings import Tuning
from ebbtide.protocol.control import HEARTBEAT_S

TICK_S = 0.25
SWAMPED_PACE_S = 10.0  # between two passes, and two runs of a job's policy, while the controller is swamped
_PAUSE_S = 3 * TICK_S  # a longer gap between signs of life means that this process was not running
_LINKS_LAST_S = (
    2 * HEARTBEAT_S
)  # after the controller has been silent for longer, peers may have hung up to look for another leader
_SETTLE_S = 3 * HEARTBEAT_S  # how long planning waits for machines to dial in, after a takeover or a pause
_BEHIND_S = 0.25  # a report that waits longer to be read shows a backlog
_SWAMPED_S = 1.0  # and one that waits longer than this shows that the controller cannot keep up
_STAYS_SWAMPED_S = 5.0  # since answers to what it has decided meanwhile are yet to come
_LARGE = 200  # machines. With fewer, a backlog comes of a slow host, and putting work off would not help
_MANY = 8  # this many silent machines, if they are the majority, point to the controller's own network
_RESIGN_AFTER_S = 15.0  # beyond the time that machines need to dial in
_STARVED_S = 0.2  # of waiting for a processor within one heartbeat. A machine that is merely full stays far below
_STARVED_WAITS, _MOST_STARVED_S = 10, 25.0  # a starved machine gets so many of its agent's waits more, up to this
_SLOW = 2  # heartbeats between reports, in a large fleet
_JOBS_SLOW_FROM = 3000  # machines and jobs together
_MACHINES_SLOW_FROM = 3500
_QUICK_AGAIN = 0.8  # of those, so that a fleet at the edge is not told afresh at every tick


class Heartbeats:
    """How many heartbeats pass between the reports of a machine or job with no news.

    Each report costs the controller time, so a large fleet sends fewer. Jobs slow down first, since the detection of
    failures rests mostly on the machines' reports.
    """

    def __init__(self, tuning: Tuning) -> None:
        self._tuning = tuning
        self.machines = self.jobs = tuning.report_every

    @property
    def slower_s(self) -> float:
        """How much later a machine's report is due than the settings assume. Its timeouts are longer by as much."""
        return (self.machines - self._tuning.report_every) * HEARTBEAT_S

    @property
    def job_interval_s(self) -> float:
        return self.jobs * HEARTBEAT_S

    def follow(self, peers: int) -> None:
        """`peers` is the number of machines, and of jobs that have tasks."""
        self.jobs = self._choose(self.jobs, peers / _JOBS_SLOW_FROM)
        self.machines = self._choose(self.machines, peers / _MACHINES_SLOW_FROM)

    def _choose(self, current: int, fullness: float) -> int:
        slow = fullness >= (_QUICK_AGAIN if current >= _SLOW else 1) and self._tuning.allows_heartbeat(_SLOW)
        return max(_SLOW if slow else 1, self._tuning.report_every)


class Silence(Struct):
    """What one check has found."""

    quiet: list[str] = []  # machines that have just become quiet
    machines: list[str] = []  # lost
    jobs: list[str] = []  # whose runtime's report is overdue
    paused: bool = False  # this process was paused for so long that another controller might lead by now


class FailureDetector:
    """Is told whenever a peer is heard, and says at each `check` which are overdue."""

    def __init__(self, tuning: Tuning, heartbeats: Heartbeats, now: float) -> None:
        self.cut_off_s = 0.0  # as of the last check: how long its own network has seemed to keep it from its machines
        self._unread_since = math.inf  # when the oldest event came that the driver has yet to pass in
        self._tuning = tuning
        self._heartbeats = heartbeats
        self._heard_at: dict[str, float] = {}
        self._starved_s: dict[str, float] = {}
        self._quiet: set[str] = set()
        self._unlinked: set[str] = set()  # they must dial before they can be heard
        self._crowded_at = -math.inf  # when the handshake queue was last long
        self._swamped_at = -math.inf
        self._job_due: dict[str, float] = {}
        self.began_at = self._awake_at = now
        self._gap_s = 0.0  # the longest between signs of life, since the last check
        self._cloud_at = -math.inf  # when the cloud last answered a listing
        self._unlisted: list[str] = []
        self._deaf_at = now  # when this controller was last unable to hear
        self._excused_until = self._redial_until = now + tuning.redial_s
        self._settled_at = now + _SETTLE_S

    def heard(self, now: float, machine: str, starved_s: float = 0.0) -> None:
        """`starved_s` is as in `MachineReport`."""
        self._starved_s[machine] = starved_s
        if now < self._redial_until and self._heard_at.get(machine, now) <= self._deaf_at < now:
            # While a large fleet is still dialling back in, those at the end of the queue are not to blame.
            self._redial_until = max(self._redial_until, now + self._tuning.silence_s)
            self._excused_until = max(self._excused_until, self._redial_until)
        self._heard_at[machine] = now
        self._quiet.discard(machine)
        self._unlinked.discard(machine)

    def expect(self, now: float, machine: str) -> None:
        """For a machine that the records name, and that has yet to dial this controller."""
        self._heard_at[machine] = now
        self._quiet.add(machine)
        self._unlinked.add(machine)

    def hung_up(self, machine: str) -> None:
        if machine in self._heard_at:
            self._unlinked.add(machine)

    def doubt(self, machine: str) -> None:
        if machine in self._heard_at:
            self._quiet.add(machine)

    def trusts(self, machine: str) -> bool:
        return machine in self._heard_at and machine not in self._quiet

    def forget(self, machine: str) -> None:
        self._heard_at.pop(machine, None)
        self._starved_s.pop(machine, None)
        self._quiet.discard(machine)
        self._unlinked.discard(machine)

    def expect_job(self, job: str, by: float | None) -> None:
        """Sets the time by which the job's runtime must report. None if the job has no tasks."""
        if by is None:
            self._job_due.pop(job, None)
        else:
            self._job_due[job] = by

    @property
    def expected_jobs(self) -> int:
        return len(self._job_due)

    def cloud_answered(self, now: float, unlisted: list[str]) -> None:
        """`unlisted` are machines that the listing lacks, though they are too old for its lag to explain that."""
        self._cloud_at, self._unlisted = now, unlisted

    def set_backlog(self, unread_since: float) -> None:
        self._unread_since = unread_since

    def read_to(self, now: float) -> float:
        """The time by which to judge a deadline: all that came before it has been heard."""
        return min(now, self._unread_since)

    def awake(self, now: float) -> None:
        """Notes that this process is running. The driver may call this at any moment, even during a step."""
        self._gap_s, self._awake_at = max(self._gap_s, now - self._awake_at), now

    def crowded(self, now: float) -> None:
        """Notes that peers who dial wait long for a handshake. The driver may call this at any moment."""
        self._crowded_at = now

    def is_behind(self, now: float) -> bool:
        """Whether reports or callers are queuing, so that further work is best put off."""
        return now - self.read_to(now) > _BEHIND_S or now - self._crowded_at <= 2 * TICK_S

    def swamp(self, now: float) -> None:
        """Notes that more work has come than the controller can do at once."""
        if len(self._heard_at) >= _LARGE:
            self._swamped_at = now

    def is_swamped(self, now: float) -> bool:
        """Whether policies and resizes should wait, so that reports and recoveries get the controller's time."""
        return now - self._swamped_at < _STAYS_SWAMPED_S

    def is_fresh(self, now: float) -> bool:
        """Whether no pause can have gone unchecked."""
        return max(self._gap_s, now - self._awake_at) <= 2 * TICK_S

    def settling(self, now: float) -> bool:
        """Just after a takeover or a pause, planning would buy machines to replace ones that are about to dial in."""
        return now < self._settled_at and bool(self._quiet)

    def check(self, now: float) -> Silence:
        """Call every `TICK_S`."""
        self.awake(now)
        gap_s, self._gap_s = self._gap_s, 0.0
        if gap_s > _PAUSE_S:
            self._excuse(now, gap_s)
            if gap_s > _LINKS_LAST_S:
                self._settled_at = now + _SETTLE_S
            elif now > self._settled_at + HEARTBEAT_S:  # or a controller that is short of CPU would never plan
                self._settled_at = now + HEARTBEAT_S
        read_to = self.read_to(now)
        if (behind_s := now - read_to) > _SWAMPED_S:
            self.swamp(now)
        if behind_s > _LINKS_LAST_S:
            self._excuse(now, behind_s)
        edge = read_to - self._quiet_s
        silent = {machine: at for machine, at in self._heard_at.items() if at < edge}
        quiet = [machine for machine in silent if machine not in self._quiet]
        self._quiet.update(quiet)
        self.cut_off_s = deaf_s = self._deaf_s(now, silent)
        if deaf_s:
            self._excuse(now, deaf_s)
        silence = Silence(quiet, paused=gap_s > _LINKS_LAST_S)
        excused = read_to < self._excused_until
        overdue = [machine for machine, at in silent.items() if read_to - at >= self._patience_s(machine)]
        gone = set(self._unlisted if now >= self._settled_at else ())  # no excuse covers these
        if _SETTLE_S <= read_to - self.began_at < self._silence_s:  # such a machine gets only the time to dial in
            overdue += [machine for machine, at in silent.items() if at == self.began_at and machine in gone]
        if excused:
            overdue = [machine for machine in overdue if silent[machine] > self._deaf_at or machine in gone]
        if read_to - self._crowded_at < self._tuning.redial_s:
            overdue, excused = (
                [machine for machine in overdue if machine not in self._unlinked or machine in gone],
                True,
            )
        silence.machines = list(self._unlisted) if self._only_the_unlisted_are_unheard() else overdue
        if len(silence.machines) >= _MANY:
            self.swamp(now)
        if not excused:
            silence.jobs = [job for job, due in self._job_due.items() if read_to >= due]
        return silence

    def _only_the_unlisted_are_unheard(self) -> bool:
        """Whether a large fleet has dialled a new leader, but for exactly the machines that the cloud does not list.

        A faulty listing would not agree with the silence so well, so those machines need no more time to dial.
        """
        unheard = [machine for machine in self._unlisted if self._heard_at.get(machine) == self.began_at]
        if not unheard or len(self._heard_at) - len(unheard) < _LARGE:
            return False
        return len(unheard) == len(self._unlisted) == list(self._heard_at.values()).count(self.began_at)

    @property
    def _quiet_s(self) -> float:
        return self._tuning.quiet_s + self._heartbeats.slower_s

    @property
    def _silence_s(self) -> float:
        return self._tuning.silence_s + self._heartbeats.slower_s

    def _patience_s(self, machine: str) -> float:
        starved_s = self._starved_s.get(machine, 0.0)
        return self._silence_s + (min(_STARVED_WAITS * starved_s, _MOST_STARVED_S) if starved_s > _STARVED_S else 0.0)

    def _excuse(self, now: float, deaf_s: float) -> None:
        grace_s = self._tuning.redial_s if deaf_s > _LINKS_LAST_S else self._quiet_s
        self._deaf_at, self._excused_until = now, max(self._excused_until, now + grace_s)
        if deaf_s > _LINKS_LAST_S:
            self._redial_until = self._excused_until

    def _deaf_s(self, now: float, silent: dict[str, float]) -> float:
        """For how long the controller's own network has been the likelier cause of the silence; 0 if it is not."""
        count, total = len(silent), len(self._heard_at)
        if count == 0 or (count < total and (count < _MANY or 2 * count <= total)):
            return 0.0
        since = sorted(silent.values())[count // 2]
        cloud_is_heard = self._cloud_at > max(since + self._quiet_s, now - self._tuning.redial_s)
        # One machine dies easily. Many seldom do at once without the cloud's listing saying so.
        if cloud_is_heard and (count == 1 or now - since > self._tuning.mass_silence_s):
            return 0.0
        return now - since


class Resignation:
    """Decides when a leader that hears few of its machines gives the lead to a standby, which may hear them.

    A controller resigns only once until it has heard its machines again. So if they have really gone silent, one leader
    stays in the end, and replaces them.
    """

    def __init__(self, tuning: Tuning, has_standbys: bool) -> None:
        self.is_resigning = False
        self._after_s = min(tuning.redial_s + _RESIGN_AFTER_S, tuning.mass_silence_s / 2)
        self._has_standbys, self._has_resigned = has_standbys, False
        self._hears_since = math.inf

    def begin_term(self, now: float) -> None:
        self.is_resigning, self._hears_since = False, now

    def is_due(self, now: float, cut_off_s: float) -> bool:
        """`cut_off_s` is the failure detector's."""
        if cut_off_s:
            self._hears_since = now
        elif now - self._hears_since > self._after_s:
            self._has_resigned = False
        if self._has_standbys and not self._has_resigned and cut_off_s > self._after_s:
            self.is_resigning = self._has_resigned = True
        return self.is_resigning
