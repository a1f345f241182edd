# A test of a deletion during a repeated submission failed once

Status: not reproduced

**Found by** one failure of `test_a_repeated_submission_whose_job_is_deleted_meanwhile_is_refused`, whose output was not kept.

**Tried.** It passed 29 times on a core that it shared with two other clusters. Its case also passed 84 times, eight at once on one cluster, with the deletion drawn from 0 to 9 s after the job's end, which spans its archiving.
Reading the paths of deletion, erasure and upload showed no race.

**Test.** `tests/data/test_on_cluster.py`.
