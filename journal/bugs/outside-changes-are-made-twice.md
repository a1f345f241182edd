# Changes outside the job's directory were made twice, and the job completed

Status: fixed

**Found by** an independent tester (a model). Rows were doubled after a start from `setup`, after the loss of the shared folder, and in a job submitted `--from` a failed one.
With no shared folder, an outage of the store rolled such jobs back.

**Cause.** With a shared folder only the undo journal knew of a change, and a missing record passed for an unchanged file. `--from` dropped the files' states.

**Fix.** On every cluster a file's state goes to the store before it first changes, and the rank waits out an outage. Each attempt compares the files with those notices.
So a job that goes back beyond its journal stops by name. `--from` takes the states along if the other job had got beyond its checkpoint.

**Cost.** One stored document for each path and worker, and a first change waits while the store is down. No time was measured for this entry.

**Test.** `tests/directory/test_others_data.py`.
