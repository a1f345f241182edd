# Sound data was called damaged, and damaged data absent

Status: fixed

**Found by** independent testers (models). A slow fetch from a running job ended in "damaged beyond repair". An array that was lost with the
last manifest had "never been saved".

**Cause.** The client gave up after four checkpoints had been replaced under it, with the last error. And its look at the earlier checkpoint
raised an error that hid the damage.

**Fix.** Data is damaged only if the job still names it. Otherwise the client, and the route for a block, say that the job saves faster than
it can be read. Fetching files follows the same rule. What an earlier checkpoint lacks is reported as lost.

**Test.** `tests/data/test_true_reports.py`.

**Left.** Nothing keeps a checkpoint for a reader, so over a slow line the job must be suspended first. The manual says so.

A reader now [holds its checkpoint](../late-requests-ports-and-readers.md), which mends what was left.
