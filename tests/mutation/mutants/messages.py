"""Rules that keep messages, collectives and output exact, whatever the job's size."""

from tests.mutation.mutant import SEEDS, UNSAVED, mutant

MUTANTS = [
    mutant(
        "arrival-order",
        "Reductions combine in an order fixed by block number",
        "tests/job/test_collectives.py::test_reductions_follow_one_binary_tree",
        ("job/reductions.py", "_in_pairs(plain, values)", "_in_pairs(plain, values[::-1])"),
    ),
    mutant(
        "output-twice",
        "Output is published once",
        "tests/runtime/test_ending.py::test_each_output_is_stored_with_one_checkpoint_only",
        (UNSAVED, "        self._emitted.clear()\n", ""),
    ),
    mutant(
        "output-dropped",
        "Output that is not yet saved moves with its block",
        SEEDS,
        (UNSAVED, "_Share(self._emitted.pop(rank, []),", "_Share(self._emitted.pop(rank, [])[:0],"),
    ),
    mutant(
        "send-buffer-freed-early",
        "A message holds what its array held when it was sent",
        "tests/job/test_open_requests.py::test_an_isend_sends_its_array_as_it_was_at_the_call",
        ("rank/point_to_point.py", "_send_array(buf, destination, True)", "_send_array(buf, destination, False)"),
    ),
]
