# A program that ended itself with SIGTERM was taken for killed

Status: fixed

**Found by** a model that compared programs with `mpiexec`. After `raise(SIGTERM)` that exits with 15. The job had made 16 attempts after a minute, and gives up at 50.

**Cause.** The signal's number alone decided whether a rank was killed from outside.

**Fix.** The tracer notes each such signal that a rank sends to its own processes, and each that arrives. The end is the program's own only if every arrival is explained so.
A wrapper may pass on a host's SIGTERM, and mistaking that would end a job for good. So a signal also counts as arrived when it is taken by `sigwait`, is read
from a `signalfd`, or is pending in a sender.

**A first fix** counted nothing that a process sent while it blocked any such signal. That still rolled back a program that blocked SIGINT, and missed a wrapper that unblocked the signal before passing it on.

**Cost.** In a process with a `signalfd` for such a signal, and in its children, each read stops at the tracer. After a move that holds for its whole rank.

**Test.** `tests/programs/test_own_kills.py`.
