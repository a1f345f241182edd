"""The core scheduler: claims hold, failures cost no core, and waiting for one is neither work nor a stall."""

from tests.mutation.mutant import SUCCESSION, WATCHDOG, mutant

TABLE, TURNS = "launcher/cores/table.py", "launcher/cores/turns.py"
WORKER_CORE = "launcher/cores/worker_core.py"
LIVE, UNIT = "tests/cores/test_shared_machine.py::test_", "tests/cores/test_table.py::test_"
VIRTUAL = "tests/cores/test_claims_in_virtual_time.py::test_"
CLAIM_HOLDS = VIRTUAL + "a_claim_holds_against_a_neighbour_with_a_nearer_deadline"
REPLAY = LIVE + "a_suspended_replay_sleeps_its_whole_cost_on_a_core_and_is_no_stall"

MUTANTS = [
    mutant(
        "runs-without-a-core",
        "Ranks beyond their claim stand still while another job goes short",
        VIRTUAL + "a_neighbour_that_never_ends_its_step_must_still_give_way",
        (WORKER_CORE, "not self._is_held and self._floating.must_pause(now)", "False"),
    ),
    mutant(
        "always-eligible",
        "A job that has used up its claim goes after those that have not",
        UNIT + "a_free_core_goes_to_the_eligible_waiter_with_the_nearest_deadline",
        (TABLE, "INELIGIBLE_S = 1e9", "INELIGIBLE_S = 0"),
    ),
    mutant(
        "uncharged-iteration",
        "A worker's share bounds its use of cores within one long iteration",
        CLAIM_HOLDS,
        (TURNS, "now - saved_s if priority else WHOLE", "WHOLE"),
    ),
    mutant(
        "endless-turn",
        "A holder that does not look at the table loses its core to a better waiter",
        UNIT + "a_holder_that_fails_inside_the_lock_loses_the_lock_and_its_core",
        (TABLE, "if not (worst := self._worst_outranked(waiter, overdue, now)):", "if not (worst := 0):"),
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
        "tests/runtime/test_watchdog.py::test_only_time_in_which_the_workers_were_sure_of_cores_counts_towards_a_stall",
        (WATCHDOG, "passed_s * min(share, 1.0)", "passed_s"),
    ),
    mutant(
        "core-overuse-forgotten",
        "A coordinator's successor inherits the job's use of cores beyond its claim",
        "tests/cores/test_claim.py::test_use_of_cores_beyond_the_claim_outlasts_a_change_of_coordinator",
        (SUCCESSION, "now + state.eligible_s", "now"),
    ),
]
