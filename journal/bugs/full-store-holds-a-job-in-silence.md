# A job that waited for a full store did not say so, and held up `down`

Status: fixed

**Found by** an independent tester (a model): with a full Garage, `down` had not ended after 200 s. We reproduced it with a folder on a small disk.

**How it showed.** A job stood still before it changed an outside file, while `status` gave its load. `down` waited for all of `suspend_s`, never asked for room, and dropped the unsaved work.

**Cause.** A rank waits until the store has the notice of its change. Only a save reported that the store was full, and no save can begin in the middle of a step.

**Fix.** The worker reports why a rank waits for the store, and takes that back when the rank goes on. So `status` names the cause, the job gives up its older checkpoint to make room,
and `down` asks for room for 30 s. With `suspend_s` at 100, `down` took 102 s before and 31 s after (one run each).

**Cost.** One message's field may now be empty, within the links' version 9. There is no more work while the store answers.

**Test.** `tests/data/test_stores.py::test_a_job_that_waits_to_change_an_outside_file_says_that_the_store_is_full`.
