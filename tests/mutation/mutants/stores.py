"""Rules that detect damage, limit what it costs, and keep the stores sound."""

from tests.mutation.mutant import CHECKPOINT, SEEDS, WORK, mutant

CHECKPOINTS = "tests/data/test_checkpoints.py::test_"
READER = "store/checkpoint_reader.py"

MUTANTS = [
    mutant(
        "no-checksums",
        "A damaged checkpoint is never restored",
        SEEDS,
        ("store/redundancy.py", "verify(copy, [data], expected)", "pass"),
    ),
    mutant(
        "run-unchecked",
        "Pieces that are read in one request are each checked",
        SEEDS,
        (READER, "or values.checksum([part]) == extent.checksum", "or len(part) == extent.length"),
    ),
    mutant(
        "damage-retried",
        "After damage, the job goes back to an earlier checkpoint",
        SEEDS,
        (WORK, "record.checkpoints.remove(damaged)", "pass"),
    ),
    mutant(
        "parity-unchecked",
        "A page of a large value is never used unchecked",
        "tests/data/test_chunks.py::test_damage_to_any_one_object_is_repaired",
        ("store/chunks.py", "if page_checksums(data) == pages.checksums:", "if True:"),
    ),
    mutant(
        "large-unchecked",
        "A large piece of a checkpoint is checked before a range of it is read",
        "tests/data/test_large_pieces.py::test_a_large_piece_is_checked_before_a_range_of_it_is_read",
        (
            READER,
            "verify(copy, in_background(partial(read, *chunk) for chunk in _in_chunks(extent)), extent.checksum)",
            "pass",
        ),
    ),
    mutant(
        "no-second-copy",
        "What cannot be recomputed is stored twice",
        CHECKPOINTS + "every_object_but_the_states_can_be_lost",
        (CHECKPOINT, "put_twice(blobs, key, parts)", "blobs.put(key, parts)"),
    ),
    mutant(
        "discard-final",
        "Only output that was rolled back is discarded",
        CHECKPOINTS + "only_what_was_rolled_back_is_discarded",
        (CHECKPOINT, "restored.iteration + restored.final if", "restored.iteration if"),
    ),
    mutant(
        "no-spares",
        "A lost index costs only its own output",
        CHECKPOINTS + "lost_indexes_cost_only_their_own_output",
        (CHECKPOINT, "[output, *spares][:SPARE_LINKS] if output", "[] if output"),
    ),
    mutant(
        "takes-an-open-database",
        "A new leader never takes over a SQLite file that is still open",
        "tests/store/test_embedded.py::test_a_leader_stuck_inside_a_transaction_is_succeeded",
        ("store/sqlite_files.py", 'return not Path(f"{path}-wal").exists()', "return True"),
    ),
    mutant(
        "no-bucket-is-damage",
        "A missing bucket is not taken for a missing object",
        "tests/store/test_s3.py::test_a_missing_bucket_is_named_as_that",
        ("store/s3.py", "if refusal_in(error) is Refusal.NO_KEY:", "if isinstance(error, FileNotFoundError):"),
    ),
    mutant(
        "environment-redirects",
        "The environment cannot send checkpoints to another server",
        "tests/store/test_s3.py::test_the_environment_changes_nothing_and_stays_as_it_was[AWS_ENDPOINT_URL_S3-STRANGER]",
        ("store/s3.py", "os.unsetenv(name)", "pass"),
    ),
    mutant(
        "slow-store-blamed",
        "A slow store is not held against a machine",
        "tests/runtime/test_store_calls.py::test_uploads_that_time_out_count_only_against_a_machine_that_is_cut_off",
        ("runtime/store_calls.py", "(is_probe or _fails(probe))", "True"),
    ),
    mutant(
        "unlucky-probe-blamed",
        "No machine is blamed while the store is slow for other jobs",
        "tests/control/test_reach.py::test_no_machine_is_blamed_while_the_store_is_slow_for_other_jobs",
        ("control/core/store_reach.py", " or delayed_jobs.difference(job for job, _ in self._failing)", ""),
    ),
    mutant(
        "defragments-without-margin",
        "An etcd member stops only while the other two serve",
        "tests/store/test_etcd_members.py::test_a_member_is_defragmented_only_while_it_is_stopped_and_the_other_two_serve",
        (
            "store/servers/etcd/member.py",
            "return all(status and status.ready for status in found)",
            "return True",
        ),
    ),
]
