# A job from a backup repeats a change to an outside file in silence

Status: fixed

**Found by** an independent tester (a model). A total came to 102 for 101, in a file that the job had first touched after the backup.

**Cause.** The notices and the journal go back with the backup.

**First fix.** The store's mark shows when the store was copied to its place. A job that saved or was submitted before that may have run on in between, so its workers are told that span (`directory/unnoted.py`).
The job stops by name before it appends to a file that was last changed in the span, changes it in place, or replaces, renames or removes it after reading it. It may read such a file, or write it anew.
The user puts the file back or touches it, and resumes. A job that starts `--from` it has the same spans.
We first took the mark's `ctime`. A tester (a model) showed that `chown -R` or a backup by hard links then stopped right jobs, so a folder's mark is now dated by its birth, where the file system keeps that.

A restore by a rename, `rsync`, a volume's snapshot or Garage's disks keeps the mark's time. So the leader also keeps the count of leaders and of jobs' progress in a file of its user's home, which no backup of the cluster has (`store/witness.py`).
A count there that is above both stores' shows a restore, whatever its means, and the span then reaches to that leader's start. A count from before the last known restore is passed over, since a later failover to its host stopped a right job, as an independent tester (a model) showed. On a cluster, the tester's four jobs now stop by name after a rename too. A file that is empty now counts too, if the job opens it to read and then empties, replaces or removes it. That also stops a job which does so with an empty lock file. At first so did a plain write, as an independent tester (a model) showed.

**Its cost.** The links' version rose to 9, and the record `owner` has a new field. A move of the store looks like a restore, so a job then also stops over a file that others changed between its last save and the move. The reads of such a job are traced from then on.
The leader writes one small file under `~/.local/state/ebbtide` as it starts, and at most every 5 s while jobs progress. `down --erase` removes it on its own host.

**What that left.** A restore that keeps the mark's time is missed if the next leader's home has no later count: it is on a host that has not led since the backup, it cannot be written, or it has gone back too, as with a whole machine's snapshot.
Nor is a file noticed that has been removed, or that was changed again after the restore.

Two other rules were weighed, and not built. An extended attribute on each outside file would stay on users' files and follow their copies; NFSv3 has none, and it goes with a removed file. It also shows only at the job's first change, when its untraced reads are past.
To doubt every span in which no controller ran needs no evidence, but would stop right jobs after a plain `down` and `up`.

**Rule.** [A job changes only what it owns](../a-job-changes-only-what-it-owns.md): any other change stops it beforehand, so nothing is left to undo. The code that this bug was in is gone.

**Cost.** Such a job needs `--own`, or else `--unsaved`, with which its owner accepts that those paths are never rolled back.

**Test.** `tests/snapshot/test_fence.py`, and for earlier releases' jobs `tests/directory/test_older_jobs.py`.
