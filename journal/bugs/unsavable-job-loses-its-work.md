# A job that cannot be saved loses its work at a limit or a cancellation

Status: open

**Found by** an independent tester (a model), from what [the manual](../../docs/programs.md#a-job-that-cannot-be-saved) admits. It has been reproduced in the simulation.

**How it shows.** A job whose rank holds a socket or a GPU, or runs on a host without `ptrace`, is not saved, and `status` says so. It runs up to 5 minutes past its limit, and then goes back to its last save, if it has one.

**Cause.** The other end of a connection, and a device's state, are beyond any image.

**No fix is possible** that keeps both the limit and the work: such ranks exist only while their machines are paid for. Refusing these jobs would refuse many that complete today.

Two ways to save a connection as a last resort were tried outside Ebbtide. `TCP_REPAIR` is refused to an ordinary user. A connection could come back as reset, but a shell's `read` loop and `cat | wc`
both took a reset for the end of their input, and exited with 0. That would trade lost work for a wrong answer.

**Test.** `tests/known_issues/test_ranks.py`.
