"""Tells a slow iteration from one that will never end."""

from dataclasses import dataclass

from ebbtide.protocol.control import ABANDONED_S, VOUCH_EVERY_S, Blame
from ebbtide.protocol.peer import Blocked
from ebbtide.runtime.coordinator.rounds import Round

QUIET_S = 1.0, 10.0  # probing starts after two ordinary iterations without news, within these bounds
UNDELIVERED_S = 30.0
AGENTS_FIRST_S = 4.0  # a stuck worker's agent needs up to this much longer to end it, and can say where it was stuck
OVERDUE_S = 20.0  # with the 90 s that an abandoned machine then waits, this keeps a leak under 2 minutes
LONGEST_TICK_S = 3.0  # a longer gap is our own pause, in which we could not have heard anything


@dataclass(frozen=True)
class Deadlock:
    """The job's own fault: every block waits, and no message is on its way."""

    waits: list[str]


@dataclass(frozen=True)
class Stall:
    """The term gets nowhere, and must begin again."""

    cause: str
    blame: Blame


class Watchdog:
    """Probes the workers of a quiet iteration in waves. Two like waves in which all are blocked show a standstill."""

    def __init__(self, now: float, stall_s: float) -> None:
        self.wave = 0
        self._stall_s = stall_s
        self._ticked = now
        self._quiet_s = self._round_s = self._still_s = 0.0
        self._stalled_s = 0.0  # the part of `_round_s` in which the workers were sure of cores
        self._excused_s = 0.0  # of this round, left out of `_round_s`
        self._longest_quiet_s = 0.0  # the longest that the job has gone without news, and then got somewhere
        self._answers: dict[int, Blocked] = {}
        self._before: dict[int, tuple[int, int]] | None = None

    def stir(self) -> None:
        """A worker has got somewhere."""
        if self._quiet_s:
            self._longest_quiet_s = max(self._longest_quiet_s, self._quiet_s)
            self._quiet_s = self._still_s = 0.0
            self._before = None
            self.wave += 1

    def next_round(self) -> None:
        self._round_s = self._excused_s = self._stalled_s = 0.0

    def excuse(self) -> None:
        """The wait so far is no stall. Nor is it progress, for which machines are kept on."""
        self._round_s, self._stalled_s, self._excused_s = 0.0, 0.0, self._excused_s + self._round_s

    def overdue(self, iteration_s: float) -> bool:
        """Whether this iteration, or the present silence within it, has lasted three times as long as before.

        With no controller, the machines go `ABANDONED_S` later: that wait counts towards the three times.
        """
        round_s = self._round_s + self._excused_s
        longest_quiet_s = self._longest_quiet_s or iteration_s  # with none seen, the whole iteration may be silent
        waits = (round_s, iteration_s), (min(self._quiet_s, round_s), longest_quiet_s)
        return any(waited_s > max(OVERDUE_S, 3 * before_s - ABANDONED_S) for waited_s, before_s in waits)

    def answered(self, seat: int, blocked: Blocked) -> None:
        if blocked.wave == self.wave:
            self._answers[seat] = blocked

    def tick(
        self, now: float, current: Round | None, iteration_s: float, share: float = 1.0
    ) -> Deadlock | Stall | bool:
        """A verdict, or else whether to send a probe numbered `wave`.

        `share` is the part of this time for which each worker was guaranteed a core. The rest is never a stall.
        """
        passed_s, self._ticked = min(now - self._ticked, LONGEST_TICK_S), now
        young = not self._round_s  # the round began since the last tick, perhaps only just
        self._round_s += passed_s
        self._stalled_s += passed_s * min(share, 1.0)
        self._quiet_s += passed_s
        answers, self._answers = self._answers, {}
        answers = {seat: answer for seat, answer in answers.items() if answer.wave == self.wave}
        if self._stalled_s > self._stall_s + AGENTS_FIRST_S:
            return Stall(f"no iteration has ended for {self._stall_s:g} s (the job's stall_s)", "job")
        if current is None:
            return False

        counts = None
        if answers and len(answers.keys() | current.dones.keys()) == len(current.layout.members):
            counts = {seat: (word.sent, word.received) for seat, word in (answers | current.dones).items()}
        if counts and counts == self._before:
            if sum(sent - received for sent, received in counts.values()) == 0:
                waits = [wait for _, answer in sorted(answers.items()) for wait in answer.waits][:12]
                if current.dones:
                    waits.append(f"the blocks of {len(current.dones)} workers have finished the iteration")
                return Deadlock(waits)
            self._still_s += passed_s
            if self._still_s > UNDELIVERED_S:
                return Stall(f"messages between workers have not arrived for {UNDELIVERED_S:g} s", "machine")
        elif counts:  # a wave with a late answer proves nothing either way
            self._before, self._still_s = counts, 0.0
        self.wave += 1
        quiet = self._quiet_s >= min(max(2 * iteration_s, QUIET_S[0]), QUIET_S[1])
        # However lively a long round is, only a probe tells the members' machines that they are still of use.
        return not young and (quiet or self._round_s >= VOUCH_EVERY_S)
