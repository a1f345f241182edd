# An older version of a job hid the one that got further

Status: fixed

**Found by** an independent tester (a model), in two ways.

- A store was copied in two passes, and the cluster came up between them. A job that had been cancelled, resumed and completed stayed `cancelled` for good. If its id had been used again, `result` gave the deleted job's result.
- `--accept-loss` over an older copy of the records showed a completed job as suspended. It was resumed, and gave another result, though the checkpoint store had the first.

**Cause.** A rebuild of the catalogue never looked again at an id that the catalogue or the records had. And it stopped seeking the last job as soon as its key existed, listed or not.

**Fix.** One order says which version of an id got further: the later submission, then a completion, then the later attempt (`archive/traces.py`). A search replaces an entry by a version that outranks it.
The lost catalogue names only its last job, so no count shows that another is listed in an older version. Searches therefore go on for a week after any loss of the catalogue, at most ten minutes apart.

With `--accept-loss`, the later versions replace the records' before the leader starts. Leaving it to the rebuild would have let the older version run meanwhile. Dropping the older records would have cancelled the jobs that await it.

**Cost.** Each search lists `jobs/` and reads the catalogue once. A controller with `--accept-loss` and unfinished jobs waits for the checkpoint store before it leads.

**Test.** The last four tests of `tests/control/test_lost_catalogue.py`.
