# Waiting for the store counted as the job's stall

Status: fixed

**Found by** independent testers (models). With the store full or away, a job with much output rolled back and then failed. One with a
small file stood still after its suspension was called off.

**Cause.** The agent counted all time within a hook, and the coordinator all time within an iteration. Blocks also waited for their
files' upload.

**Fix.** A worker marks each wait in the record that its agent reads, and tells the coordinator every second. It does so from the
start of the wait, since a slow or hung store raises no error. A background save excuses nothing, and excused time renews no
machine. Files are staged on disk, so blocks do not wait for them.

**Test.** `tests/faults/test_store_waits.py`, and the tests of store waits in `tests/runtime/test_watchdog.py` and
`tests/agent/test_machine.py`.

**Cost.** It was not measured, beyond any figures above.
