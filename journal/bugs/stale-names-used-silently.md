# Calls went on silently with a name elsewhere that a rollback could not undo

Status: fixed

**Found by** `python -m tests.directory.random_runs FIRST END elsewhere`, which was written to look for the cause of [a lost file](ranks-can-tell-a-snapshot.md).
Nine of the first 300 seeds, not all of which were run, got another result from some call than an undisturbed run, and went on.

**Cause.** There were two, and it took both.

- An undo brought a folder's contents back before the folder. That made the folder with another mode, or failed where a file had taken its place. All the
  interval's renames then stayed as they were, and their names were stale. With hard links, that stopped 44 of 160 seeds by name.
- Only reading a stale name stopped the job. A link, a removal, a `mkdir` or an open without `O_CREAT` just failed, or succeeded wrongly. A rename onto the name
  cleared its mark even if the call then failed. A folder that should not have been there was never marked.

**First fix.** What has gone returns first, from the top down. Then what is there is put back from the bottom up, and last come the contents of displaced folders.
Any use of a stale name, or of a path through one, now stops the job, except appending to a plain file, writing it anew, or replacing it.

Afterwards, seeds 3000-3089, 4000-4089 and 5000-5089 made 2,551 moves and as many rollbacks. None was wrong, and 31 stopped by name; a quarter of the seeds make hard links.

These two causes can give the loss that was seen once, but that run depended on timing, so it is not proved that they did.

*Hard links.* At first no change to a file with several names was undone, so a right job stopped by name. Its bytes are now put back in place, on the usual proof.
A name that has gone is linked again to another of that very file, which the rollback seeks below the four folders above it (`directory/twins.py`). If one name cannot be undone, the job's other names for the file are stale too.
To keep a link in the journal was rejected: the job would count it, and `gzip` declines a file with other links.

**Its cost.** A job now stops at those uses of a stale name. No time was measured for this entry.

**What that left.** The job still stops by name if the search finds no other name within 2 s of processor time, or if the job has changed or removed the file under several names since its save. `tests/known_issues/test_remainders.py` shows it.

**Rule.** [A job changes only what it owns](../a-job-changes-only-what-it-owns.md): any other change stops it beforehand, so nothing is left to undo. The code that this bug was in is gone.

**Cost.** Such a job needs `--own`, or else `--unsaved`, with which its owner accepts that those paths are never rolled back.

**Test.** `tests/snapshot/test_fence.py`, and for earlier releases' jobs `tests/directory/test_older_jobs.py`.
