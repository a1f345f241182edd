# Drawn programs test the closed table

**Problem.** The table's tests set up one kind of state each, and were written by the table's author. They could not show a kind that the author had
not thought of, or two kinds that spoil each other. A tester (a model) who wrote none of the code was to look for those.

## The method

A seed draws an MPI program of two ranks from about 45 acts on files, names, pipes, sockets, mappings, signals, threads and children. Threads and
children do drawn acts too. Each rank prints every answer of the kernel's. The program runs once under `mpiexec`, and once under the local launcher
with a checkpoint, move or rollback about every 0.1 s. Status, output and files must be equal.

- **The kernel is the oracle.** A model of it would share its author's blind spots.
- **The whole launcher runs, and not the snapshot tests' rig.** That rig copies the job's folder, so it parts hard links and has no journal. Four of
  the finds below lie outside it. A run of 300 steps takes about a minute on a crowded host, with some 30 checkpoints, 30 moves and 20 rollbacks.
- **A seed uses only some acts and places,** so that rare states last long enough to be saved.
- **The seed fixes the program, and not the moments of the disturbances.** A difference may need several runs to come back.

## Counts

| stage | runs | wrong | checkpoints | moves | rollbacks |
| --- | --- | --- | --- | --- | --- |
| Before any fix, with no files elsewhere | 8 | 8 | 176 | 194 | 104 |
| After the fixes to snapshots, everything | 14 | 6 | 378 | 337 | 237 |
| The same, only files elsewhere, with no maps or links | 10 | 5 | 193 | 170 | 122 |
| After the fixes to the undo, only files elsewhere | 14 | 2 | 442 | 395 | 265 |
| The same, new seeds, with no files elsewhere | 20 | 5 | 600 | 544 | 357 |
| Steering round two known issues, everything; cut short for time | 15 | 2 | 530 | 436 | 328 |
| After the last fix, with both of those wrong runs again | 8 | 0 | 276 | 240 | 165 |

