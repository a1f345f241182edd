"""The four steps of a handoff: ask, prepare, switch and release."""

from tests.mutation.mutant import COORDINATOR, OCCUPANCY, SEATING, SEEDS, STEERING, WORKER, mutant

MUTANTS = [
    mutant(
        "act-unrecorded",
        "Nothing leaves the controller before it is recorded",
        "tests/control/test_shell.py::test_no_answer_leaves_before_its_commit",
        (
            "control/shell/spell.py",
            "            if batch.steps:\n",
            "            await in_slices(self._release(batch, []))\n            if batch.steps:\n",
        ),
    ),
    mutant(
        "assignment-unrecorded",
        "Ask: an assignment is recorded before anyone acts on it",
        SEEDS,
        (
            SEATING,
            "        self._changed()\n        return record.assignment",
            "        self._recount()\n        self._outbox.stale_jobs[self._job] = None\n"
            "        return record.assignment",
        ),
    ),
    mutant(
        "assignment-twice",
        "Ask: a coordinator applies a number at most once",
        SEEDS,
        (STEERING, "self.assignment.number > self.settled else", "self.assignment.number >= self.settled else"),
    ),
    mutant(
        "switch-unready",
        "Prepare: no epoch is named until every party is ready",
        SEEDS,
        (STEERING, "handoff.step in (Step.ASKED, Step.PREPARING) or", "handoff.step is Step.ASKED or"),
    ),
    mutant(
        "newcomer-vital",
        "Prepare: a newcomer's death costs no rollback",
        SEEDS,
        (STEERING, "if self.handoff and self.handoff.step is Step.SWITCHING else set()", "if self.handoff else set()"),
    ),
    mutant(
        "newcomer-waited-for",
        "Prepare: a newcomer that stalls is dropped at a deadline",
        "tests/runtime/test_handoff.py::test_row_01_a_frozen_newcomer_is_dropped_while_the_job_carries_on",
        (STEERING, "and now > handoff.deadline:", "and False:"),
    ),
    mutant(
        "switch-dropped",
        "Switch: a named epoch is never taken back",
        "tests/runtime/test_handoff.py::test_a_switch_that_outlasts_the_deadline_for_preparing_is_not_declined",
        (STEERING, "        if handoff and handoff.step is Step.SWITCHING:\n            return\n", ""),
    ),
    mutant(
        "early-letters",
        "Switch: a message that is early is kept",
        SEEDS,
        (WORKER, "self._early[message.iteration].append((sender, message))", "pass"),
    ),
    mutant(
        "release-unacknowledged",
        "Release: a leaver stays until its blocks are acknowledged",
        SEEDS,
        (STEERING, "return switching.union(*self.unacknowledged.values())", "return switching"),
    ),
    mutant(
        "release-unsaved",
        "Release: and until its part of a checkpoint is stored",
        SEEDS,
        (COORDINATOR, "{self._seat} | self.saving.owing |", "{self._seat} |"),
    ),
    mutant(
        "release-occupied",
        "Release: a machine goes only when it holds no worker and no coordinator",
        SEEDS,
        (OCCUPANCY, "tied_up[demand.coordinator] += 0", "pass"),
    ),
]
