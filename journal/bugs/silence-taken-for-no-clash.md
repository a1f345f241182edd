# A sound job failed for want of another rank's file, while the store was cut off

Status: fixed

**Found by** a model's check of the promises under faults: a cut of S3 for 12 s failed a job in private mode, and `resume` finished it.

**Cause.** Before it reports a failure, the coordinator asks whether a rank has needed another's file. A worker answered only once the store had taken its last output, and after 10 s silence passed for "no".
A dead worker, or a rank in the middle of a move, did too. And a part of the notes could show a clash that was not there.

**Fix.** The answer no longer waits for the store. Only the notes of all ranks are judged, and if some are missing the job is rolled back, which counts as one of its crashes.

**Test.** `tests/directory/test_coordinating.py`.
