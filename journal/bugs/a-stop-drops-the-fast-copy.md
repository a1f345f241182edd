# A job that stops without saving loses its fast copy

Status: open

**Found by** reading the design of [fast copies](../fast-copies.md).

**Cause.** A copy lives in the memory of the job's machines, and a job that has stopped gives those up. A job that fails in a step, is cancelled before it can save,
or loses a machine while it is being suspended, therefore resumes from its saved iteration. With copies on, that is some minutes old. Nothing that was saved is lost.

**A fix** would have the controller store the recorded copy before it dismisses the keepers.

It has no expected failure, since no promise is broken.
