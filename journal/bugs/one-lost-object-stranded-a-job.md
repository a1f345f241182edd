# One lost object stranded a job, or kept it from ending

Status: fixed

**Found by** an independent tester (a model), who removed one object at a time.

- Without the first copy of a pack's index, every job of that environment was stranded. Packs were found by that key alone.
- In a cluster that had once been restored, a lost chunk of inherited files kept every checkpoint from being recorded, though its parity was there.
- A job that lacked its environment or its inherited files began 10 to 16 attempts a minute on billed machines. It waited only for its bundle, which was whole.
- A job whose environment was lost went on from another job's upload, and was stranded again when that job was deleted. It now inherits the pack.
- A half copied store cancelled a job that was to start from another's files. It now waits, and commands warn.

**Fix.** [One list says what a job needs, and one test says that it is there.](../what-a-job-needs.md) `status` names what is missing.
The wait for a missing checkpoint had the same mistake, and now accepts parity too.

**Tests.** `tests/control/test_needs_of_a_job.py` and `tests/control/test_missing_checkpoint.py`.
