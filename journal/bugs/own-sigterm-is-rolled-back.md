# A program that ends itself with SIGTERM is taken for killed

Status: open

**Found by** a model that compared programs with `mpiexec`. After `raise(SIGTERM)` that exits with 15. The job had made 16 attempts after a minute, and gives up at 50.

**Cause.** The signal's number alone decides whether a rank was killed from outside.

**Why it stays.** The tracer sees the sender, but a wrapper may pass on a host's SIGTERM that it took unseen, through `sigwait`. Mistaking that for the program's own would end a job for good.

**Test.** `tests/known_issues/test_programs.py`.
