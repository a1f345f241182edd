"""Takes a batch of samples from a first, cheap repeat to a finding."""

import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field

from ebbtide.job.collectives import when
from ebbtide.job.engine import Stage
from ebbtide.runtime.repeats.clocks import Clock
from ebbtide.runtime.repeats.judge import Finding, differences, judge, leftovers
from ebbtide.runtime.repeats.outcome import Outcome
from ebbtide.runtime.repeats.recording import Sample
from ebbtide.runtime.repeats.survey import Place, Residue

MOST_DOUBTS = 2  # an examination then ends, since a job that varies may do so in a new way in every sample
NEXT_SECOND_S = 1.1  # before the last repeat, so that a timestamp in whole seconds has changed

Run = Callable[[Sequence[Sample], Clock, bool], list[Outcome]]  # `Launcher.run`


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

    def carry_out(self, run: Run) -> None:
        self._work_out_echoes(run)
        # Newest first, so that no repeat finds what the iteration before it would have left behind.
        sign = -1 if self.descending else 1
        batch = sorted(self.samples, key=lambda one: (-one.recording.iteration, sign * one.recording.block))
        if len(batch) == 1 and batch[0].recording.stage is Stage.SETUP:
            batch *= 2  # in place of a second block
        repeats = list(zip(batch, run(batch, Clock.SLEEPLESS, False), strict=True))
        self.changed.update(repeats[-1][1].changed)
        trials = 0
        for sample, repeat in reversed(repeats):
            broke = repeat.stopped and not sample.outcome.stopped and not self.doubts
            if trials < self.most_trials and (self._differs(sample, repeat) or broke):
                trials += 1
                self._record(sample, self._try(sample, run))
                if self.hidden or len(self.doubts) >= MOST_DOUBTS:
                    return

    def _differs(self, sample: Sample, repeat: Outcome) -> bool:
        unequal = differences(sample.outcome, repeat, self.ignored)
        stale = leftovers(sample.outcome, repeat, unequal, self.residue)
        if stale and not self.remark:
            self.remark = (
                "a block sends an array that holds old contents of scratch space. "
                "The answer is right if the receiver ignores them, which `ebbtide check` tests."
            )
        return len(unequal) > len(stale)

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
        for clock in (Clock.FROZEN, Clock.RACING, Clock.TRUE):
            if clock is Clock.TRUE:
                time.sleep(NEXT_SECOND_S)
            first, *_, last = run(plays, clock, True)
            cold.append(first)
            warm.append(last)
            in_setup = recording.stage is Stage.SETUP
            if clock is Clock.FROZEN:
                unequal = self._differs(sample, first) or (in_setup and differences(first, last))
                if not unequal and not first.stopped:
                    break
                continue
            finding = judge(sample.outcome, cold, warm, self.residue)
            if in_setup and not finding.hidden and not finding.doubt:
                # The first block to be set up on a worker finds nothing left behind, but a second one would.
                finding = judge(sample.outcome, warm, cold, self.residue)
            if not finding.hidden:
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
