# A job that is alone runs unsaved in a store that is too small for it

Status: partly fixed

**Found by** an independent tester (a model).

**How it shows.** In an empty store of 128 MiB, a job ran all its steps unsaved, could not store its result, and was suspended at iteration 0. Its status did say that the store was full.

**Cause.** A job goes ahead if no other is owed room. Its need leaves out its libraries. And its result waited for images that it does not need.

**Fix.** Such a job now [stores its result](owed-saves-and-handovers-never-come.md) without images.

**What remains.** It still runs unsaved, and is not queued with the figures. Queuing a lone job by its expected size was tried and undone: a job whose checkpoints do fit then never saved, in a fault test.
That size is only an estimate, and no lower bound, since equal and empty pages are stored once. And a job whose result fits now completes rightly, which a queue would keep it from.

**Test.** `tests/known_issues/test_small_store.py`.
