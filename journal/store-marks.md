# Telling a store from whatever takes its place

An unmounted folder, a half-copied one, and a web server at a bucket's address all answer "no such object". We took that for loss,
gave up checkpoints and rebuilt the catalogue from nothing.

**The rule.** A deployment writes `owners/<name>` twice in its checkpoint store. A backend reports an absence only where it can
read that mark. A folder is opened once for each call, and the mark is read through the same descriptor. On S3 an object proves
itself by its metadata, and any other answer by a read of the mark from the same endpoint. obstore takes any page for an empty
listing and does not show the reply, so an empty listing is repeated without its prefix: a true one must go on to a later key, and
`owners/` sorts last. That also makes `rsync` copy the mark last.

The records name their deployment in `owner`. An SQLite store gets its first database when the cluster is made. A new etcd cannot
be told from an emptied one, so a leader that finds it empty looks for the mark.

**An older store** is marked by the first leader, once it has read an object that its records name.

**Options that lost.**

- One mark for a store, which refuses a second cluster. It would lock out one of two older clusters that share a bucket, and refuse
  `up` after `down --erase`. With an incarnation in each job's prefix and an owner in each archived job, sharing is safe.
- A prefix for each deployment. Older stores would need a second layout for good.
- Marking again whenever a named object can be read. A half-copied store would then pass.
- Having `--erase` empty an outside folder. An older cluster may share it and has no mark, so we name what is left.

A mark does not prove a copy whole. So a rebuild counts the jobs that it did not find and goes on looking, and a job goes forward
again to a checkpoint that comes back. `--accept-loss` is the way out when data is gone for good.

## As built for 0.6.0: when a member returns

The launchers assume that at most one disk at a time has lost data. A member has recovered once it logs `serving`.

| Situation | What happens | What to do |
| --- | --- | --- |
| A member's database is damaged | It is moved to `*.discarded` and rebuilt. | Nothing. |
| After a full stop, etcd cannot run on one disk | Its launcher exits with the error. | Empty that disk. |
| A second member restarts while one is down | etcd waits, and Garage deletes no old checkpoints. | Start the missing member. |
| A Garage disk is over 12 hours older than two others | Its database is rebuilt, so that deleted objects stay deleted. | Nothing. |
| Two disks of one store are empty, or not mounted | They wait. | Bring a disk back, or accept the loss. |

To accept a loss, run `ebbtide serve NAME --accept-loss` for two etcd members or one Garage node, the one with data first.
Confirmed writes that only the missing disks held are gone. Do not leave the flag in a service file.
