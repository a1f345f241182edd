# A restore that kept failing was retried without end

Status: fixed

**Found by** an independent tester (a model), who edited a file that a suspended job had open.

**How it shows.** After the resume the job made 33 attempts on 32 machines in 130 s. It never tried an older save.

**Cause.** Each attempt blamed its machine, and nothing counted such failures.

**Fix.** The record counts them. After three the job turns from its fast copy to its checkpoint, and after three more to its older checkpoint. It pauses between the tries, holding no machine,
and fails at the sixth try of a checkpoint. Every machine that has refused it is used last. The newer checkpoint stays in the store until the job has passed it.

A try of the older checkpoint takes the job's outside files back to that one, so [only a job with none turns forward again](failed-restore-costs-the-newest-save.md).
At first every job turned forward again, and a tester (a model) showed that this lost rows of an outside log.

**Tests.** `tests/control/test_failed_restores.py`.
