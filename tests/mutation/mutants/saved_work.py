"""Rules that keep a job's saved work until its owner deletes it, in the records and then in the archive."""

from tests.mutation.mutant import BOUNDARIES, INTAKE, SEEDS, WORK, mutant

ARCHIVE, SAVED_WORK = "tests/control/test_archive.py::test_", "tests/control/test_saved_work.py::test_"

MUTANTS = [
    mutant(
        "adopt-unfenced",
        "A controller closes an attempt to deletions before it adopts a checkpoint",
        "tests/store/test_markers.py::test_what_is_adopted_is_never_deleted_by_a_coordinator_that_runs_on",
        ("store/markers.py", "if any(key.startswith(folder + _CLOSED) for key in keys):", "if False:"),
    ),
    mutant(
        "offer-deleted",
        "A coordinator never deletes a checkpoint that it has offered",
        SEEDS,
        (
            "runtime/coordinator/unrecorded.py",
            "replaced, self.newest = self.newest, ref",
            "replaced, self.newest = self.newest or self.offer, ref",
        ),
    ),
    mutant(
        "never-adopts",
        "An attempt is not ended without the checkpoints that it announced",
        SEEDS,
        ("control/core/checkpoint_search.py", "if self._request is None and not self.is_current(now):", "if False:"),
    ),
    mutant(
        "step-after-last",
        "An attempt that is restored from the final states takes no step",
        SEEDS,
        ("runtime/coordinator/checkpointer.py", "        self.has_final_states = ref.stopped\n", ""),
    ),
    mutant(
        "origin-forgotten",
        "A job that started from another never falls back to its setup",
        SAVED_WORK + "a_job_whose_origin_is_damaged_fails_and_never_runs_its_setup",
        (WORK, "else self._origin", "else None"),
    ),
    mutant(
        "machines-blamed",
        "Lost machines never fail a job",
        SAVED_WORK + "lost_machines_never_fail_a_job_and_it_waits_longer_each_time",
        ("control/core/job_events/recovery.py", 'record.kills += blame == "kill"', 'record.kills += blame != "job"'),
    ),
    mutant(
        "down-unsaved",
        "A teardown releases no machine before its jobs have saved",
        SAVED_WORK + "a_teardown_releases_no_machine_before_its_jobs_have_saved",
        (
            "control/core/machines.py",
            "if not (self._cluster.torn_down and all_idle):",
            "if not self._cluster.torn_down:",
        ),
    ),
    mutant(
        "down-cuts-log",
        "A teardown waits for the last lines of its jobs' logs",
        "tests/control/test_logs.py::test_a_teardown_releases_a_machine_only_after_its_tasks_last_lines",
        ("control/core/machines.py", " and not awaits_lines:", ":"),
    ),
    mutant(
        "release-cuts-log",
        "A machine's release waits for the last lines that its tasks printed",
        "tests/control/test_logs.py::test_a_release_waits_for_the_last_lines_but_not_for_ever",
        ("control/core/machines.py", "del plan.release[machine]", "pass"),
    ),
    mutant(
        "stop-drops-log",
        "A controller that is stopped records its jobs' whole logs",
        "tests/live/test_logs.py::test_restart_and_down_lose_no_line_of_a_running_job",
        ("control/shell/leader.py", "await self._save_logs(stopped_jobs)", "pass"),
    ),
    mutant(
        "resent-lines-doubled",
        "Lines that an agent sends again are logged once",
        "tests/control/test_logs.py::test_the_next_leader_has_every_line_once_though_the_job_has_ended",
        ("control/core/job_log.py", "chunk.number > last[1]", "True"),
    ),
    mutant(
        "ends-before-leaver",
        "The final states are not saved until the last moves are cleared",
        "tests/runtime/test_moves.py::test_the_job_does_not_end_until_the_last_moves_are_cleared",
        (BOUNDARIES, "if self._reconfig.unacknowledged:", "if False:"),
    ),
    mutant(
        "suspension-loses-files",
        "Each checkpoint holds the job's files",
        "tests/data/test_files_in_checkpoints.py::test_a_job_that_starts_from_another_has_its_files",
        ("runtime/coordinator/saves.py", "        self.trees += part.trees\n", ""),
    ),
    mutant(
        "damage-drops-output",
        "Output stays published when the checkpoint that published it is given up",
        "tests/live/test_saved_work.py::test_output_outlives_the_damaged_checkpoint_that_published_it",
        (WORK, "self.keep_output(damaged.iteration, broken.output)", "pass"),
    ),
    mutant(
        "erase-unfenced",
        "Listed keys are deleted only after a write has shown that this controller still leads",
        ARCHIVE + "the_late_store_requests_of_a_deposed_leader_harm_nothing",
        ("control/core/garbage.py", "self._outbox.prove_leadership()", "pass"),
    ),
    mutant(
        "collect-later-pages",
        "No page of a later catalogue is collected",
        "tests/store/test_tree.py::test_a_late_collection_spares_later_versions_and_removes_what_a_lost_writer_left",
        ("store/tree.py", "<= root.generation]", ">= 0]"),
    ),
    mutant(
        "leave-before-root",
        "A job leaves the records only after a catalogue that lists it is recorded",
        ARCHIVE + "through_crashes_and_outages_every_job_is_found_once_until_it_is_deleted",
        (
            "control/core/archiver.py",
            "outbox.write(_ROOT, _ROOT, self.record)",
            "outbox.write_last(_ROOT, self.record)",
        ),
    ),
    mutant(
        "id-reused-early",
        "A deleted job's id is not used again while a machine may hold the old job",
        ARCHIVE + "a_deleted_jobs_id_is_not_reused_while_a_machine_that_was_cut_off_may_run_it",
        ("control/core/retention.py", "not self._lingering.remain(self._full_id(job))", "True"),
    ),
    mutant(
        "erased-upload-claimed",
        "No job is made from an upload that a deletion may have erased",
        ARCHIVE + "an_upload_that_a_deletion_has_erased_makes_no_job",
        ("control/core/retention.py", "self._uploads.abandon_all(job)", "pass"),
    ),
    mutant(
        "skipped-upload-accepted",
        "A submission that stored no inputs makes no new job",
        "tests/data/test_on_cluster.py::test_a_repeated_submission_whose_job_is_deleted_meanwhile_is_refused",
        ("client/upload.py", "begun.name or SKIPPED_UPLOAD", "begun.name"),
    ),
    mutant(
        "refusal-forgotten",
        "A request that the job's state forbade stays refused",
        ARCHIVE + "a_late_copy_of_a_refused_deletion_deletes_nothing",
        (INTAKE, "except RECORDED_REFUSALS as refusal:", "except () as refusal:"),
    ),
    mutant(
        "body-unchecked",
        "No value that cannot be recorded gets past the API",
        "tests/control/test_fuzz.py::test_a_value_that_cannot_be_recorded_is_refused_by_name",
        ("control/shell/call.py", '_check(body, "$", MAX_DEPTH)', "pass"),
    ),
]
