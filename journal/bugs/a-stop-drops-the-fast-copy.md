# A job that stops without saving loses its fast copy

Status: fixed

**Found by** reading the design of [fast copies](../fast-copies.md).

**Cause.** A copy lives in the memory of the job's machines, and a job that has stopped gives those up. It then resumes from its saved iteration, which with copies on is some minutes old. Nothing that was saved is lost.

**Fix.** When a Python job raises an error, or a job loses a worker or a machine while it is being suspended, the coordinator [has the copy saved](../fast-copies.md#saving-the-copy-of-a-job-that-stops) before it reports that.

So it does before a crash or a clash over a file that may fail the job. A job that is to be suspended, and has lost its coordinator or is recovering, takes one more attempt to save the copy.
A clash that a checkpoint revealed also left that checkpoint counted as being committed, so the rescue never began.

**Limits,** which [the manual states](../../docs/managing.md#saved-work). A stop whose time is up, or that was asked not to save, does not wait.
[Further cases](failures-and-stops-drop-the-fast-copy.md) were fixed later.

**Test.** `tests/faults/test_fast_copies.py`, and `tests/sim/test_copies.py`.

**Cost.** It was not measured, beyond any figures above.
