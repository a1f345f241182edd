# Shortening a privately mapped file spoiled the next saves

Status: fixed

**Found by** an independent tester (a model).

**How it shows.** Up to eight checkpoints could not be restored. Later ones could, but had zeros for an array above the map, so the job completed with
a wrong answer.

**Cause.** A discarded page that was watched for writes leaves a marker, which looks like a swapped page. Reading it failed, and the capture filled
the rest of that run of pages with zeros.

**Fix.** The capture lifts the protection of pages that look swapped, which removes the markers. A page that still cannot be read refuses the save.

**Test.** `test_whatever_becomes_of_a_file_that_is_held_the_rank_is_restored` in `tests/snapshot/test_restorable.py`.
