"""Distinguishes a slow iteration from a deadlock or a stall."""

from dataclasses import dataclass

from ebbtide.protocol.control import ABANDONED_S, LEASE_RENEWAL_S, Blame
from ebbtide.protocol.peer import Blocked, Listening
from ebbtide.runtime.coordinator.rounds import Round

QUIET_S = 1.0, 10.0  # probing starts after two ordinary iterations with no `Done`, within these bounds
UNDELIVERED_S = 30.0
AGENTS_FIRST_S = 4.0  # extra time for a stuck worker's agent to end it first, since the agent can report its stack
OVERDUE_S = 20.0  # with the 90 s that an abandoned machine then waits, this keeps a leak under 2 minutes
AWAITS_STORE_S = 2.5  # for this long after a worker has said so, it is taken to be waiting for the store
LONGEST_TICK_S = 3.0  # a longer gap means that the coordinator itself was paused, and could hear nothing


@dataclass(frozen=True)
class Deadlock:
    """The job's own fault: every block waits, and no message is on its way."""

    waits: list[str]


@dataclass(frozen=True)
class Stall:
    """The attempt makes no progress, so a new one must begin."""

    cause: str
    blame: Blame


@dataclass
class _Gap:
    """The time since the job last gave some sign of life, and the longest such time that it has come through."""

    present_s: float = 0.0
    longest_s: float = 0.0

    def end(self) -> None:
        self.present_s, self.longest_s = 0.0, max(self.longest_s, self.present_s)


