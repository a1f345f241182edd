"""What a coordinator tells the controller, and when: at once if there is news, and otherwise at each beat."""

from ebbtide.policy.gauge import Gauge
from ebbtide.policy.load import Load
from ebbtide.protocol.control import Broken, JobReport, Phase, SeatOrder
from ebbtide.runtime.actions import CoordinatorAction, Note, Report
from ebbtide.runtime.coordinator.handoff import Step
from ebbtide.runtime.coordinator.rounds import Round
from ebbtide.runtime.coordinator.saving import Saving
from ebbtide.runtime.coordinator.steering import Steering

LOAD_AGE_S = 3.0  # policy seconds: where time is shortened, the policy cannot wait for the next beat
LEAST_LOAD_AGE_S = 0.1


class Standing:
    """How a term stands, as far as one coordinator knows."""

    def __init__(self) -> None:
        self.phase: Phase = "waiting"
        self.iteration = 0  # the oldest round that is not done
        self.broken: Broken | None = None
        self.failed: str | None = None

    @property
    def live(self) -> bool:
        """In charge of a term that can go on."""
        return self.phase not in ("waiting", "succeeded") and not (self.broken or self.failed)


class Reporter:
    def __init__(
        self, order: SeatOrder, steering: Steering, saving: Saving, out: list[CoordinatorAction], now: float
    ) -> None:
        self.running_since: float | None = None
        self.ended_at: float | None = None
        self.holding: set[int] = set()  # the seats that the controller may not free
        self._order, self._steering, self._saving, self._out = order, steering, saving, out
        self._load: Load | None = None
        self._loaded_at = now
        self._serial = 0
        self._reported: tuple[object, ...] = ()

    def load_is_stale(self, now: float, speed: float) -> bool:
        return now - self._loaded_at > max(LOAD_AGE_S / speed, LEAST_LOAD_AGE_S)

    def read_load(self, now: float, gauge: Gauge) -> None:
        self._load, self._loaded_at = gauge.load(), now

    def review(self, now: float, standing: Standing, oldest: Round | None, beat: bool) -> None:
        steering, saving, phase, since = self._steering, self._saving, standing.phase, self.running_since
        if phase == "running" and steering.handoff:
            phase = "switching" if steering.handoff.step is Step.SWITCHING else "preparing"
        seen = max(steering.assignment.number if steering.assignment else 0, steering.settled)
        offer, has_newer = saving.unrecorded.offer, saving.unrecorded.newest is not None
        # A failure ends the job at once, so it waits until the newest checkpoint can be offered with it.
        failed = None if has_newer else standing.failed
        trouble = saving.trouble, standing.broken, failed
        news = phase, since, seen, steering.settled, self.holding, offer, has_newer, trouble, self._loaded_at
        if news == self._reported:
            if not beat:
                return
        elif standing.broken:
            self._out.append(Note("broken", {"cause": standing.broken.cause}))
        self._reported = news
        self._serial += 1
        begun = phase not in ("waiting", "starting")
        report = JobReport(
            job=self._order.job,
            term=self._order.term,
            seat=self._order.seat,
            serial=self._serial,
            phase=phase,
            seen=seen if standing.live else 0,  # `holding` is kept up only while the term lives
            settled=steering.settled,
            declined=steering.declined,
            members=(oldest.layout if oldest else steering.layout).members if begun else [],
            holding=sorted(self.holding),
            iteration=max(standing.iteration, 0),
            running_s=None if since is None else (now if self.ended_at is None else self.ended_at) - since,
            load=self._load,
            changes=list(steering.changes),
            offer=offer,
            has_newer=has_newer,
            save_trouble=saving.trouble,
            broken=standing.broken,
            failed=failed,
        )
        self._out.append(Report(report))
