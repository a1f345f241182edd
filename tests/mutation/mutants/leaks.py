"""Rules that keep machines and processes from being leaked."""

from tests.mutation.mutant import (
    AGENT,
    AGENTS,
    CONTROLLER,
    COORDINATOR,
    FAILURES,
    LEDGER,
    RECORDS,
    SCENARIOS,
    SEEDS,
    WATCHDOG,
    mutant,
)

MUTANTS = [
    mutant(
        "launch-unrecorded",
        "A launch's token is recorded before the call",
        SEEDS,
        (LEDGER, "self._dirty[LAUNCHES + launch.token] = launch", "launch"),
    ),
    mutant(
        "launch-twice",
        "A launch in doubt is repeated with the same token",
        "tests/scheduler/test_ledger.py::test_one_request_gives_one_set_of_machines",
        (
            LEDGER,
            "            self._in_doubt[token] = now\n        elif",
            "            self._forget_launch(token)\n        elif",
        ),
    ),
    mutant(
        "untagged",
        "A deployment ends only machines that bear its tag",
        "tests/cloud/test_inventory.py::test_deployments_share_nothing_but_capacity",
        ("cloud/simulated/inventory.py", "listed = self.accounts[deployment].listed", "listed = self.machines"),
    ),
    mutant(
        "orphans-kept",
        "The cloud's listing is compared with the ledger, and orphans end",
        "tests/scheduler/test_ledger.py::test_an_orphan_ends_within_30_s",
        (LEDGER, "if launch is None or self.closed:", "if self.closed:"),
    ),
    mutant(
        "no-standby",
        "A standby takes over from a silent leader",
        RECORDS + "a_paused_leader_is_succeeded_and_changes_nothing_when_it_wakes[sqlite]",
        ("store/backends.py", "return SqliteRecords(spec)", "return SqliteRecords(SqliteSpec(spec.path, 1e9))"),
    ),
    mutant(
        "never-off",
        "An abandoned machine powers itself off",
        SEEDS,
        (AGENT, "if now >= self._lease.ends_at:", "if False:"),
    ),
    mutant(
        "release-untold",
        "A released machine that the cloud does not end is told to power off",
        SCENARIOS + "a_released_machine_that_the_cloud_cannot_be_asked_to_end_is_told_to_power_off",
        (LEDGER, "self._next.power_off.append(machine)", "pass"),
    ),
    mutant(
        "released-unanswered",
        "Even if it dials in only after its release",
        SCENARIOS + "an_orphan_that_the_cloud_will_not_end_is_told_to_power_off",
        (CONTROLLER, "return self.ledger.is_releasing(machine, token)", "return False"),
    ),
    mutant(
        "crash-loop-keeps",
        "Only a leader that lasts keeps a machine on",
        SCENARIOS + "a_controller_that_dies_whenever_it_takes_over_keeps_no_idle_machine",
        ("agent/lease.py", "if now - self._heard_since < STEADY_S:", "if False:"),
    ),
    mutant(
        "cut-off-renews",
        "An idle machine does not outlast by long a leader that has lost the cloud",
        SCENARIOS + "an_idle_machine_does_not_outlast_by_long_a_leader_that_was_cut_off_from_the_cloud",
        (AGENTS, "renews = self._keeps_idle or bool(tasks)", "renews = True"),
    ),
    mutant(
        "tasks-unrenewed",
        "One with tasks does",
        SCENARIOS + "a_job_that_waits_for_the_store_outlasts_a_leader_that_was_cut_off_from_the_cloud",
        (AGENTS, "renews = self._keeps_idle or bool(tasks)", "renews = self._keeps_idle"),
    ),
    mutant(
        "stranded-kept",
        "No machine idles for a job that cannot start until the cloud is back",
        SCENARIOS + "no_machine_but_a_spare_idles_for_a_job_that_cannot_start_until_the_cloud_is_back",
        ("control/core/machines.py", "            self._release_stranded(now)\n", "            pass\n"),
    ),
    mutant(
        "stale-lease-renewal",
        "What a cut link held keeps no machine on",
        SCENARIOS + "with_no_controller_what_a_cut_link_held_keeps_no_machine_on",
        ("runtime/worker/lease_renewal.py", "if now >= self._doubted_until:", "if True:"),
    ),
    mutant(
        "lively-unvouched",
        "A long iteration keeps its machines, however lively it is",
        "tests/runtime/test_watchdog.py::test_a_long_round_is_probed_however_lively_it_is",
        (WATCHDOG, "(quiet or self._round_s >= LEASE_RENEWAL_S)", "quiet"),
    ),
    mutant(
        "successor-dropped",
        "A deposed leader's last word does not cut a machine off from its successor",
        "tests/transport/test_uplink.py::test_a_deposed_leaders_last_message_does_not_cut_its_successor_off",
        ("transport/uplink.py", " and not other.open:", ":"),
    ),
    mutant(
        "no-reaper",
        "The reaper ends machines that never came up",
        SCENARIOS + "with_no_controller_every_machine_ends_within_two_minutes",
        ("cloud/reaper.py", "overdue.append(instance.id)", "pass"),
    ),
    mutant(
        "finished-kept",
        "With no controller, a job that has ended keeps no machine on",
        SCENARIOS + "with_no_controller_a_job_keeps_its_machines_while_it_iterates_and_no_longer",
        (FAILURES, "return is_storing and attempt.limit.renews_leases", "return attempt.limit.renews_leases"),
    ),
    mutant(
        "unbegun-kept",
        "Nor does an attempt that cannot begin",
        SCENARIOS + "an_attempt_that_cannot_begin_without_a_controller_keeps_no_machine",
        (
            FAILURES,
            "current is None:\n            return False",
            'current is None:\n            return attempt.phase == "starting"',
        ),
    ),
    mutant(
        "stalled-kept",
        "Nor one that has stalled",
        "tests/runtime/test_recovery.py::test_a_job_that_gets_nowhere_does_not_keep_its_machines_on",
        (
            WATCHDOG,
            "return any(waited_s",
            "return False and any(waited_s",
        ),
    ),
    mutant(
        "unled-stalls",
        "Waiting for a controller is not a stall",
        SCENARIOS + "an_attempt_that_waits_for_a_controller_to_begin_has_not_stalled",
        (FAILURES, " or attempt.is_controller_away(now)", ""),
    ),
    mutant(
        "restore-stalls",
        "Nor is waiting for the store in mid-restore",
        SCENARIOS + "an_attempt_that_waits_for_the_store_in_mid_restore_has_not_stalled",
        (COORDINATOR, "if attempt.rounds.in_first:", "if False:"),
    ),
    mutant(
        "stale-launch",
        "A failed launch is repeated only while its machines are wanted",
        "tests/scheduler/test_cloud_errors.py::test_mending_buys_only_the_machines_that_are_still_wanted",
        (LEDGER, "elif self._is_wanted(now, launch) and self._rate", "elif self._rate"),
    ),
    mutant(
        "supervisor-spares",
        "A worker's descendants end with it",
        "tests/agent/test_descendants.py::test_processes_that_no_tracer_holds_end_with_their_worker_too",
        ("job/process/supervisor.py", "    end_descendants()\n    remove_tree", "    remove_tree"),
    ),
]
