# A confirmed `put` was lost to a passing fault, or with the records

Status: fixed

**Found by** an independent tester (a model). In each case the job completed with its old input.

- The store was still being copied, or somebody had filled the disk for a moment. `TreeEditor.take` blamed the edit for every error, and the record dropped it for good.
- The job was suspended and sent a file, and the records were then lost, or went back to a snapshot. The job came back without the edit, and nothing warned.
  Two functions each listed the fields that count as a change, and neither had the edits.

**Fix.** An edit is dropped only for a fault of its own. The job [waits for one that is missing](../what-a-job-needs.md), fails and keeps it on a full disk,
and is rolled back after any other error. Every write of a job's record counts as a change, and so does one of a user's. A suspended job is therefore stored
again after any request, which costs two small writes.

**Tests.** `tests/directory/test_edits.py` and `tests/control/test_needs_of_a_job.py`.
