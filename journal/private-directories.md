# Ranks keep their own directories until one needs another's file

Superseded by [A job changes only what it owns](a-job-changes-only-what-it-owns.md).

Many clouds have no shared file system, and 0.5.0 needed none. So a Python job begins with a tree for each rank. That is right only while no
rank depends on another's file. In a prototype without a check, a job that merges its blocks' parts gave `0` where MPI gives `012345`.

## What counts as needing a file

The prototype's check named any path that one rank changed and another touched. It would stop nearly every job that writes, so each of these
was taken out of it:

| habit | why it is no clash |
| --- | --- |
| All append to one log, or write one name anew. | Nobody depends on the contents. Every part is fetched. Opening to update, `O_EXCL` and leaving a hole do count. |
| All read an input, and one overwrites it later. | Notes carry iterations. A file that is still open counts as read again in each one; the kernel's refusal of a lease shows that. |
| All make one folder; or one makes it, and all write in it. | The missing folder is made, and the check demands that some rank did make it. |
| Python lists the job's folder at an import. | Those listings carry a flag, and need only modules. Keeping the code elsewhere would have broken paths from `__file__`. |
| All use one name for a scratch file. | With no message received between writing and reading, that is an order which MPI allows. |

A wider rule was rejected: that nothing a rank reads before its first message of an iteration can depend on others. A counter under `flock`
disproves it.

The first run on a cluster still clashed, since `pkgutil` lists the job's folder and then asks about each name. Until then the tests of real
clashes could have passed on that false one. They now also demand that there is no rollback before the need.

## When it is checked

Each checkpoint is checked before its manifest is stored. But a rank that misses a file usually raises, crashes or polls. So the coordinator also
asks the workers before it reports a failure, and in a long round. Rolling back after any failure would have been simpler, but it doubles the time to
every real error, and names nothing where there is no shared file system. Noting a read takes 25-41 µs beside the tracer's stop, and checking 10,000
names takes 30-49 ms.

## Leaving private mode

The ranks' trees are merged, and the job goes on from its checkpoint. The parts of a common log cannot be merged, since their order is unknown.
Starting over whenever there are parts would repeat all the work of a job that only gathers its pieces in `result`. So the parts stay in the store,
and their names stay watched. Only a job that reads such a name starts again from `setup`.

[Later rules](files-like-mpiexec.md) cover `mkdir`, locks, and files that all ranks set up alike. [Others](a-common-logs-length.md) cover a common log's length, `glob` and child Pythons.
