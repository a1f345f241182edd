"""Rules that stop a job whose answer would be wrong: unlike machines, hidden state and leftover MPI calls."""

from tests.mutation.mutant import COMMANDS, mutant

GATE, SCHEDULE, JUDGE = "runtime/repeats/gate.py", "runtime/repeats/schedule.py", "runtime/repeats/judge.py"
LOADING, MPI_GUARD = "runtime/loading.py", "job/mpi_guard.py"
ON_CLUSTER, PARTS = "tests/repeats/test_on_cluster.py::test_", "tests/repeats/test_parts.py::test_"

MUTANTS = [
    mutant(
        "mixed-arithmetic",
        "A job is given only machines that compute alike",
        "tests/pool/test_matching.py::test_a_restore_with_no_match_waits_names_the_difference_and_stops_buying",
        ("pool/matching.py", "if len(kinds) <= 1 and not self._searches and not parked:", "if not parked:"),
    ),
    mutant(
        "shared-stream",
        "Each worker has a random stream of its own",
        "tests/job/test_like_a_script.py::test_each_worker_has_random_streams_of_its_own",
        (LOADING, "np.random.seed()", "pass"),
    ),
    mutant(
        "hidden-forgiven",
        "A worker that finds hidden state fails its job",
        ON_CLUSTER + "a_costly_job_is_repeated_once_its_cache_is_at_stake[restore]",
        (GATE, "if self._examiner.failure and not self._failed:", "if False:"),
    ),
    mutant(
        "moved-unjudged",
        "No block leaves its worker before the repeats are judged",
        ON_CLUSTER + "a_costly_job_is_repeated_once_its_cache_is_at_stake[move]",
        (GATE, "unjudged = self._examiner.busy or self._schedule.owes or", "unjudged ="),
    ),
    mutant(
        "completed-unjudged",
        "No job completes before the repeats are judged",
        ON_CLUSTER + "hidden_state_fails_the_job_and_is_named",
        (GATE, "return self._failed or self._examiner.busy", "return self._failed"),
    ),
    mutant(
        "exposed-unrepeated",
        "A costly job is repeated once a move or a restore could change its answer",
        PARTS + "residue_that_cannot_have_mattered_is_repeated_only_once_it_can",
        (SCHEDULE, "self.cheap or self.exposed or ", "self.cheap or "),
    ),
    mutant(
        "shared-unrepeated",
        "A costly job is repeated if its blocks share what they leave behind",
        PARTS + "one_block_stands_for_the_others_only_if_it_explains_the_residue",
        (SCHEDULE, " or self.shares_residue", ""),
    ),
    mutant(
        "moved-by-proxy",
        "No block of a wide job stands for another that moves or is restored",
        ON_CLUSTER + "no_block_of_a_wide_job_stands_for_another_that_moves",
        (SCHEDULE, "self.at_stake |= self._unchecked", "pass"),
    ),
    mutant(
        "settled-unrepeated",
        "Residue that a restore would not show is repeated beforehand",
        ON_CLUSTER + "a_suspension_waits_for_residue_that_a_restore_would_not_show",
        (SCHEDULE, "self.fleeting |= bool(residue.settled)", "pass"),
    ),
    mutant(
        "unprobed",
        "A counter that matters only in another iteration is found",
        ON_CLUSTER + "hidden_state_fails_the_job_and_is_named[EveryMillionthCall-named27]",
        ("runtime/repeats/examination.py", "self._probe_numbers(repeats, run, may_try)", "pass"),
    ),
    mutant(
        "varying-blamed",
        "A value on which the repeats disagree is not taken for hidden state",
        ON_CLUSTER + "a_job_that_merely_varies_is_told_so_and_goes_on",
        (JUDGE, " if not _merely_varies(path, varying, [*repeats, *warm])]", "]"),
    ),
    mutant(
        "chance-blamed",
        "Unseeded random numbers on which the repeats agree by chance are not taken for hidden state",
        PARTS + "a_difference_with_another_explanation_is_only_a_doubt",
        (JUDGE, "if _is_random(repeats):", "if False:"),
    ),
    mutant(
        "pause-ends-surveys",
        "A pause of the worker does not use up its time for looking for hidden state",
        "tests/repeats/test_hostile_jobs.py::test_hidden_state_is_found_after_a_pause_in_a_survey",
        ("runtime/repeats/inspector.py", "time.thread_time() - began_cpu_s", "time.perf_counter() - began"),
    ),
    mutant(
        "repeat-unconfined",
        "A repeat cannot change the job's files",
        ON_CLUSTER + "a_repeat_changes_none_of_the_jobs_files",
        ("runtime/repeats/process.py", "sandbox.confine(folder, request.ticket.blobs)", "pass"),
    ),
    mutant(
        "joins-cold",
        "A newcomer makes its slow first call before it joins",
        ON_CLUSTER + "a_newcomer_makes_its_slow_first_call_before_it_joins",
        (GATE, "self._cold = cold if first_calls.slow_s or not first_calls.known else {}", "self._cold = {}"),
    ),
    mutant(
        "joins-warming",
        "No block moves to a newcomer that is still warming up",
        ON_CLUSTER + "a_job_does_not_pause_while_a_newcomer_warms_up",
        (GATE, " or bool(self._cold or self._warming)", ""),
    ),
    mutant(
        "hidden-resumed",
        "A job that keeps hidden state is not resumed",
        "tests/control/test_saved_work.py::test_a_job_that_keeps_hidden_state_is_not_resumed",
        (COMMANDS, 'if (record.error or "").startswith(HIDDEN_STATE):', "if False:"),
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
        ("job/local.py", " refusing_mpi(),", ""),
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
        (MPI_GUARD, "sys.meta_path.insert(0, self)", "pass"),
    ),
    mutant(
        "mpi-at-import",
        "`ebbtide.run` refuses an MPI call that the job made when it was imported",
        "tests/job/test_mpi_guard.py::test_a_leftover_call_is_named",
        ("job/local.py", "refuse_earlier_calls(job)", "pass"),
    ),
    mutant(
        "layout-unsent",
        "An array that is not in C order travels with its layout",
        "tests/job/test_like_mpi4py.py::test_arrays_of_every_layout_and_type",
        ("job/messages.py", "if not element or (buf.ndim > 1 and not buf.flags.c_contiguous):", "if not element:"),
    ),
    mutant(
        "unlike-dtypes",
        "Both ends of a message have the same byte order, unit and fields",
        "tests/job/test_like_mpi4py.py::test_unlike_types_are_refused",
        ("job/arrays.py", "if sent.dtype != type_name(target.dtype):", "if False:"),
    ),
    mutant(
        "shipped-mixed",
        "A shipped file is read twice, since its time stamp misses some writes",
        "tests/data/test_changing_files.py::test_a_shipped_file",
        ("job/loader.py", "_crc_of(path) != member.CRC or ", ""),
    ),
    mutant(
        "saved-promoted",
        "Items share a saved array only if none of them changes",
        "tests/data/test_saving.py::test_items_that_one_array_would_change_stay_apart_or_are_refused",
        ("client/files.py", " and _is_exact(value, column.dtype)", ""),
    ),
]
