"""The state of one attempt, which all the parts of its coordinator share."""

from ebbtide.autoscale.priority import CountedSlack
from ebbtide.job.spec import CheckpointRef, Ending, JobSpec
from ebbtide.model.lateness import cautious_slack_s
from ebbtide.model.reference import with_reference
from ebbtide.protocol import peer
from ebbtide.protocol.control import Broken, Directive, Phase, TaskOrder
from ebbtide.runtime.actions import CoordinatorAction, Send
from ebbtide.runtime.coordinator.checkpointer import Checkpointer
from ebbtide.runtime.coordinator.edits import Edits
from ebbtide.runtime.coordinator.fences import Fences
from ebbtide.runtime.coordinator.holds import Holds
from ebbtide.runtime.coordinator.limit import Limit
from ebbtide.runtime.coordinator.meter import Meter
from ebbtide.runtime.coordinator.notices import Notices
from ebbtide.runtime.coordinator.program import ProgramRun
from ebbtide.runtime.coordinator.reconfiguration import Reconfiguration
from ebbtide.runtime.coordinator.rounds import Rounds
from ebbtide.runtime.coordinator.waves import shortest_wave_s

CONTROLLER_AWAY_S = 5.0  # with no directive for this long, the controller is taken to be away
HOLD_S = 15.0  # a job that is being suspended stands still for this long with no controller, which covers a takeover


class Attempt:
    """One coordinator's view of its attempt. `phase` moves like this:

    waiting ──first directive, as founder──> starting ──> running ──> finishing
       └──Succeed──────────────────────────────────────────┘ └──> succeeded (another coordinator has taken over)
    """

    def __init__(self, order: TaskOrder, spec: JobSpec, speed: float, now: float) -> None:
        self.order, self.spec, self.is_program = order, spec, spec.program is not None
        self.phase: Phase = "waiting"
        self.broken: Broken | None = None  # why the attempt cannot go on, though another may
        self.failed: str | None = None  # the job's own error, which ends the job
        self.loss: str | None = None  # as in `peer.Failed`
        self.lacks_upload = False  # likewise
        self.directive: Directive | None = None
        self.unfetched: list[CheckpointRef] = []  # the manifests that it begins from: the saved one, then a copy's
        self.created_at = self.directive_heard_at = now
        self.predecessor: int | None = None  # the old coordinator, while workers may still send to it
        self.out: list[CoordinatorAction] = []

        self.rounds = Rounds(now)
        self.reconfig = Reconfiguration(order.task, self.out, shortest_wave_s(spec))
        self.checkpointer = Checkpointer(order.term, speed)
        self.edits = Edits(order.term, self.is_program, self.out)
        self.holds = Holds(self.out, self.edits)
        self.fences = Fences(spec.blocks)
        self.program = ProgramRun(is_step=bool(spec.program and spec.program.step))
        self.meter = Meter(spec, speed)
        self._speed, self._slack = speed, CountedSlack()
        self.limit = Limit()
        self.notices = Notices()

    @property
    def live(self) -> bool:
        """Whether this coordinator is in charge of an attempt that can go on."""
        return self.phase not in ("waiting", "succeeded") and not (self.broken or self.failed)

    @property
    def has_named_successor(self) -> bool:
        return self.reconfig.layout.epoch.coordinator != self.order.task

    @property
    def held_at(self) -> int | None:
        """The iteration whose `Go` is held back."""
        return self.holds.current.iteration if self.holds.current and self.phase == "running" else None

    def slack_s(self) -> float | None:
        """In real seconds, as it counts for shared cores. None if the job's workers keep whole cores."""
        if (directive := self.directive) is None or not directive.shares:
            return None
        load = with_reference(self.meter.model.load(), directive.limits, self._speed)
        slack_s = cautious_slack_s(load, directive.limits.stretch, load.wall_s + directive.lag_s)
        has_spare_ranks = directive.limits.has_spare(self.spec.blocks)
        busy = load.used_s / max(load.wall_s * directive.limits.workers, 1.0)
        return float(self._slack.count(slack_s, load.wall_s, busy, has_spare_ranks, directive.yields)) / self._speed

    def is_controller_away(self, now: float) -> bool:
        return now - self.directive_heard_at > CONTROLLER_AWAY_S

    def is_suspending(self, now: float) -> bool:
        return self.directive is not None and self.directive.save_now and self.has_controller(now)

    def has_controller(self, now: float) -> bool:
        """Whether one has been heard, or may still be taking over."""
        return self.directive is not None and now - self.directive_heard_at < HOLD_S + 2 * self.directive.report_every

    def needed(self) -> set[int]:
        """The tasks whose loss ends the attempt. None of them is ever released."""
        reconfig, checkpointer = self.reconfig, self.checkpointer
        if self.phase == "starting":
            return {self.order.task, *(reconfig.assignment.workers if reconfig.assignment else ())}
        tasks = {self.order.task} | checkpointer.unstored | reconfig.committed_tasks() | self.rounds.workers()
        if not checkpointer.result_ordered:
            tasks.update(reconfig.layout.members)
        return tasks if self.predecessor is None else tasks | {self.predecessor}

    def tell_members(self, message: peer.PeerMessage) -> None:
        self.out.append(Send(self.reconfig.layout.members, message))

    def halt(self, ending: Ending | None) -> None:
        """Cuts the job short, if there is a reason. The first reason counts."""
        if ending and self.program.abort is None:
            self.program.abort = ending
            self.tell_members(peer.Halt(ending))
