"""Holding, moving, saving and restoring ranks, and the end of a program."""

from tests.mutation.mutant import (
    BOUNDARIES,
    COORDINATOR,
    FAILURES,
    MOVES,
    RECONFIGURATION,
    SEEDS,
    SUCCESSION,
    WORKER,
    mutant,
)

HOLDS = "runtime/coordinator/holds.py"
MOVING, SAVING = "tests/runtime/test_moves.py::test_", "tests/runtime/test_saving.py::test_"
PROGRAMS = "tests/runtime/test_programs.py::test_"

MUTANTS = [
    mutant(
        "refusal-ignored",
        "Nothing is announced unless every worker has captured its ranks",
        MOVING + "a_refused_move_is_never_announced_and_a_later_boundary_makes_it",
        (HOLDS, "            self._refuse(now, hold, answer.refusal, answer.is_ending)\n", "            pass\n"),
    ),
    mutant(
        "placement-reused",
        "A successor uses no placement's number, and so no key, again",
        SEEDS,
        (SUCCESSION, "= state.placement, state.fence", "= 0, state.fence"),
    ),
    mutant(
        "fence-mid-capture",
        "No fence is passed while ranks are being captured",
        SEEDS,
        (COORDINATOR, "if attempt.holds.are_detached or not", "if not"),
    ),
    mutant(
        "fence-missed",
        "A rank that was moving when a fence was passed passes it too",
        SEEDS,
        (WORKER, "if self._passed and self._passed.fence == fence:", "if False:"),
    ),
    mutant(
        "drain-unbounded",
        "A drain that cannot end is called off",
        SAVING + "a_drain_that_cannot_end_is_called_off",
        (HOLDS, "elif hold.unanswered and now > hold.began + limit_s:", "elif False:"),
    ),
    mutant(
        "held-for-newcomer",
        "Captured ranks do not wait for a newcomer that has stalled",
        MOVING + "a_newcomer_that_fails_while_ranks_are_held_for_it_costs_no_rollback",
        (HOLDS, "elif now > hold.answered_at + OPEN_S:", "elif False:"),
    ),
    mutant(
        "refused-for-good",
        "A move that is always refused frees its new workers",
        MOVING + "a_job_that_can_never_move_declines_with_the_cause_and_still_saves",
        (RECONFIGURATION, "and now - handoff.refused_at >= REFUSED_S:", "and False:"),
    ),
    mutant(
        "saves-starve-moves",
        "A checkpoint that is always refused leaves boundaries for moves",
        MOVING + "a_rank_that_cannot_be_saved_does_not_keep_others_from_moving",
        (HOLDS, "return now >= self._retry_at[purpose]", "return True"),
    ),
    mutant(
        "hold-uncleared",
        "No rank is held until the last moves are cleared",
        MOVING + "no_rank_is_held_until_the_last_moves_are_cleared",
        (BOUNDARIES, "may_begin and not reconfig.unacknowledged", "may_begin"),
    ),
    mutant(
        "run-before-restored",
        "No rank that shares files runs until all are restored",
        MOVING + "ranks_that_share_files_stand_still_until_every_mover_is_restored",
        (WORKER, "if self._opened and (self._starts_from_states or not self._absent):", "if self._opened:"),
    ),
    mutant(
        "output-left-behind",
        "A rank's unsaved output moves with it",
        SEEDS,
        (MOVES, "            self._unsaved.unpack(head.block, body[end:])\n", ""),
    ),
    mutant(
        "position-forgotten",
        "A restored rank prints on from its saved position",
        SEEDS,
        (WORKER, "self._unsaved.unpack(rank, position)", "pass"),
    ),
    mutant(
        "broken-link-saved",
        "Ranks whose link has broken are not saved",
        PROGRAMS + "ranks_whose_link_has_broken_are_not_saved",
        (
            WORKER,
            "peer.Held(number, self._obstacle, event.shares_files",
            "peer.Held(number, None, event.shares_files",
        ),
    ),
    mutant(
        "abort-rolled-back",
        "The links that an abort breaks cause no rollback",
        PROGRAMS + "the_links_that_an_aborting_rank_breaks_cause_no_rollback",
        (FAILURES, 'elif message.avoid or message.is_of_files or message.blame != "machine":', "elif True:"),
    ),
    mutant(
        "cut-ends-program",
        "A cut that holds a rank's last message is not taken for an early end",
        PROGRAMS + "a_cut_that_holds_the_last_message_of_a_rank_that_has_ended_does_not_end_the_job",
        (FAILURES, " and program.has_outsider:", ":"),
    ),
    mutant(
        "hang-is-progress",
        "A program's round counts as progress only if some rank got further",
        PROGRAMS + "a_program_that_gets_nowhere_renews_no_lease_and_stalls",
        (WORKER, "progressed=self._has_progressed or not self._is_program", "progressed=True"),
    ),
    mutant(
        "rounds-undivided",
        "The model sees a program's work in equal units, and not by the second",
        PROGRAMS + "a_shrink_shows_as_slower_iterations_and_not_as_less_work",
        ("runtime/coordinator/meter.py", "if self._spec.program else None", "if False else None"),
    ),
    mutant(
        "unsavable-stopped",
        "A shutdown does not stop a job that cannot be saved",
        "tests/control/test_unsavable.py::test_a_shutdown_waits_for_it_until_told_not_to_save",
        ("control/core/stopping.py", "if progress.is_unsavable and record.stop_by is None and", "if False and"),
        ("control/core/job_events/stops.py", "record.suspending_at = now  # its time", "pass  # its time"),
    ),
    mutant(
        "held-in-mid-step",
        "Ranks are held only once every worker is at the boundary",
        SEEDS,
        (BOUNDARIES, "stands and may_begin and", "may_begin and"),
    ),
    mutant(
        "examined-early",
        "No rank is captured while another still runs",
        SEEDS,
        (HOLDS, "if not hold.running:", "if True:"),
    ),
    mutant(
        "attached-unopened",
        "Ranks attach only to a placement that every worker has opened",
        SEEDS,
        (HOLDS, "placement.is_chosen and not placement.unopened:", "placement.is_chosen:"),
    ),
    mutant(
        "stale-answer",
        "An answer to an earlier hold counts for nothing",
        SEEDS,
        (HOLDS, " or answer.number != self.placement_number", ""),
    ),
    mutant(
        "round-ends-unrestored",
        "No round ends before its worker has all its ranks, and has attached them",
        SEEDS,
        (WORKER, "is State.IN_ROUND and is_whole and", "is State.IN_ROUND and"),
    ),
    mutant(
        "dropped-unacknowledged",
        "A rank that moves is kept until its new owner has it",
        MOVING + "only_movers_are_captured_and_each_stays_until_it_is_acknowledged",
        (
            MOVES,
            "            case ranks.Dropped(rank):",
            "                self._out.append(OrderRanks(ranks.Drop([rank])))\n            case ranks.Dropped(rank):",
        ),
    ),
    mutant(
        "unfit-machine-joins",
        "A machine that cannot run a rank is refused before any rank is held",
        MOVING + "a_machine_that_cannot_run_a_rank_is_found_before_any_rank_is_held",
        (MOVES, "peer.Unready(order.handoff_id, self._unfit) if self._unfit else ", ""),
    ),
    mutant(
        "sharers-run-on",
        "Ranks that stay wait for a mover whose files they share",
        MOVING + "ranks_that_share_files_stand_still_until_every_mover_is_restored",
        (HOLDS, " and not (hold.wave and hold.shares_files)", ""),
    ),
    mutant(
        "suspension-runs-on",
        "A job that is being suspended stands still until its checkpoint is recorded",
        SAVING + "a_job_that_is_being_suspended_stands_still_at_its_checkpoint",
        (BOUNDARIES, " or awaits_record:", ":"),
    ),
    mutant(
        "states-pass-for-images",
        "No job goes on from final states whose images were refused",
        SAVING + "final_states_without_images_are_never_offered_for_a_job_to_go_on_from",
        (BOUNDARIES, "            if hold.images:", "            if True:"),
    ),
    mutant(
        "killed-rank-unreported",
        "A rank that is killed ends the attempt with its cause",
        SAVING + "a_rank_that_is_killed_rolls_the_job_back_to_its_checkpoint",
        (WORKER, "        self._tell_coordinator(crash)\n", ""),
    ),
    mutant(
        "stall-waits-twice",
        "A stall is reported without a second wait for the silent worker",
        "tests/runtime/test_handoff.py::test_a_stuck_recipient_ends_the_handoff_in_bounded_time",
        ("runtime/coordinator/last_output.py", "self._silent_since.get(task, now)", "now"),
    ),
    mutant(
        "immovable-resized",
        "No machine boots for a job whose ranks have refused to move",
        "tests/control/test_unsavable.py::"
        "test_once_its_ranks_have_refused_to_move_no_machine_boots_for_it_until_they_may",
        ("control/core/job_events/allocation.py", "and job.sizing.is_immovable and", "and False and"),
    ),
]
