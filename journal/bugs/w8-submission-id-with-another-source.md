# A submission id with another `--from` or mode returned the first job

Status: fixed

**Found by** an independent tester (a model). `submit --wait` printed the first source's answer, and exited with 0.

**Cause.** So that a repeat works after the source's name has passed on, the client replaced the source by the job itself, and the
controller compared only whether there was one.

**Fix.** The job records the source as the user wrote it, and the mode. A repeat must use the same words, or words that still mean the same
job. Two more ways to the same result were closed: a repeat that left out a `-p` took the value from the first job, and `1` passed for
`1.0`.

**Cost.** Jobs of earlier releases lack the words. A repeat of one is refused if its source was given by a name that no longer means it,
unless the job has that name itself.

**Test.** `tests/live/test_saved_work.py::test_a_submission_id_is_refused_with_another_source_or_mode`.
