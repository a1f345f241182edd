# A script's rank that exited between two MPI programs was rolled back until the job gave up

Status: fixed

**Found by** an independent tester (a model).

**How it showed.** Rank 1 of a script exited with 3 after its first program, and rank 0 waited for it in the second. The job rolled back nine times in 385 s, and ended with 1.

**Cause.** The ended rank's last message might have been lost, which only a repeat can tell. That was ruled out only for a rank that had never used MPI.

**Fix.** Workers report how many programs their ranks have started. A rank that has ended after fewer than another has begun is treated as one that never joined.

**Cost.** The message `Done` changed, which is part of version 9 of the links' protocol.

**Test.** `test_a_rank_that_exits_between_two_programs_ends_the_job_with_its_status`.
