"""Rules that keep a job's baseline from rising, which would let it be late unseen."""

from tests.mutation.mutant import mutant

SHARED = "tests/autoscale/test_shared_cores.py::test_"

MUTANTS = [
    mutant(
        "slowest-machine-believed",
        "A spread job is held to its median machine",
        SHARED + "a_spread_job_is_held_to_its_median_machine_and_deals_its_blocks_by_speed",
        ("model/timing.py", "if needed < len(names) else 1.0", "if False else 1.0"),
    ),
    mutant(
        "neighbours-believed",
        "Neighbours that slow every machine earn no slack",
        SHARED + "neighbours_that_were_on_a_machine_before_the_job_earn_no_slack",
        ("model/speeds.py", "min(expected + belief * (seen - expected), most)", "0.0"),
    ),
    mutant(
        "probe-noise-believed",
        "The probe's own noise is not taken for uneven cores",
        "tests/autoscale/test_uneven_cores.py::test_ranks_that_float_earn_most_of_the_wait_for_the_slowest_core",
        ("model/core_losses.py", "other.value - same.value - chance", "other.value - chance"),
    ),
    mutant(
        "size-believed",
        "Blocks that slow down at another size earn no slack",
        "tests/autoscale/test_contention.py::test_blocks_that_run_differently_at_another_size_are_corrected_for",
        ("model/performance.py", "total_s + added_s", "total_s"),
    ),
    mutant(
        "light-block-stands-in",
        "Work that grows in light blocks is not multiplied into heavy ones",
        SHARED + "work_that_grows_around_a_hot_spot_is_not_taken_for_a_slow_core",
        ("model/timing.py", "weights.denoised() if weights.seen else weights.mean", "np.ones(len(weights.mean))"),
    ),
    mutant(
        "any-change-is-speed",
        "A large change in one worker's time is not put down to its core",
        SHARED + "work_that_grows_around_a_hot_spot_is_not_taken_for_a_slow_core",
        ("model/speeds.py", "common * (same_work[stand_ins] & same_work[ranks])", "common"),
    ),
    mutant(
        "preemption-believed",
        "Another process's time on the core is not work",
        "tests/launcher/test_own_time.py::test_time_in_which_another_process_had_the_core_is_lost_and_earns_no_slack",
        ("launcher/own_time.py", "all(map(linux.is_asleep, resident.pids()))", "True"),
    ),
]
