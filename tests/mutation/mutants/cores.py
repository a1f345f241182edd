"""The core scheduler: no job starves, failures cost no core, and waiting for one is neither work nor a stall."""

from tests.mutation.mutant import WATCHDOG, mutant

TABLE, TURNS = "launcher/cores/table.py", "launcher/cores/turns.py"
WORKER_CORE = "launcher/cores/worker_core.py"
LIVE, UNIT = "tests/cores/test_shared_machine.py::test_", "tests/cores/test_table.py::test_"
REPLAY = LIVE + "a_suspended_replay_sleeps_its_whole_cost_on_a_core_and_is_no_stall"

MUTANTS = [
    mutant(
        "late-job-starves",
        "A job that stays late leaves some weight to others that have no slack",
        "tests/cores/test_slack.py::test_a_job_that_stays_late_leaves_a_quarter_to_one_that_has_no_slack_left",
        ("autoscale/priority.py", "MOST_HALVINGS_WITHOUT_SLACK = 2", "MOST_HALVINGS_WITHOUT_SLACK = 99"),
    ),
    mutant(
        "endless-turn",
        "A holder that does not look at the table loses its core to a better waiter",
        UNIT + "a_holder_that_fails_inside_the_lock_loses_the_lock_and_its_core",
        (TABLE, "if not (worst := self._worst_outranked(waiter, overdue)):", "if not (worst := 0):"),
    ),
    mutant(
        "suspension-is-work",
        "A replay's sleep does not pass while its worker waits for a core",
        REPLAY,
        (WORKER_CORE, "perf_counter() if holds and self._sleeps else None", "perf_counter() if self._sleeps else None"),
    ),
    mutant(
        "whole-cores-deadlock",
        "Whole cores are lent while they leave none for a waiter",
        LIVE + "sleeping_jobs_never_deadlock_if_their_whole_cores_do_not_fit",
        (TABLE, "crowded = bool(best) and", "crowded = False and"),
    ),
    mutant(
        "stopped-in-lock",
        "The table's lock is taken from a process that is stopped",
        UNIT + "a_holder_that_fails_inside_the_lock_loses_the_lock_and_its_core",
        ("launcher/cores/shared_lock.py", "max(self._given_up[0], number + 1)", "number"),
    ),
    mutant(
        "queue-is-stall",
        "Waiting for a core is no stall",
        "tests/runtime/test_watchdog.py::test_waiting_for_a_core_is_no_stall",
        (WATCHDOG, " - self._new_core_wait_s", ""),
    ),
]
