"""Rules of the fast copies."""

from tests.mutation.mutant import COORDINATOR, FAILURES, SUCCESSION, WORK, WORKER, mutant

COPIES, CHECKPOINTER = "runtime/coordinator/copies.py", "runtime/coordinator/checkpointer.py"
KEEPER, WRITER = "copies/keeper.py", "runtime/worker/copies.py"
STORIES, KEEPERS = "tests/sim/test_copies.py::test_", "tests/copies/test_keepers.py::test_"
SLOW_STORE, PASSING_ON = "tests/sim/test_slow_store.py::test_", "tests/runtime/test_passing_on.py::test_"
UNSAVABLE = "tests/sim/test_unsavable.py::test_"
CODE = "tests/copies/test_code.py::test_"
PROGRESS = "tests/store/test_progress.py::test_"
BAD_COPY = STORIES + "a_bad_copy_is_passed_over_for_the_other_or_else_for_the_store"
DEAD_MACHINE = STORIES + "a_dead_machine_costs_under_30_s_though_nothing_is_saved_yet"

MUTANTS = [
    mutant(
        "copy-unchecked",
        "A stale, torn or damaged copy is never restored",
        BAD_COPY,
        (WRITER, "if checksum([_hashes_and_rest(body)[0].tobytes(), tail]) == kept.checksum:", "if True:"),
    ),
    mutant(
        "lost-copy-is-damage",
        "The loss of a copy costs no saved checkpoint",
        BAD_COPY,
        (FAILURES, "if attempt.checkpointer.copies.plan.restore and", "if False and"),
    ),
    mutant(
        "copy-passed-over",
        "A rollback goes to the recorded copy",
        DEAD_MACHINE,
        (WORK, "= self.resume_point, self.copy", "= self.resume_point, None"),
    ),
    mutant(
        "copy-outlives-save",
        "No rollback goes to a copy from before the saved iteration",
        STORIES + "saves_are_rare_while_copies_cover_the_job_and_frequent_once_those_fail",
        (WORK, "if record.copy and record.copy.ref.rank < ref.rank:", "if False:"),
    ),
    mutant(
        "copy-on-one-machine",
        "A copy counts only if two machines hold each rank",
        STORIES + "a_copy_that_one_machine_alone_has_taken_does_not_replace_the_last",
        (COPIES, "for rank in kept)) < 1:", "for rank in kept)) < 0:"),
    ),
    mutant(
        "recorded-copy-dropped",
        "A keeper spares the recorded copy until another is recorded",
        STORIES + "a_crash_in_the_middle_of_a_copy_goes_back_to_the_one_before",
        (KEEPER, "self._begin_copy(put.stamp, put.recorded)", "self._begin_copy(put.stamp, None)"),
    ),
    mutant(
        "offered-copy-dropped",
        "No copy begins while the last may yet be recorded",
        STORIES + "an_attempt_that_runs_on_unheard_leaves_the_recorded_copy_alone",
        (COPIES, "return self.is_on and self.offer is None", "return self.is_on"),
    ),
    mutant(
        "keepers-forgotten",
        "A new leader dismisses no keeper that an unrecorded copy may be using",
        STORIES + "a_new_leader_keeps_a_copy_that_it_has_yet_to_hear_of",
        ("control/core/keepers.py", "agents.keepers_of(job.full_id), found)", "agents.keepers_of(job.full_id))"),
    ),
    mutant(
        "zombie-copies",
        "A keeper refuses an older attempt",
        KEEPERS + "a_worker_of_an_old_attempt_is_refused_and_drops_nothing",
        (KEEPER, " or put.stamp < self._newest", ""),
    ),
    mutant(
        "zombie-overwrites",
        "No page goes where a paused worker may yet write",
        KEEPERS + "a_worker_that_wakes_in_the_middle_of_an_old_copy_spoils_no_newer_one",
        (KEEPER, "is_used[arrival.slots] = True", "pass"),
    ),
    mutant(
        "late-read-kept",
        "A keeper holds what it has read from a worker only if the worker was still waiting",
        KEEPERS + "a_keeper_holds_nothing_that_it_read_after_the_worker_had_given_up",
        ("copies/client.py", 'END = b"."', 'END = b""'),
    ),
    mutant(
        "save-overwritten",
        "No capture overwrites ranks that are still being stored",
        STORIES + "a_slow_save_publishes_nothing_of_the_copies_that_overtook_it",
        (WORKER, "spares_last=self._uploads.uses_buffers", "spares_last=False"),
    ),
    mutant(
        "damage-inherited",
        "No copy is built on damaged pages",
        KEEPERS + "damage_does_not_pass_from_one_copy_to_the_next",
        (KEEPER, " and self._seems_intact(kept, stamp[1])", ""),
    ),
    mutant(
        "rebuilt-unchecked",
        "A rebuilt rank is used only if it has its manifest's checksum",
        STORIES + "a_rebuilt_rank_is_used_only_if_it_has_its_checksum",
        (WRITER, "tail]) == kept.checksum:", "tail]) == kept.checksum or kept.data_shards > 1:"),
    ),
    mutant(
        "rebuild-overwrites-shards",
        "A rebuild from bad shards spoils no sound one",
        CODE + "bad_shards_are_passed_over_and_a_wrong_rank_is_never_given",
        (WRITER, "if overwrites else", "if False else"),
    ),
    mutant(
        "coded-without-spare",
        "A coded copy counts only if it could lose a machine",
        STORIES + "a_coded_copy_that_could_lose_no_machine_does_not_replace_the_last",
        (COPIES, "len(rank.holders) - rank.data_shards for", "len(rank.holders) - 1 for"),
    ),
    mutant(
        "parity-mixed-up",
        "A keeper never takes one shard's parity for another's",
        CODE + "parity_is_right_after_the_group_has_changed",
        ("copies/code.py", "np.array([shard, 0], np.uint64)", "np.array([0, 0], np.uint64)"),
    ),
    mutant(
        "dropped-copy-continued",
        "A keeper takes no more ranks of a copy that it has dropped",
        KEEPERS + "a_rank_that_is_arriving_when_its_copy_is_dropped_is_refused",
        (KEEPER, "if put.stamp == self.dropped:", "if False:"),
    ),
    mutant(
        "last-spare-released",
        "A holder goes without waiting only if the copy could still lose another",
        STORIES + "machines_leave_a_coded_copy_without_waiting_until_it_can_spare_no_more",
        ("protocol/control.py", "lasting) >= self.spares", "lasting) > self.spares"),
    ),
    mutant(
        "newer-copy-dropped",
        "Late word of a recorded copy drops no newer one",
        KEEPERS + "late_word_of_a_recorded_copy_costs_the_next_one_nothing",
        (KEEPER, "if recorded >= self._newest and not", "if not"),
    ),
    mutant(
        "copied-output-dropped",
        "A checkpoint publishes the output of the copies before it",
        DEAD_MACHINE,
        (CHECKPOINTER, "save.extents, self.newest, save.model", "save.extents, self.base, save.model"),
    ),
    mutant(
        "later-output-published",
        "A checkpoint publishes no output of the copies after it",
        STORIES + "a_slow_save_publishes_nothing_of_the_copies_that_overtook_it",
        (CHECKPOINTER, "extents, copy, save.model", "extents, self.newest, save.model"),
    ),
    mutant(
        "copied-output-discarded",
        "The copy that an attempt began from does not count as rolled back",
        STORIES + "a_full_store_does_not_cost_the_output_in_the_copy_that_an_attempt_began_from",
        (CHECKPOINTER, "copy.ref if copy else directive.restore", "directive.restore"),
    ),
    mutant(
        "copy-goes-with-holders",
        "A copy whose holder is going is replaced at once",
        STORIES + "a_copy_leaves_a_draining_machine_before_its_workers_do",
        (COPIES, "if is_exposed and self.plan.going and lasting != self._lasted:", "if False:"),
    ),
    mutant(
        "holder-released-early",
        "A machine is released only once the copies that it holds are replaced",
        STORIES + "a_copy_outlives_a_drained_holder_and_then_a_dead_one",
        ("control/core/keepers.py", "del plan.release[holder]", "pass"),
    ),
    mutant(
        "copy-on-one-offer",
        "A copy's two holders are not of one spot offer",
        "tests/sim/test_spot.py::test_a_copy_outlasts_all_machines_of_the_jobs_commonest_offer",
        (COPIES, "choose_keepers(machines, plan.lasting, plan.spot)", "choose_keepers(machines, plan.lasting)"),
    ),
    mutant(
        "end-awaits-save",
        "A job's end does not wait for a copy that is being saved",
        STORIES + "the_end_does_not_wait_for_a_copy_that_is_being_saved",
        (COORDINATOR, "if checkpointer.copies.is_wanted:", "if False:"),
    ),
    mutant(
        "upload-left-behind",
        "A departing worker's upload is finished by one that stays",
        SLOW_STORE + "a_job_saves_though_it_is_preempted_more_often_than_it_can_store_a_checkpoint",
        (CHECKPOINTER, "if upload.task not in staying and", "if False and"),
    ),
    mutant(
        "uploader-released",
        "No worker is released while it has ranks to store",
        PASSING_ON + "a_save_ends_in_its_usual_time_though_every_task_is_replaced_twice",
        (COORDINATOR, " | self.attempt.checkpointer.uploaders", ""),
    ),
    mutant(
        "lost-uploader-awaited",
        "A save is given up when a worker that has its ranks is lost",
        PASSING_ON + "a_worker_that_dies_with_only_an_upload_left_costs_that_save_and_no_rollback",
        (CHECKPOINTER, "if not gone.isdisjoint(self.uploaders):", "if False:"),
    ),
    mutant(
        "parts-not-repeated",
        "Workers repeat their parts to a successor",
        PASSING_ON + "a_part_that_comes_as_the_successor_is_named_is_not_lost",
        (WORKER, ", self._answer, *self._uploads.answers]", "]"),
    ),
    mutant(
        "successor-keeps-clock",
        "A successor moves the times that it inherits to its own clock",
        PASSING_ON + "a_successor_on_another_clock_has_all_that_its_predecessor_knew",
        (SUCCESSION, "now - state.sent_at", "0.0"),
    ),
    mutant(
        "inherited-chunks-deleted",
        "A worker deletes no chunk that its heir counts on",
        PROGRESS + "an_heir_goes_on_where_the_upload_stopped",
        ("store/progress.py", "return not self._is_passed_on", "return True"),
    ),
    mutant(
        "deleted-chunks-inherited",
        "An heir skips no chunk that was taken back",
        PROGRESS + "an_heir_goes_on_where_the_upload_stopped",
        ("store/progress.py", "            self._written = Written()\n", ""),
    ),
    mutant(
        "killed-ranks-pass-for-saved",
        "No state is read from the ending of a job whose ranks were killed",
        UNSAVABLE + "a_cancellation_stores_the_files_and_keeps_the_last_checkpoint",
        (WORK, " if not (ref.ending and ref.ending.is_stop)]", "]"),
    ),
    mutant(
        "stop-drops-files",
        "A job that cannot be saved stores its files before it stops",
        UNSAVABLE + "a_cancellation_stores_the_files_and_keeps_the_last_checkpoint",
        (COORDINATOR, "if cause and (is_ordered or", "if False and (is_ordered or"),
    ),
]
