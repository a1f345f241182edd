# Each checkpoint killed a worker whose disk had no room for a copy of its files

Status: fixed

**Found by** an independent tester (a model): 40 rollbacks in 100 s, on a disk that was 45% free. 0.4.0 ran the job.

**Cause.** What could not be staged was read from the live file later, and it was an error if the next step had changed that.

**Fix.** Up to 16 MiB are kept in memory. For more, the blocks wait at the boundary until the files are stored.

**Cost.** That wait, which also lasts through an outage of the store. At first `status` did not name the outage then, as a tester showed.

**Test.** `tests/data/test_tight_disk.py`.
