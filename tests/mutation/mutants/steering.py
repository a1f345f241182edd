"""The policy, the allocator and the controller: sharing jobs are measured, given room, levelled and charged."""

from tests.mutation.mutant import OCCUPANCY, PLACEMENT, TASKS, mutant

ALLOCATOR, PICKER, TENANT = "scheduler/allocator.py", "scheduler/place_picker.py", "scheduler/tenant.py"
LEVELLER, COSTS, THRESHOLDS = "scheduler/level.py", "scheduler/machine_costs.py", "autoscale/thresholds.py"
SHARING, CONTROL = "tests/scheduler/test_sharing.py::test_", "tests/control/test_sharing.py::test_"
QUOTA, LEVEL = "tests/scheduler/test_quota.py::test_", "tests/scheduler/test_level.py::test_"
POLICY, AVERAGE = "tests/autoscale/test_adaptive.py::test_", "tests/autoscale/test_thresholds.py::test_"
STORM = SHARING + "after_any_storm_every_job_is_served_and_nothing_moves"

MUTANTS = [
    mutant(
        "need-is-use",
        "A job's need is not its busy share",
        AVERAGE + "a_jobs_need_is_the_same_however_fast_it_is_allowed_to_run",
        (THRESHOLDS, "return self.used_s / self.allowed_s", "return self.used_s / self.wall_s"),
    ),
    mutant(
        "tight-shares",
        "A job that waits too often keeps whole cores",
        POLICY + "a_job_with_very_frequent_reductions_keeps_whole_cores",
        ("autoscale/adaptive.py", "< LEAST_WAIT_GAP_S:", "< 0:"),
    ),
    mutant(
        "kind-flaps",
        "A job on the edge of being tight stays as it is",
        POLICY + "a_job_on_the_edge_of_being_tight_does_not_flap",
        ("autoscale/adaptive.py", "HYSTERESIS if shares else 1.0", "1.0"),
    ),
    mutant(
        "shrinks-without-slack",
        "A job on whole cores shrinks only as far as its slack lasts out a boot",
        AVERAGE + "a_job_that_scales_badly_shrinks_only_as_far_as_its_slack_would_last_out_a_boot",
        ("autoscale/whole_cores.py", "max(fewest, situation.memory_floor(load))", "situation.memory_floor(load)"),
        ("autoscale/whole_cores.py", "max(fewest, min(smallest, size, fixed))", "fewest"),
    ),
    mutant(
        "start-in-room",
        "No job starts or grows in the room that running jobs are given",
        STORM,
        (
            PLACEMENT,
            "self._rooms_to_run(tenant, tenant.demand.size),",
            "self._rooms_to_run(tenant, tenant.demand.size, False),",
        ),
    ),
    mutant(
        "rollback-loses-slots",
        "A job that rolls back gets its own slots, whatever its neighbours want",
        QUOTA + "a_job_that_rolls_back_gets_its_workers_back_though_its_neighbour_has_come_to_need_more",
        (PICKER, "processes_that_fit(tenant, machine))", "room(tenant, machine, wanted=False))"),
    ),
    mutant(
        "memory-from-need",
        "A job's memory is not inferred from its need",
        SHARING + "the_memory_of_a_job_that_waits_for_whole_cores_is_not_inferred_from_its_need",
        (TENANT, "need, demand.memory_share,", "need, 1 / 16,"),
    ),
    mutant(
        "memory-ignored",
        "No machine holds more workers than its memory allows",
        STORM,
        (TENANT, "min(self.sharing.least_share, 1.0)", "1 / 16"),
    ),
    mutant(
        "whole-too-soon",
        "A job gets whole cores only once its neighbours have room elsewhere",
        SHARING + "a_job_gets_whole_cores_again_once_they_are_free_and_not_before",
        (ALLOCATOR, " and occupancy.make_whole(tenant, ledger.machines))", ")"),
    ),
    mutant(
        "leavers-overbook",
        "A job gets whole cores only if its leavers' machines have them too",
        STORM,
        (OCCUPANCY, "if self.tied_up[machine] + cores > slots:", "if count and self.tied_up[machine] + cores > slots:"),
    ),
    mutant(
        "held-back-unserved",
        "A machine is added for a worker that fits nowhere",
        SHARING + "a_machine_is_added_where_the_free_cores_are_in_pieces_too_small_for_a_worker",
        ("scheduler/provision.py", "[*held_back, *[None]", "[*[None]"),
    ),
    mutant(
        "half-emptied",
        "Workers leave a machine to save money only if it can be emptied",
        SHARING + "no_worker_leaves_a_machine_that_cannot_be_emptied",
        ("scheduler/consolidate.py", "if not heap or heap[0][0] + firm > ROUNDING:", "if not heap:"),
    ),
    mutant(
        "idle-time-ignored",
        "Workers leave a machine that measures slow",
        LEVEL + "workers_leave_a_machine_that_proves_slow_and_then_hold_still",
        (ALLOCATOR, "occupancy.apply_costs(self._costs.costs)", "pass"),
    ),
    mutant(
        "whole-cores-cost",
        "Whole cores do not make a machine seem slow",
        LEVEL + "whole_cores_and_restarted_agents_do_not_change_a_machines_cost",
        (COSTS, "max(busy - whole, 0.0)", "busy"),
    ),
    mutant(
        "measured-in-handoff",
        "A machine is not measured while workers move to or from it",
        LEVEL + "a_machine_is_not_measured_while_workers_are_on_their_way_there",
        (COSTS, " and machine not in unsettled", ""),
    ),
    mutant(
        "spreads-to-slower",
        "A job with one rank a core goes to no slower machine",
        LEVEL + "only_a_job_with_spare_ranks_spreads_to_a_slower_machine",
        (LEVELLER, "return is_fast and ", "return "),
    ),
    mutant(
        "borrowing-is-free",
        "A job pays for the cores that it borrows",
        CONTROL + "a_job_that_uses_more_than_it_needs_pays_for_what_it_borrows_and_only_once",
        (TASKS, "self._core_s) > 0:", "self._core_s) > 1e300:"),
    ),
    mutant(
        "sharing-unrecorded",
        "That a job shares is recorded before the coordinator hears of it",
        CONTROL + "a_job_begins_to_share_with_no_worker_moved_and_its_coordinator_is_told",
        (
            TASKS,
            "= need\n        self._count_slots()\n        self._save()",
            "= need\n        self._count_slots()\n        self._outbox.resend_directives([self._job])",
        ),
    ),
]
