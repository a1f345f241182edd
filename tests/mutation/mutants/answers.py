"""Rules that keep a job's answer right: like machines, blocks that own their variables, and no leftover MPI calls."""

from tests.mutation.mutant import mutant

GATE, RANK, SAVING = "runtime/warmup/barrier.py", "job/ranks/rank.py", "job/ranks/saving.py"
LOADING, MPI_GUARD, CONTEXT = "runtime/loading.py", "job/mpi_guard.py", "job/ranks/context.py"
LIKE_A_RANK, WARM_UP = "tests/ranks/test_like_a_rank.py::test_", "tests/ranks/test_warm_up.py::test_"
MOVED = LIKE_A_RANK + "a_job_that_is_moved_and_restored_gives_the_answer_of_one_process_for_each_block"

MUTANTS = [
    mutant(
        "mixed-arithmetic",
        "A job is given only machines that compute alike",
        "tests/scheduler/test_matching.py::test_a_restore_with_no_match_waits_names_the_difference_and_stops_buying",
        (
            "scheduler/admit_arithmetic.py",
            "if len(kinds) <= 1 and not self._searches and not unplaceable:",
            "if not unplaceable:",
        ),
    ),
    mutant(
        "shared-stream",
        "Each worker has a random stream of its own",
        "tests/job/test_like_a_script.py::test_each_worker_has_random_streams_of_its_own",
        (CONTEXT, "np.random.seed(np.frombuffer(os.urandom(16), np.uint32))", "np.random.seed(0)"),
    ),
    mutant(
        "variables-unmoved",
        "A block's variables move with it",
        MOVED + "[Counters]",
        ("runtime/worker/migration.py", "{block: held.save_variables() for", "{block: [] for"),
    ),
    mutant(
        "variables-unsaved",
        "A block's variables are saved with it",
        MOVED + "[Counters]",
        ("runtime/worker/copies.py", "if variables := held[block].save_variables():", "if variables := []:"),
    ),
    mutant(
        "generators-shared",
        "Each block has its own global generators",
        MOVED + "[GlobalGenerators]",
        (CONTEXT, "if probe != unused:", "if False:"),
    ),
    mutant(
        "aliases-cut",
        "A variable that shares memory with the state still does after a move",
        MOVED + "[Views]",
        (SAVING, "if self._shares_with_state:", "if False:"),
    ),
    mutant(
        "changed-array-left",
        "A large array is left behind only while it has not changed",
        MOVED + "[SwapsWithItsCache]",
        (SAVING, "if item.checksum and inventory.checksum_of(root) != item.checksum:", "if False:"),
    ),
    mutant(
        "stale-variables-reused",
        "A block's last saved variables are used again only while nothing in them has changed",
        "tests/ranks/test_saving.py::test_a_change_after_a_save_is_in_the_next_save",
        ("job/ranks/snapshot.py", "all(_same(read(obj), before) for read, obj, before in self._readings)", "True"),
    ),
    mutant(
        "number-taken-for-pid",
        "A number that equals the process id by chance keeps its value when its block moves",
        "tests/ranks/test_saving.py::"
        "test_a_number_that_happens_to_equal_the_process_id_or_a_descriptor_keeps_its_value",
        ("job/ranks/restoring.py", "return built if is_local else int(saved)", "return built"),
    ),
    mutant(
        "table-taken-for-descriptors",
        "Nor is one of many numbers in a collection taken for a descriptor",
        "tests/ranks/test_saving.py::test_a_drawn_number_that_equals_a_descriptor_stays_in_its_list",
        ("job/ranks/inventory.py", "not is_table and self._is_local(value, has_only_data)", "self._is_local(value)"),
    ),
    mutant(
        "inherited-descriptor-moved",
        "A descriptor stays known for one in a job that started from another",
        "tests/ranks/test_saving.py::test_a_descriptor_is_still_renewed_at_a_move_after_the_job_started_from_another",
        ("job/ranks/inheriting.py", "= dict.fromkeys(built, Keep)", "= dict(built)"),
    ),
    mutant(
        "random-array-left",
        "A large array from the constructor is left behind only if two builds agree on it",
        LIKE_A_RANK + "each_block_draws_for_itself_and_keeps_what_it_drew",
        ("job/ranks/inventory.py", "self.checksum] > 1", "self.checksum] > 0"),
    ),
    mutant(
        "statics-left",
        "The static variables of a job's own library move with each block",
        MOVED + "[StaticVariables]",
        (RANK, 'self._native.restore(settings["native"], inherits)', "pass"),
    ),
    mutant(
        "address-moved",
        "A static variable that has come to hold an address stops the job",
        LIKE_A_RANK + "check_finds_what_cannot_travel[AllocatesOnFirstUse]",
        (
            "job/ranks/native_variables.py",
            "for at in heap.addresses(patch[1], ",
            "for at in heap.addresses(patch[1][:0], ",
        ),
    ),
    mutant(
        "files-left-open",
        "A block that leaves closes its files first",
        LIKE_A_RANK + "files_that_the_build_opens_are_written_whole",
        ("runtime/worker/workdir.py", "super().take(leaving, staying)", "pass"),
    ),
    mutant(
        "build-pauses",
        "A slow constructor does not pause the worker's other blocks",
        LIKE_A_RANK + "a_slow_constructor_does_not_pause_a_shrink",
        ("runtime/worker/builder.py", "if sliced and self._has_blocks():", "if False:"),
    ),
    mutant(
        "warm-up-unconfined",
        "Warming up changes none of the job's files",
        WARM_UP + "warming_up_writes_and_prints_nothing",
        ("runtime/warmup/replay.py", "if not sandbox.confine(private, context.launch.blobs):", "if False:"),
    ),
    mutant(
        "joins-cold",
        "A newcomer makes its slow first call before it joins",
        WARM_UP + "a_newcomer_makes_its_slow_first_call_before_it_joins",
        (GATE, "if first_calls.slow_s and not any(linux.children()):", "if False:"),
    ),
    mutant(
        "joins-warming",
        "No block moves to a newcomer that is still warming up",
        WARM_UP + "a_newcomer_makes_its_slow_first_call_before_it_joins",
        (GATE, "peer.Ready and bool(self._cold or self._warming)", "peer.Ready and False"),
    ),
    mutant(
        "mpi-on-cluster",
        "A worker refuses a leftover MPI call",
        "tests/live/test_leftover_mpi.py::test_a_leftover_call_fails_a_job_on_a_cluster",
        (LOADING, "    refuse_mpi()\n", ""),
    ),
    mutant(
        "mpi-in-run",
        "`ebbtide.run` refuses a leftover MPI call",
        "tests/job/test_mpi_guard.py::test_a_leftover_call_is_named",
        ("job/local.py", ", refusing_mpi():", ":"),
    ),
    mutant(
        "mpi-swallowed",
        "A job's own fallback cannot swallow that refusal",
        "tests/job/test_mpi_guard.py::test_a_leftover_call_is_named",
        (MPI_GUARD, "LeftoverMpiCall(BaseException)", "LeftoverMpiCall(Exception)"),
    ),
    mutant(
        "mpi-imported-late",
        "MPI is guarded even if a hook is the first to import it",
        "tests/job/test_mpi_guard.py::test_a_leftover_call_is_named",
        ("job/loading/import_hooks.py", "sys.meta_path.insert(0, _finder)", "pass"),
    ),
    mutant(
        "mpi-at-import",
        "`ebbtide.run` refuses an MPI call that the job made before the run began",
        "tests/job/test_mpi_guard.py::test_a_leftover_call_in_the_constructor_is_named",
        ("job/local.py", "refuse_earlier_calls(job)", "pass"),
    ),
    mutant(
        "layout-unsent",
        "An array that is not in C order travels with its layout",
        "tests/job/test_like_mpi4py.py::test_arrays_of_every_layout_and_type_arrive_as_under_mpi4py",
        (
            "job/engine/point_to_point.py",
            " not in PLAIN_KEYS or (buf.ndim > 1 and not buf.flags.c_contiguous):",
            " not in PLAIN_KEYS:",
        ),
    ),
    mutant(
        "unlike-dtypes",
        "Both ends of a message have the same byte order, unit and fields",
        "tests/job/test_like_mpi4py.py::test_unlike_types_are_refused",
        ("job/buffers.py", "if sent.dtype != type_name(target.dtype):", "if False:"),
    ),
    mutant(
        "shipped-mixed",
        "A shipped file is read twice, since its time stamp misses some writes",
        "tests/data/test_changing_files.py::test_a_shipped_file",
        ("job/loading/shipping.py", "_crc_of(path) != member.CRC or ", ""),
    ),
    mutant(
        "saved-promoted",
        "Items share a saved array only if none of them changes",
        "tests/data/test_saving.py::test_items_that_one_array_would_change_stay_apart_or_are_refused",
        ("client/files.py", " and _is_exact(value, column.dtype)", ""),
    ),
]
