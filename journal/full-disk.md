# A full disk

## The problem

A history write raised `ENOSPC` inside the controller's tick, which ended the spell, and the next leader did the same.
With the SQLite records on the full disk no commit landed, the leader stepped down, and every command said
"controller-0 is a standby". Deleting a job has to commit a record first, so nothing could make room either.

The tests use a real tmpfs in a mount namespace, with a thread that takes any freed space within 10 ms. That thread is
what sorted the designs below: all of them work on a disk that is merely full.

## The history

Lines wait in memory, up to 16 MiB, and are written in order later. A short write leaves the rest of its line at the head
of the queue, so no line is torn. Blocking until there is room would keep the rule that an event is written before it is
acted on, but would stop the cluster for the sake of its audit. Dropping at once would make the audit accuse a sound run.

## The records

| tried | outcome |
| --- | --- |
| A reserve of 4 MiB plus the size of the database, so that a successor can make its copy. | Failed with a database of 6 MB: the other writer took the released space while the copy was being made. |
| A successor links the old file under its new name if nobody has it open. | Kept. It needs 32 KiB for SQLite's index, so the reserve has a fixed size. |
| On a failed commit: merge the write-ahead log, release 16 KiB, and try both again. | Passed once, then failed. The merge needed one new page, but each retry began with the commit, which took the released space. The log grew to 4 MB and the reserve to nothing. |
| Pay for the merge first, and only then for the commit. | Kept. 1,200 commits of 10 kB and four changes of leader took 14 to 25 releases, and left at least 3.8 MiB. |
| The heartbeat's first write takes its block from the reserve. | Now and then the spell ended at once, in a race with the thread that refills the reserve. The claim now gets its block before the spell begins; 720 changes of leader then had no failure. |

Whether anybody has the database open is read from SQLite's own behaviour: the last connection to close deletes the log.
A leader reads, and so has a log, before it checks its claim for the first time. So if there is no log after the successor
has claimed, no earlier leader can write again. Asking the claims' locks instead would miss a process that is only copying.

A paused leader still forces a copy. The copy may not use the reserve, since a failed one could lose it for good.

## Store members

etcd exits when it cannot grow its file. The launcher counted those exits as failed starts, and at the third it set the
member's data aside as damaged. An exit with little room left now does not count. Garage's guard measured the folder of
the settings, which the docs advise keeping on another volume than the data.

## Finding the cause

The controller allocates 256 KiB in each of its folders once a second. `statvfs` would be cheaper, but knows nothing of a
user's quota, which is the usual way for a home directory on a shared cluster to be full.