Finds were still coming in the last stage but one, with seeds under 20. Another 76 runs, from seed 100, gave two more, and [a wider generator](#a-wider-and-cheaper-generator) more again.

## What was fixed

| find | effect | by |
| --- | --- | --- |
| A restore went on from the highest living process id. | Ids came again, and scripts' files named by `$$` overwrote each other silently. | reading, then seeds |
| Ranks' ids began 15 apart. | The same between ranks. They are now as far apart as the job's size allows. | reading |
| Every worker that joined an attempt went through the old undo records that had needed no undoing. | It could undo the new attempt's change to a file elsewhere silently, or stop the job over a sound file. | seeds |
| Stores into a map of a file elsewhere looked like somebody else's changes. | A job with a `numpy.memmap` there stopped after a rollback. A map now counts as a call under way, and its note is renewed five times a second. | reading |
| A privately mapped file that the job wrote elsewhere was stored like a library. | The job failed if it wrote the file during the storing. | seeds |
| A checkpoint asked about a path elsewhere at which the rank's own call had failed. | A loop of links failed the job. | seeds |
| An undo turned a hard link elsewhere into a copy. | Silent. Such a file is now left alone and named. | reading |
| A rank forgot an open file's other name at a rename or a move. | Later writes went silently into a copy. | reading |
| A deleted file that was once found to be unshared stayed so, by name and inode number. | A namesake with the same number could be split between ranks. This has no test, since the number cannot be chosen. | reading |
| A deleted file lost its mode, its time, its end and its private maps, and a read-only map of it became writable. | Wrong answers from `fstat`, `madvise` and `mprotect` | both |
| Two hard links to a symbolic link in `TMPDIR` were parted at a move. | Renaming one over the other removed it. | seed 117 |
| An ended child lost its session and group. | `killpg` failed. | seeds |
| A Unix socket lost `SO_RCVBUF`, and a capture took its pending `ECONNRESET`. | The rank saw a clean end of the stream. | both |

[Five more](bugs/ranks-can-tell-a-snapshot.md) were fixed later.

## The journal's hard link

The journal kept a renamed or linked file by a hard link, so `mv out old; gzip old` failed. The drawn programs could not see that, since they printed no
link counts. They do now.

| option | verdict |
| --- | --- |
| Record renames, and link only when the last name goes. | It copies nothing. But workers hear of calls before they run, with no lock between them, so two ranks' renames could destroy a file that neither had kept. |
| Link before the call. If the file still has a name afterwards, copy it into the journal and drop the link. | Chosen. One rule covers renames, exchanges, links and failed calls. |

Renaming a file that is older than the last checkpoint now costs one copy of it, as overwriting it does. Renaming a folder costs that for each file in it. Removing or
replacing a file still costs none. Another process can count the link until the call returns. Without the link an inode's number can come again, which is
safe, since all its pieces count as overwritten.

## Three more finds, narrowed

- **Ids.** Ranks divide the namespace's whole `pid_max`, which takes 128 ranks from 240 ids each to 32,752. A host with a lower one refuses by name.
- **A `flock` that only a map holds** is refused. Reading `/proc/locks` took 27 to 40 ms on a busy host, so the tracer notes calls of `flock`, and
  only a rank that may hold one pays. Testing this showed a second form, which is open: the descriptor is closed after the move.
- **An open, removed file that still has a link** is searched for in the job's directory. Elsewhere there is no bound to a search, so a writer is refused.

## What was not found, or not tried

No damaged page was seen in some 2,300 moves and 1,500 rollbacks, and reading the capture and the move showed no second race over a buffer. The ranks
were small, though. The first guess about files elsewhere, that maps and links explained every failure, was wrong: half the runs failed without them.

The programs use shared mode on one kernel. They do not try private mode, NFS, files that two ranks use, or a deleted file held on two hosts. They make no
hard link elsewhere, and no lock but `flock`. The two seeds in CI write nothing elsewhere.

## A wider and cheaper generator

A second tester (a model), who had written none of the snapshotter, took the steering out and added some 25 acts: range locks, POSIX timers, `signalfd`, kept epoll sets, `mremap`,
`mlock`, ids, CPU clocks and lasting pipelines. A whole run starts new workers again and again. So by default one rank is now traced alone, with no MPI, and copies of its folders stand for
the journal. That takes about 5 s for some 30 moves, where a whole job takes 30 s for 20. `--whole` is the old way.

The first 24 runs found nothing, since a third of the acts had nothing to act on. Acts that make state are now drawn more often.

| stage | seeds | runs | wrong | moves | rollbacks |
| --- | --- | --- | --- | --- | --- |
| After the first two fixes below | 45 | 89 | 2 | 3,604 | 964 |
| New seeds | 90 | 180 | 4 | 5,448 | 1,357 |
| New seeds, with no shell commands | 120 | 240 | 3 | 5,541 | 1,543 |
| New seeds, before the last fix | 48 | 93 | 1 | 2,688 | 687 |
| Whole jobs, some with fewer acts | 17 | 38 | 5 | 734 | 479 |

| find | effect |
| --- | --- |
| A locked page that cannot be read, as a thread's guard is after `mlockall` | The checkpoint could never be restored. |
| A spent `EPOLLONESHOT` watch | It fired again, silently. It is now refused. |
| A rank killed its own child, which a freeze was already holding. | The whole rank was taken for killed. |
| Two faults of [remapped files](what-a-mapping-holds.md) | Silent |
| A file made with `O_TMPFILE`, and named before or after a move | The restore failed, or the `linkat` did. |
| The user had used up the host's allowance for pipes. | The restore failed. The cause was reproduced apart. |
| A restore found a lock taken, once. | It now waits 2 s. The cause is not proved: we suspect that a reader of `/proc` kept the old rank's file alive. |
| Whether a store into a shared map stamps the file's time | The program's fault, and the three of the third stage. It depends on the kernel's writing back. |

Three whole jobs stopped by name over files elsewhere, and were left so. Two had exchanged names there, and one overwrote a mapped file whose time it had set back.

Ordinary tools were tried too: `make`, `xargs`, `flock`, `timeout`, `tar`, Perl, and bash's substitutions and coprocesses. `make` was never saved, since it calls `setresuid` with
the ids that it has. Such a call now passes.
