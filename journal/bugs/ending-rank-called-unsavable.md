# A sound job said that it could not be saved, since a rank "is ending"

Status: fixed

**Found by** a model's check of the promises under load and faults.

**Cause.** A rank that exits or is killed during a capture refuses it, and any refusal was shown as the job's state until the next save.

**Fix.** Such a refusal says what it is, and is shown only if it lasts for 5 s, as when a child outlives its rank.

**Test.** `tests/runtime/test_saving.py::test_a_rank_that_is_ending_makes_its_job_unsavable_only_if_that_lasts`
