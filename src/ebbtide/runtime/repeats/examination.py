"""Takes a batch of samples from a first, cheap repeat to a finding."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass, field, replace
from typing import Any

from msgspec import structs

from ebbtide.job.collectives import when
from ebbtide.job.engine import Stage
from ebbtide.runtime.repeats.clocks import Clock
from ebbtide.runtime.repeats.judge import Finding, changed_by_probe, differences, judge, leftovers
from ebbtide.runtime.repeats.outcome import Outcome
from ebbtide.runtime.repeats.probes import Probe, is_sound, propose
from ebbtide.runtime.repeats.recording import Sample
from ebbtide.runtime.repeats.survey import Place, Residue, describe

MOST_DOUBTS = 2  # an examination then ends, since a job that varies may do so in a new way in every sample
MOST_CONFIRMATIONS = 8  # processes with a true clock, each of which tosses an unseen coin twice. Others need only one
MOST_PROBES = 4  # places, in one examination

Run = Callable[[Sequence[Sample], Clock, bool], list[Outcome]]  # `Launcher.run`
MayTry = Callable[[list[str]], bool]
_ODD_CLOCKS = (Clock.FROZEN, Clock.RACING)


def _with(sample: Sample, **changes: Any) -> Sample:
    return replace(sample, recording=structs.replace(sample.recording, **changes))


@dataclass
class Examination:
    """One process repeats the whole batch. Only a sample that then differs is repeated in processes of its own."""

    samples: list[Sample]  # all of one stage
    earliest: list[Sample]  # the worker's first recordings, in which hooks left something behind
    residue: Residue
    ignored: set[str]  # the leaves of this stage that are known to vary; it grows
    most_trials: int  # how many samples may be repeated in processes of their own
    descending: bool  # the order of the blocks within an iteration
    hidden: str | None = None
    changed: set[Place] = field(default_factory=set)  # what the repeats left behind outside the caches
    remark: str | None = None
    doubts: list[str] = field(default_factory=list)

    def carry_out(self, run: Run, may_try: MayTry) -> None:
        """`may_try` says whether to look into a difference in these leaves, or to leave that to other workers."""
        self._work_out_echoes(run)
        # Newest first, so that no repeat finds what the iteration before it would have left behind.
        sign = -1 if self.descending else 1
        batch = sorted(self.samples, key=lambda one: (-one.recording.iteration, sign * one.recording.block))
        if len(batch) == 1 and batch[0].recording.stage is Stage.SETUP:
            batch *= 2  # in place of a second block
        watching = [_with(one, watched=list(one.numbers)) for one in batch]
        repeats = list(zip(batch, run(watching, Clock.SLEEPLESS, False), strict=True))
        self.changed.update(repeats[-1][1].changed)
        trials = 0
        for sample, repeat in reversed(repeats):
            broke = repeat.stopped and not sample.outcome.stopped and not self.doubts
            unequal = self._differences(sample, repeat)
            if trials < self.most_trials and (unequal or broke) and may_try(unequal):
                trials += 1
                self._record(sample, self._try(sample, run))
                if self.hidden or len(self.doubts) >= MOST_DOUBTS:
                    return
        self._probe_numbers(repeats, run, may_try)

    def _probe_numbers(self, repeats: list[tuple[Sample, Outcome]], run: Run, may_try: MayTry) -> None:
        by_place: dict[Place, tuple[Sample, list[Probe]]] = {}
        for sample, repeat in repeats:
            for probe in propose(repeat.readings, sample.numbers, self.residue.settled):
                first, probes = by_place.setdefault(probe.place, (sample, []))
                probes += [probe] * (first is sample)
        for place, (sample, probes) in list(by_place.items())[:MOST_PROBES]:
            name = describe([place])
            if name in self.ignored or not may_try([name]):
                continue
            self.ignored.add(name)  # so that this worker probes it only once
            for probe in probes:
                if path := self._probe(sample, probe, run):
                    self.hidden = (
                        f"block {sample.recording.block} depends on hidden state: {path} would differ "
                        f"in {when(sample.recording.iteration)} if {name} were {probe.altered[-1][1]:g}"
                    )
                    return

    def _probe(self, sample: Sample, probe: Probe, run: Run) -> str | None:
        """The name of a leaf that the altered number is seen to change, if there is one."""
        ordinary = _with(sample, watched=[probe.place])

        def play(numbers: object, clock: Clock) -> list[Outcome]:
            return run([*[ordinary] * probe.counts, _with(ordinary, written=numbers)], clock, True)

        if not self._differences(sample, play(probe.altered, Clock.SLEEPLESS)[-1]):
            return None
        usual, altered = ([play(numbers, clock) for clock in _ODD_CLOCKS] for numbers in (probe.usual, probe.altered))
        plain = usual if probe.counts else [play([], clock) for clock in _ODD_CLOCKS]
        if not is_sound(probe, (one.readings for plays in plain for one in plays)):
            return None
        return changed_by_probe([plays[-1] for plays in usual], [plays[-1] for plays in altered])

    def _differences(self, sample: Sample, repeat: Outcome) -> list[str]:
        unequal = differences(sample.outcome, repeat, self.ignored)
        stale = leftovers(sample.outcome, repeat, unequal, self.residue)
        if stale and not self.remark:
            self.remark = (
                "a block sends an array that holds old contents of scratch space. "
                "The answer is right if the receiver ignores them, which `ebbtide check` tests."
            )
        return [path for path in unequal if path not in stale]

    def _work_out_echoes(self, run: Run) -> None:
        if echoes := [(sample.after, sample) for sample in self.samples if sample.after]:
            outcomes = run([one for pair in echoes for one in pair], Clock.SLEEPLESS, True)
            for (_, echo), outcome in zip(echoes, outcomes[1::2], strict=True):
                echo.outcome = outcome

    def _try(self, sample: Sample, run: Run) -> Finding:
        recording = sample.recording
        earlier = [one for one in self.earliest if one.recording.iteration < recording.iteration]
        blocks = {recording.block, *(one.recording.block for one in earlier[:1])}
        history = [one for one in earlier if one.recording.block in blocks and one is not sample.after]
        plays = [sample, *history, *filter(None, [sample.after]), sample]
        cold: list[Outcome] = []
        warm: list[Outcome] = []
        finding = Finding()
        for clock in (*_ODD_CLOCKS, *[Clock.TRUE] * MOST_CONFIRMATIONS):
            first, *_, last = run(plays, clock, True)
            cold.append(first)
            warm.append(last)
            in_setup = recording.stage is Stage.SETUP
            if clock is Clock.FROZEN:
                unequal = self._differences(sample, first) or (in_setup and differences(first, last))
                if not unequal and not first.stopped:
                    break
                continue
            finding = judge(sample.outcome, cold, warm, self.residue)
            if in_setup and not finding.hidden and not finding.doubt:
                # The first block to be set up on a worker finds nothing left behind, but a second one would.
                finding = judge(sample.outcome, warm, cold, self.residue)
            if not finding.hidden or (clock is Clock.TRUE and not finding.coarse):
                break
        return finding

    def _record(self, sample: Sample, finding: Finding) -> None:
        recording = sample.recording
        where = when(recording.iteration)
        if recording.stage is Stage.RESULT:
            where = f"`result`, tried after {when(recording.iteration - 1)}" if recording.echo else "`result`"
        self.ignored |= finding.varying
        if finding.hidden:
            self.hidden = f"block {recording.block} depends on hidden state in {where}: {finding.hidden}"
        elif finding.doubt and not recording.echo:
            self.doubts.append(f"block {recording.block} is not reproducible in {where}: {finding.doubt}")
