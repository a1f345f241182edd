"""The four steps of a handoff: ask, prepare, switch and release."""

from tests.mutation.mutant import ATTEMPT, OCCUPANCY, RECONFIGURATION, SEEDS, TASKS, WORKER, mutant

MUTANTS = [
    mutant(
        "act-unrecorded",
        "Nothing leaves the controller before it is recorded",
        "tests/control/test_shell.py::test_no_answer_leaves_before_its_commit",
        (
            "control/shell/leader.py",
            "            if batch.steps:\n",
            "            await in_slices(self._release(batch, []))\n            if batch.steps:\n",
        ),
    ),
    mutant(
        "assignment-unrecorded",
        "Ask: an assignment is recorded before anyone acts on it",
        SEEDS,
        (
            TASKS,
            "        self._changed()\n        return record.assignment",
            "        self._recount()\n        self._outbox.resend_directives([self._job])\n"
            "        return record.assignment",
        ),
    ),
    mutant(
        "assignment-twice",
        "Ask: a coordinator applies a number at most once",
        SEEDS,
        (RECONFIGURATION, "self.assignment.number > self.settled else", "self.assignment.number >= self.settled else"),
    ),
    mutant(
        "switch-unready",
        "Prepare: no epoch is named until every party is ready",
        "tests/runtime/test_handoff.py::test_a_frozen_newcomer_is_dropped_while_the_job_carries_on",
        (RECONFIGURATION, "handoff.step in (Step.ASKED, Step.PREPARING) or", "handoff.step is Step.ASKED or"),
    ),
    mutant(
        "newcomer-vital",
        "Prepare: a newcomer's death costs no rollback",
        SEEDS,
        (RECONFIGURATION, "if self.handoff and self.handoff.switching else set()", "if self.handoff else set()"),
    ),
    mutant(
        "newcomer-waited-for",
        "Prepare: a newcomer that stalls is dropped at a deadline",
        "tests/runtime/test_handoff.py::test_a_frozen_newcomer_is_dropped_while_the_job_carries_on",
        (RECONFIGURATION, "and now - handoff.timed_from > self._allowance_s(now, rounds, meter):", "and False:"),
    ),
    mutant(
        "switch-dropped",
        "Switch: a named epoch is never taken back",
        "tests/runtime/test_handoff.py::test_a_newer_assignment_waits_for_the_switch_that_has_begun",
        (RECONFIGURATION, "        if handoff and handoff.switching:\n            return\n", ""),
    ),
    mutant(
        "early-messages",
        "Switch: a rank that arrives before its `Go` is kept",
        SEEDS,
        (WORKER, "            self._moves.unpack(go.iteration)\n", ""),
    ),
    mutant(
        "leaver-loses-files",
        "Switch: a rank takes with it the files that no checkpoint has yet",
        "tests/data/test_files_in_checkpoints.py::test_leavers_lose_no_file_though_nothing_has_been_saved",
        (
            "directory/job_directory.py",
            "in [*survey.changed, *(entry.path for entry in survey.unchanged)]:",
            "in [entry.path for entry in survey.unchanged]:",
        ),
    ),
    mutant(
        "release-unacknowledged",
        "Release: a leaver stays until its blocks are acknowledged",
        SEEDS,
        (RECONFIGURATION, "return switching.union(*self.unacknowledged.values())", "return switching"),
    ),
    mutant(
        "release-unsaved",
        "Release: and until its part of a checkpoint is stored",
        SEEDS,
        (ATTEMPT, " | checkpointer.unstored |", " |"),
    ),
    mutant(
        "release-occupied",
        "Release: a machine goes only when it holds no worker and no coordinator",
        "tests/scheduler/test_sharing.py::test_a_drained_machine_is_not_released_while_it_holds_only_a_coordinator",
        (OCCUPANCY, "tied_up[demand.coordinator] += 0", "pass"),
    ),
]
