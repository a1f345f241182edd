# On a GlusterFS volume of several servers, ranks that race to remove a file are blamed on a cleaner

Status: fixed

**Found by** its author (a model), with three bricks and three ranks that all made and removed one name in each step. The job was rolled back twice within 40 steps, with no fault.

**Cause.** GlusterFS puts a file on a server by its name. A hard link whose name belongs on another server is made in two steps, and another host's call can come between them.
The journal made its marks, and published its records, by such links. That a mark then outlived its removal is inferred from the fix, and was not traced.

**Fix.** On a file server a mark is a file of its own. A record's draft is named `.RECORD.TOKEN`, as by rsync, which GlusterFS puts on the record's own server. Two runs of the same job then had no rollback.

The link that keeps a removed file can still span two servers. If a race loses it, the checkpoint fails and the attempt is rolled back, so nothing is saved wrongly. That has not been seen.
When several hosts rename files on to one name at once, that volume hangs, also under `mpiexec`.

**Cost.** A create in place of a link for each mark, on a file server only.

**Test.** `test_each_record_of_the_journal_is_made_on_one_server`, in `tests/network/test_checkpoints.py`.
