# A worker that outlasts its deleted job keeps libraries in the store

Status: open

**Found by** a reviewer (a model), in [the design of images](../storing-images.md#libraries-that-jobs-share). We reproduced it with the store's own calls, and not with a paused process.

**Cause.** A worker enters its job as a user of a pack. If it is paused or cut off, that write can arrive after the job's deletion. The controller looks again after four minutes, and an hour after the job's end, which frees the pack (`tests/control/test_incarnations.py`). After a still later write the pack stays for good, which costs only space.

**Not built.** The scrub could release the packs of every job that the controller does not know. But after a restore of older records, such a job may still be recovered, and would have lost its libraries.
A safe sweep needs a lasting record of each deletion.

**Test.** `tests/known_issues/test_stores.py::test_a_worker_that_outlasts_its_deleted_job_keeps_no_libraries_in_the_store`.
