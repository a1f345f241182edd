# Any exit status but 0 threw away a program's saved work

Status: fixed

**Found by** independent testers (models).

**How it shows.** A program ended with a status other than 0, after a full disk, an abort or a wrong verdict of deadlock. `resume` answered "run it anew".
A store into a mapped file on a full disk was reported only as `SIGBUS`.

**Cause.** The ending was recorded as the job's newest checkpoint, whatever its status. The archiver then deleted the ranks' images.

**Fix.** Only success discards saved work. A failed ending is kept beside the checkpoints, in `failed_ending`, where readers find its files and output. A resume drops it, and begins
from the last checkpoint. If no controller had recorded that checkpoint, the ending names it. At `SIGBUS` in a shared map, the worker tries that file's disk, and names it if it is full.

**Cost.** A failed program keeps its images until it is deleted. One that exited under an earlier release has none, and still cannot be resumed.
A resume repeats a failure that had already happened within the last checkpoint.

**Tests.** `tests/programs/test_failed_endings.py`, and `test_a_failed_ending_brings_the_checkpoint_that_no_controller_had_recorded` in `tests/control/test_failed_restores.py`.
