"""Rules by which jobs take turns at the checkpoint store, store little, and choose among its nodes."""

from tests.mutation.mutant import BOUNDARIES, mutant

GRANTS, ASKS = "control/core/store_turns.py", "runtime/coordinator/turns.py"
FLEET, UNIT = "tests/sim/test_turns.py::test_", "tests/control/test_store_turns.py::test_"
IMAGES, S3 = "tests/store/test_images.py::test_", "tests/store/test_s3.py::test_"
SLOW_STORE = FLEET + "at_a_slow_store_saves_end_one_after_another_and_the_store_is_kept_busy"
NOTICE = FLEET + "a_job_under_notice_saves_at_once_unless_a_copy_covers_it"
PASSED_ON = UNIT + "a_turn_passes_on_if_it_is_unused_or_the_store_could_have_taken_its_save"
OLD_STREAMS = IMAGES + "no_stream_is_kept_for_a_few_pages_and_pages_that_last_are_not_stored_again_and_again"
SLOW_WRITE = S3 + "a_slow_write_is_not_repeated_but_the_next_goes_to_another_node"

MUTANTS = [
    mutant(
        "turn-reused",
        "A turn is for one save",
        SLOW_STORE,
        (ASKS, "self.granted > self._begun", "self.granted > 0"),
    ),
    mutant(
        "turn-to-the-safest",
        "The job that has gone longest without a save goes first",
        SLOW_STORE,
        (GRANTS, "savers[job].unsaved_since, job", "-savers[job].unsaved_since, job"),
    ),
    mutant(
        "rate-unmeasured",
        "A store that ends saves promptly gets more at once",
        FLEET + "where_only_their_own_links_limit_jobs_all_come_to_save_at_once",
        (GRANTS, "        self.rate.update()\n", ""),
    ),
    mutant(
        "rate-never-falls",
        "A store that has slowed down gets fewer",
        FLEET + "a_store_that_has_slowed_down_gets_fewer_saves_at_once",
        (GRANTS, "max(least, *", "max(self.bytes_per_s, least, *"),
    ),
    mutant(
        "slow-links-starve",
        "A sixth of a round may always be under way",
        FLEET + "links_too_slow_to_show_the_stores_rate_still_get_a_sixth_of_the_turns",
        (GRANTS, "owed_bytes > 0 or ", ""),
    ),
    mutant(
        "hung-save-keeps-turn",
        "A save that is overdue gives its turn up",
        PASSED_ON,
        (GRANTS, "self.workers), age_s)", "self.workers), 0.0)"),
    ),
    mutant(
        "unused-turn-kept",
        "So does a job that reaches no boundary",
        PASSED_ON,
        (GRANTS, " and now - self.granted_at < BEGIN_WITHIN_S", ""),
    ),
    mutant(
        "turns-need-a-controller",
        "Jobs save while no controller runs",
        FLEET + "jobs_that_never_had_a_turn_save_without_a_controller",
        (ASKS, " or self._takes_its_own\n", "\n"),
    ),
    mutant(
        "unled-stampede",
        "They then keep the pace that they had",
        FLEET + "with_no_controller_jobs_go_on_saving_at_their_pace",
        (ASKS, " and now - self._asked_at >= self.last_wait_s", ""),
    ),
    mutant(
        "notice-awaits-turn",
        "A job under notice that has no fast copy saves at once",
        NOTICE + "[False]",
        (BOUNDARIES, "(has_notice and not is_covered)", "False"),
    ),
    mutant(
        "notice-stampede",
        "One that has a copy waits for its turn",
        NOTICE + "[True]",
        (BOUNDARIES, "(has_notice and not is_covered)", "has_notice"),
    ),
    mutant(
        "waiting-uncovered",
        "A job that waits for long makes fast copies",
        FLEET + "a_job_that_waits_makes_fast_copies_and_status_says_why_it_is_not_saved",
        ("runtime/coordinator/checkpointer.py", "self.interval_s + self.turns.waited_s", "self.interval_s"),
    ),
    mutant(
        "leader-grants-blind",
        "A new leader first hears who is saving",
        UNIT + "a_new_leader_grants_nothing_until_it_knows_who_is_saving_or_has_waited_for_that",
        (GRANTS, "if self._unheard and now < self._unheard_until:", "if False:"),
    ),
    mutant(
        "stream-kept-for-a-few",
        "No stream is kept for a few of its pages",
        OLD_STREAMS + "[3]",
        ("store/page_streams.py", "shares[number] >= LEAST_USED and ", ""),
    ),
    mutant(
        "lasting-pages-mixed",
        "Pages that last are not stored among those that change",
        OLD_STREAMS + "[300]",
        ("store/images.py", 'is_old=rows["stream"][sources[new]] < len(streams)', "is_old=new < 0"),
    ),
    mutant(
        "own-streams-trusted",
        "An image builds only on streams that the checkpoint before it lists",
        IMAGES + "both_kept_checkpoints_are_whole_while_ranks_change_and_move_and_the_store_stays_small",
        ("store/images.py", "self._read_streams(checkpoints, known)", "list(self._streams.values())"),
    ),
    mutant(
        "read-awaits-one-node",
        "A read that is kept waiting goes to another node too",
        S3 + "a_read_that_one_node_keeps_waiting_is_answered_by_another",
        ("store/s3.py", "if is_read and len(endpoints) > 1:", "if False:"),
    ),
    mutant(
        "write-repeated",
        "A write that may still arrive is not repeated",
        SLOW_WRITE,
        ("store/s3.py", "if is_read and len(endpoints) > 1:", "if len(endpoints) > 1:"),
    ),
    mutant(
        "slow-node-kept",
        "A node that has been slow is asked later than the others",
        SLOW_WRITE,
        ("store/s3_endpoints.py", "if waited_s > SLOW_S:", "if False:"),
    ),
]
