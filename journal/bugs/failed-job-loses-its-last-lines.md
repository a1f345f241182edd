# A failed job's log lacked lines that a rank had flushed

Status: fixed

**Found by** a fault test, once: block 1 raised, and the log lacked the last four lines that block 0 had flushed on another worker. It was never released.

**Cause.** A worker that is told to store its ranks' output stored what it had *read*. Since a stream may rest for 20 ms between reads, that can be less than what
was written. Half a line was lost in the same way in earlier releases, since a worker keeps it back until the rest comes.

**Fix.** Whatever stores or ends output first empties the ranks' pipes. Holds, endings and a rank's own failure did so already. Now so do `KeepOutput`, which
serves another worker's failure and a refused suspension, and a failure to keep the job's files.

**Cost.** One more turn of the worker's event loop.

**Test.** `tests/live/test_logs.py::test_a_failed_jobs_log_has_all_that_another_workers_block_had_flushed`. Without the fix it lacked a line and the half line.
