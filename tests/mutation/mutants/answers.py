"""Rules that keep a job's answer right: like machines, separate random streams, and values that arrive exactly."""

from tests.mutation.mutant import mutant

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
        "Each rank has a random stream of its own",
        "tests/job/test_like_a_script.py::test_each_worker_has_random_streams_of_its_own",
        ("rank/main.py", "np.random.MT19937())", "np.random.MT19937(0))"),
    ),
    mutant(
        "layout-unsent",
        "An array that is not in C order travels with its layout",
        "tests/job/test_like_mpi4py.py::test_arrays_of_every_layout_and_type_arrive_as_under_mpi4py",
        ("rank/point_to_point.py", "if array.ndim < 2 or array.flags.c_contiguous:", "if True:"),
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
        ("job/loading/shipping.py", "_digest_of(path) != digest or ", ""),
    ),
    mutant(
        "walk-trusted",
        "A small file that differs from the walk's reading has all files read again, whatever its time stamp",
        "tests/data/test_changing_files.py::test_a_small_file_that_differs_from_what_the_walk_saw_is_read_once_more",
        ("job/loading/shipping.py", "seen.digest != digest or ", ""),
    ),
    mutant(
        "saved-promoted",
        "Items share a saved array only if none of them changes",
        "tests/data/test_saving.py::test_items_that_one_array_would_change_stay_apart_or_are_refused",
        ("client/files.py", " and _is_exact(value, column.dtype)", ""),
    ),
]
