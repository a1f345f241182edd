"""Rules that keep a job's baseline from rising, which would let it be late unseen."""

from tests.mutation.mutant import mutant

SHARED = "tests/autoscale/test_shared_cores.py::test_"

MUTANTS = [
    mutant(
        "slowest-machine-believed",
        "A spread job is held to the mean of its machines",
        SHARED + "a_spread_job_is_held_to_the_mean_of_its_machines_and_deals_its_blocks_by_speed",
        ("model/timing.py", "if needed < len(layout.names) else 1.0", "if False else 1.0"),
    ),
    mutant(
        "neighbours-believed",
        "Neighbours that take the memory bus earn no slack",
        SHARED + "neighbours_that_take_the_memory_bus_earn_a_job_that_streams_no_slack",
        ("model/speeds.py", " - self._bus_loss(one)", ""),
    ),
    mutant(
        "slow-machine-believed",
        "A machine that suddenly slows earns no slack",
        SHARED + "a_sudden_slowing_of_every_machine_earns_no_slack",
        ("model/speeds.py", " - faults.get(name, 0.0)", ""),
    ),
    mutant(
        "probe-noise-believed",
        "The probe's own noise is not taken for uneven cores",
        "tests/autoscale/test_uneven_cores.py::test_ranks_that_float_earn_most_of_the_wait_for_the_slowest_core",
        ("model/core_losses.py", "other.value - same.value - chance", "other.value - chance"),
    ),
    mutant(
        "rounds-believed",
        "Ranks that only ran in different rounds did not wait for each other",
        "tests/runtime/test_meter.py::test_ranks_that_run_in_different_rounds_do_not_add_up",
        ("model/timing.py", "(self.fixed_s + self.serial_s) * waits_s / self.clocked_s", "0.0"),
    ),
    mutant(
        "preemption-believed",
        "Another process's time on the core is not work",
        "tests/launcher/test_own_time.py::test_time_in_which_another_process_had_the_core_is_lost_and_earns_no_slack",
        ("launcher/own_time.py", "all(map(linux.is_asleep, resident.pids()))", "True"),
    ),
]