class Watchdog:
    """Sends numbered probes to the workers of a quiet round.

    A blocked worker answers with its counts of messages sent and received. If all are blocked at two probes with the
    same counts, nothing is moving: a deadlock if every message has arrived, and otherwise a network fault.
    That takes an answer from every worker, since one that computes may still hold what it has sent.
    """

    def __init__(
        self, now: float, stall_s: float, silence_s: float = 0.0, sleep_s: float = 0.0, deadlock_s: float = 0.0
    ) -> None:
        """`silence_s` and `sleep_s` are the `longest_gaps_s` that earlier coordinators have seen.

        A deadlock is named only once no worker has got further for `deadlock_s`.
        """
        self.probe_id = 0
        self._stall_s, self._deadlock_s = stall_s, deadlock_s
        self._ticked = now
        self._quiet_s = self._round_s = self._still_s = 0.0
        self._stalled_s = 0.0  # the part of `_round_s` that counts towards a stall
        self._core_waits_s: dict[int, float] = {}  # in this round, as each worker last said
        self._new_core_wait_s = 0.0  # the most that any has added to that since the last tick
        self._excused_s = 0.0  # the part of this round that `excuse` has taken out of `_round_s`
        self._silence = _Gap(longest_s=silence_s)  # in which no worker is known to have got further
        self._sleep = _Gap(longest_s=sleep_s)  # in which none is known to have computed either
        self._last_counts: dict[int, tuple[int, int, int]] = {}  # from each worker, since the last `Done`
        self._answers: dict[int, Blocked] = {}
        self._listening: dict[int, int] = {}  # the last probe that each finished worker has answered
        self._before: dict[int, tuple[int, int]] | None = None
        self._bytes_before = 0
        self._awaits_store_until = now

    @property
    def longest_gaps_s(self) -> tuple[float, float]:
        return self._silence.longest_s, self._sleep.longest_s

    @property
    def all_wait(self) -> bool:
        """Whether a probe has found every worker blocked, since a worker last finished a round."""
        return self._before is not None

    def progressed(self) -> None:
        """A worker has finished a round."""
        if self._quiet_s:
            self._quiet_s = self._still_s = 0.0
            self._got_further()
            self._last_counts.clear()
            self._before = None
            self.probe_id += 1

    def computes(self) -> None:
        """An agent has seen a worker use the processor in the job's code."""
        self._sleep.end()

    def _got_further(self) -> None:
        self._silence.end()
        self._sleep.end()

    def next_round(self) -> None:
        self._round_s = self._excused_s = self._stalled_s = self._new_core_wait_s = 0.0
        self._core_waits_s.clear()

    def rests(self, members: list[int]) -> None:
        """The job is held between two rounds. It stalls only if a member stops answering, as in a copy that hangs."""
        self._silence.present_s = self._sleep.present_s = 0.0
        if self._listening.keys() >= set(members):
            self._listening.clear()
            self.next_round()

    def excuse(self) -> None:
        """The wait so far does not count towards a stall. It still counts towards being `overdue`."""
        self._round_s, self._stalled_s, self._excused_s = 0.0, 0.0, self._excused_s + self._round_s

    def awaits_store(self, now: float) -> None:
        """The stall clock stands still meanwhile. The round can still become `overdue`."""
        self._awaits_store_until = now + AWAITS_STORE_S

    def overdue(self, iteration_s: float) -> bool:
        """Whether this iteration, or the present silence or sleep in it, has lasted three times as long as any before.

        An overdue job stops renewing its machines' leases. With no controller they power off `ABANDONED_S` later, and
        that wait counts towards the three times. Earlier sleeps count only if one has outlasted a lease, so that most
        jobs that hang asleep lose their machines within two minutes, however long their steps.
        """
        round_s = self._round_s + self._excused_s
        # Until one has been seen, the whole iteration may be such a gap.
        silence_s, sleep_s = (gap.longest_s or iteration_s for gap in (self._silence, self._sleep))
        waits = (
            (round_s, iteration_s),
            (min(self._silence.present_s, round_s), silence_s),
            (min(self._sleep.present_s, round_s), sleep_s if sleep_s > ABANDONED_S else 0.0),
        )
        return any(waited_s > max(OVERDUE_S, 3 * before_s - ABANDONED_S) for waited_s, before_s in waits)

    def answered(self, task: int, answer: Blocked | Listening) -> None:
        if isinstance(answer, Listening):
            added_s = answer.core_wait_s - self._core_waits_s.get(task, 0.0)
            self._core_waits_s[task], self._new_core_wait_s = answer.core_wait_s, max(self._new_core_wait_s, added_s)
            if answer.working:
                self._got_further()
            else:
                self._listening[task] = answer.probe_id
            return
        counts = answer.sent, answer.received, answer.received_bytes
        if counts != self._last_counts.get(task, counts):
            self._got_further()
        self._last_counts[task] = counts
        if answer.probe_id == self.probe_id:
            self._answers[task] = answer

    def tick(
        self, now: float, current: Round | None, iteration_s: float, share: float = 1.0
    ) -> Deadlock | Stall | bool:
        """Returns a deadlock or a stall if there is one, and otherwise whether to send a probe numbered `probe_id`.

        Waiting for a core never counts towards a stall. Of other time only `share` does, for a job that has shrunk.
        """
        passed_s, self._ticked = min(now - self._ticked, LONGEST_TICK_S), now
        young = not self._round_s  # the round began since the last tick, perhaps only just
        self._round_s += passed_s
        counted_s = passed_s * (now >= self._awaits_store_until) - self._new_core_wait_s
        self._stalled_s, self._new_core_wait_s = max(self._stalled_s + counted_s * share, 0.0), 0.0
        self._quiet_s += passed_s
        self._silence.present_s += passed_s
        self._sleep.present_s += passed_s
        answers, self._answers = self._answers, {}
        answers = {task: answer for task, answer in answers.items() if answer.probe_id == self.probe_id}
        if self._stalled_s > self._stall_s + AGENTS_FIRST_S:
            if current is None:  # the agents end a worker that is stuck in the job's import or constructor
                return Stall(f"its workers have not started in {self._stall_s:g} s (the job's stall_s)", "machine")
            if self._still_s > QUIET_S[0]:
                return Stall(f"messages between workers have not arrived for {self._still_s:.0f} s", "machine")
            return Stall(f"no iteration has ended for {self._stall_s:g} s (the job's stall_s)", "job")
        if current is None:
            return False

        counts = None
        if answers and len(answers.keys() | current.dones.keys()) == len(current.layout.members):
            counts = {task: (answer.sent, answer.received) for task, answer in (current.dones | answers).items()}
        if counts and counts == self._before:
            have_arrived = sum(sent - received for sent, received in counts.values()) == 0
            # A `Done` lacks what its worker has sent in the next round, which could cancel out a message on its way.
            all_answer = len(answers) == len(counts)
            if have_arrived and all_answer and self._silence.present_s >= self._deadlock_s:
                waits = [wait for _, answer in sorted(answers.items()) for wait in answer.waits][:12]
                if current.dones:
                    waits.append(f"the blocks of {len(current.dones)} workers have finished the iteration")
                return Deadlock(waits)
            received_bytes = sum(answer.received_bytes for answer in answers.values())
            if received_bytes != self._bytes_before or (have_arrived and not all_answer):
                self._bytes_before, self._still_s = received_bytes, 0.0
            elif all(self._listening.get(task) == self.probe_id for task in current.dones):
                self._still_s += passed_s
            if self._still_s > UNDELIVERED_S:
                return Stall(f"messages between workers have not arrived for {UNDELIVERED_S:g} s", "machine")
        elif counts:  # a probe with a late answer proves nothing either way
            self._before, self._still_s = counts, 0.0
        self.probe_id += 1
        quiet = self._quiet_s >= min(max(2 * iteration_s, QUIET_S[0]), QUIET_S[1], self._stall_s)
        # Only probes renew the members' leases within a round, so a long round is probed even if it is not quiet.
        return not young and (quiet or self._round_s >= LEASE_RENEWAL_S)
