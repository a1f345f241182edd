# A program that ends itself with SIGTERM is taken for killed

Status: partly fixed

**Found by** a model that compared programs with `mpiexec`. After `raise(SIGTERM)` that exits with 15. The job had made 16 attempts after a minute, and gives up at 50.

**Cause.** The signal's number alone decides whether a rank was killed from outside.

**Fix.** The tracer notes each such signal that a rank sends to its own processes, and each that arrives. The end is the program's own only if every arrival is explained so.
A wrapper may pass on a host's SIGTERM that it took unseen, through `sigwait`, and mistaking that would end a job for good. But such a wrapper has the signal blocked, so nothing that it sends counts.

**Still open.** A program that ends itself while it blocks any such signal, even another one, is still rolled back until it gives up.

**Test.** `tests/programs/test_own_kills.py`. What is open is in `tests/known_issues/test_own_kills.py`.
