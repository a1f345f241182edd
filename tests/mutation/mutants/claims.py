"""The allocator and the controller: claims fit their machines, are never cut for another job, and are charged."""

from tests.mutation.mutant import OCCUPANCY, PLACEMENT, TASKS, mutant

CLAIMS, PROVISION = "scheduler/claim.py", "scheduler/provision.py"
SHARING, CONTROL = "tests/scheduler/test_sharing.py::test_", "tests/control/test_claims.py::test_"
QUOTA = "tests/scheduler/test_quota.py::test_"
STORM = SHARING + "after_any_storm_every_job_is_served_and_nothing_moves"

MUTANTS = [
    mutant(
        "claims-overbook",
        "A claim rises only into cores that are granted to nobody",
        SHARING + "in_a_drought_nobody_loses_a_claim_to_a_job_with_less_slack",
        (CLAIMS, "machines[m].slots - taken[m] + ROUNDING / 8", "machines[m].slots"),
        ("scheduler/allocator.py", "if supply.short:", "if False:"),
    ),
    mutant(
        "raise-outlives-move",
        "A claim that rises with a move also fits if the move is declined",
        SHARING + "a_claim_that_rises_with_a_move_still_fits_if_the_move_is_declined",
        (CLAIMS, "tenant.weights() + tenant.fallback_weights() for", "tenant.weights() for"),
    ),
    mutant(
        "raise-into-leavers",
        "No claim rises into cores that a handoff has yet to free",
        SHARING + "no_claim_rises_into_cores_that_another_job_has_not_yet_left",
        (CLAIMS, "occupancy.owed(machine)", "occupancy.granted[machine]"),
    ),
    mutant(
        "narrowing-loses-claim",
        "The workers that stay take over the claim of those that go",
        QUOTA + "a_job_that_wants_fewer_workers_keeps_its_claim",
        (PLACEMENT, "min(claim, tenant.cores) if is_shrink", "claim * size / tenant.size if is_shrink"),
    ),
    mutant(
        "narrowing-bunches",
        "A job that shares gives up workers on its fullest machines",
        SHARING + "memory_is_not_overbooked_by_jobs_that_never_state_theirs",
        (PLACEMENT, "self._picker.thin_out(", "self._picker.give_up("),
    ),
    mutant(
        "widening-overbooks",
        "A job is widened only where its claim fits",
        STORM,
        ("scheduler/place_picker.py", "occupancy.workers_that_fit(", "occupancy.processes_that_fit("),
    ),
    mutant(
        "place-into-leavers",
        "No worker is placed in cores that a handoff has yet to free",
        SHARING + "no_worker_is_placed_in_cores_that_another_job_has_not_yet_left",
        (OCCUPANCY, "self.owed(machine) - tenant.leaving(machine)", "self.granted[machine]"),
        (OCCUPANCY, "OVERBOOKING) - self.owed(machine)", "OVERBOOKING) - self.granted[machine]"),
    ),
    mutant(
        "memory-from-claim",
        "A job's memory is not inferred from its claim",
        SHARING + "the_memory_of_a_job_that_waits_for_whole_cores_is_not_inferred_from_its_claim",
        ("scheduler/tenant.py", "max(self.size, 1), demand.memory_share)", "max(self.size, 1), 1 / 16)"),
    ),
    mutant(
        "memory-ignored",
        "No machine holds more workers than its memory allows",
        STORM,
        ("scheduler/tenant.py", "min(self.sharing.least_share, 1.0)", "1 / 16"),
    ),
    mutant(
        "whole-too-soon",
        "A job gets whole cores only once each of its workers has one granted",
        SHARING + "a_job_gets_whole_cores_again_once_they_are_free_and_not_before",
        (CLAIMS, " and tenant.has > 1 - ROUNDING:", ":"),
        (CLAIMS, "if all(m in machines and cores <=", "if any(m in machines and 0 <="),
    ),
    mutant(
        "held-back-stays",
        "A job leaves a machine that holds its claim back",
        SHARING + "a_job_that_one_machine_holds_back_leaves_it_even_for_a_machine_where_it_has_its_fill",
        ("scheduler/allocator.py", "balancer.run(self._held_back | squeezed)", "balancer.run(squeezed)"),
    ),
    mutant(
        "held-back-unserved",
        "A machine is added for a claim that fits nowhere",
        SHARING + "a_machine_is_added_where_the_free_cores_are_in_pieces_too_small_for_a_claim",
        (PROVISION, "[*held_back, *[None]", "[*[None]"),
    ),
    mutant(
        "half-emptied",
        "Workers leave a machine to save money only if it can be emptied",
        SHARING + "no_worker_leaves_a_machine_that_cannot_be_emptied",
        ("scheduler/consolidate.py", "if not heap or heap[0][0] + share > ROUNDING:", "if not heap:"),
    ),
    mutant(
        "borrowing-is-free",
        "A job pays for the cores that it borrows",
        CONTROL + "a_job_that_uses_more_than_it_claims_pays_for_what_it_borrows_and_only_once",
        (TASKS, "self._core_s) > 0:", "self._core_s) > 1e300:"),
    ),
    mutant(
        "claim-unrecorded",
        "A claim is recorded before the coordinator hears of it",
        CONTROL + "a_new_claim_reaches_the_coordinator_and_moves_no_worker",
        (
            TASKS,
            "= claim\n        self._count_slots()\n        self._save()",
            "= claim\n        self._count_slots()\n        self._outbox.resend_directives([self._job])",
        ),
    ),
]
