# Keeping every ended job

## The problem

Ended jobs were deleted after 7 days or 10,000 jobs, because each stayed in the controller's memory and in the record
store. Merely lifting the limit does not work. With 100,000 ended jobs in the records, a controller took 9.6 s to lead and
854 MiB; with 10,000, 1.0 s and 156 MiB; with none, 0.5 s and 71 MiB. All figures here are from a machine that other
work was using (load average 20 to 40), so times vary by a factor of two between runs.

The checkpoint store is the only other place, and it has no compare-and-swap and knows nothing of leaders.

## Options for the catalogue

Only the first and the last were built and measured. The others were rejected on paper.

| option | for | against |
| --- | --- | --- |
| Keep them in the records | Nothing to build | The figures above, and etcd's quota |
| An object for each job under a sortable key, found by listing | No index to keep | `Blobs.keys` lists a whole prefix; a page of 1,000 is 1,000 reads; a deposed leader's late write or delete is visible at once |
| Segments by time, with a filter of ids and names for each in the records | One write for each batch | Memory and etcd still grow, by about 8 bytes a job; deleting, cost and "the largest" each need a mechanism of their own |
| A copy-on-write B+ tree whose root is a record | One mechanism for five orders. The record store's fencing covers it for free | 18 small writes to archive one job among 100,000 |

With the tree and 100,000 jobs, a controller led in 1.6 s (0.5 to 1.0 s when empty; it reads nothing of the archive, so
we put the difference down to the load) with 71 MiB. [The measurements](measurements.md#the-archive) have the times of calls.

Page size, with 100,000 jobs in a store in memory. Writes count both copies.

| page | objects | archiving 1 job | archiving 64 | reads: look-up, page of 1,000, cost |
| --- | --- | --- | --- | --- |
| 16 KiB | 10,618 | 32 writes, 79 KiB | 420 writes, 658 KiB, 35 ms | 5, 13, 1,064 |
| 32 KiB | 5,300 | 32 writes, 155 KiB | 380 writes, 1,044 KiB, 54 ms | 5, 8, 532 |
| 96 KiB | 1,766 | 18 writes, 195 KiB | 312 writes, 2,503 KiB, 89 ms | 3, 3, 178 |
| 256 KiB | 664 | 18 writes, 427 KiB | 266 writes, 5,790 KiB, 176 ms | 3, 2, 68 |

96 KiB is the smallest of these that keeps two levels, and a request to S3 costs more than its bytes.

## Commands did not change

An archived job is read by the shell and lent to the core for one command. If the command wrote anything for it, its
records go back in the same atomic write. So `resume`, `recompute` and a repeated submission need no code for the archive.
The read races with the core, so the command runs only if the root is still the one that was read.

A name means the newest job, which may be archived while an older one still runs. Asking the store on every call by name
would make `status NAME` fail during a store outage, just when it is wanted. So a job in memory is marked when a newer
namesake leaves, and only marked names go to the store.

## Deleting

A deletion is a record, and the catalogue is corrected later, so it needs no room in the checkpoint store. The old `Erase`
chore deleted by prefix. That was safe only because nothing came back: with resumption and reused ids, a paused leader's
thread could wake and delete a successor's checkpoints. Now keys are listed, a commit proves leadership, and exactly those
keys go.

## What we got wrong

- We first let a deleted job's id be reused after 5 s. Reading the agent showed that it keeps a job's code for 10 s under
  the id, so the new job could have run the old code; and a machine that is cut off could offer checkpoints to it. The id
  now waits until no machine holds the job. Refusing the id for good would have been simpler, but "delete, mend, submit
  again" is the ordinary way to use a submission id.
- The new chores shifted the simulation's seeds, and three then hung with a job suspended. A `suspend` had been refused
  because the job was cancelled, the job was resumed, and a late copy of the request took effect. A refusal used to be
  final because an end was. The same would have let a refused `delete` fire later, so such refusals are now recorded.
- A failed update on a nearly full store would leave its objects, and try again every 5 s until no room was left. It now
  deletes what it wrote.

## Reconsidered: the catalogue as rows in the record store

A review of 0.3.0 noted that we keep a B+ tree of our own beside two ordered stores, and estimated that 550 lines would go
if the catalogue's rows lay in the record store, read by range and never loaded at a takeover. We kept the tree. The rows
were not built: the lines that would go were counted at cafb5b1, and the lines that would come are estimates.

| would go | lines | would come | lines |
| --- | --- | --- | --- |
| `store/tree.py` | 124 | Range reads, backwards and with a limit, in SQLite, etcd and their interface; a load that skips a prefix | 50 |
| Tombstones, the three-part commit and collecting pages, in `archiver.py` | 53 | The read half of the tree, for the migration | 40 |
| Rebuilding and collecting, in `catalogue.py` | 24 | A migration that resumes after a crash, with lookups in both places meanwhile | 60 |
| Their requests and records | 13 | | |
| Branches in their callers (estimated) | 50 | | |
| | **264** | | **150** |

So it saves about 110 lines, not 550. Most of `archiver.py` stays either way: a job's own object is still stored in the
background, may change meanwhile, and is restored for a command, and a name can still mean a job in either place.

It would also cost what the archive was built for, a record store that does not grow with the cluster's history:

- The five rows of each of 100,000 jobs (one real entry, with its id, name and times varied) are 83 MiB, and make a SQLite
  file of 128 MiB. A successor to a paused leader copies that file: 0.33 to 0.38 s in three runs, against 3 to 5 ms when
  empty, and it needs that much free disk. An etcd member with an empty disk would fetch the rows before it serves.
- Reads share a thread (SQLite) or a lock (etcd) with commits. A cost report would delay recoveries, or need a second path.

Migrating with `Catalogue.rebuild` would spare the old tree's reader, but it drops a job whose own object is damaged, and
can list a deleted job again (see below). That is acceptable after losing both copies of a page, and not in an upgrade.

## Left as it is

The reserve counts only jobs that have been
measured, so a burst of large jobs can be admitted before any has saved.
