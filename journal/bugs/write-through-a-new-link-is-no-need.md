# Private mode misses a write through another hard link

Status: fixed

**Found by** an independent tester (a model). With no shared folder, rank 0 made a hard link to a shipped file and wrote by the new name. Rank 1 then read the old contents by the first name, and the job completed.

**Cause.** A rank's notes are kept by name, and a write is noted only under the name that it has used.

The same happened with a file that was shipped with two names, and the other way round: a rank read by its own link what another had written by the first name.

**First fix.** A write, a change of attributes and a lock are noted under every name that the file has in the rank's tree (`directory/hard_links.py`), and a program announces each of those names.
A rank that has made a link needs every other rank's writes to the first name, until it removes one of the two. A rank that has first put another file under that name does not count.
At first each such call looked at all of the file's names, and an independent tester (a model) showed that 3,000 links to one file then took minutes. Many names are now noted only once in an iteration.

**Its cost.** Noting a write in private mode took 35 to 38 µs of processor time against 26 to 32 in a Python job, and 39 to 50 against 35 to 39 in a program (three runs each, without the tracer, on a busy host). The program's figure includes [a change that was taken back](programs-common-scratch-name-is-a-need.md).
A rank lists its whole tree once on each worker, if it uses a file that has several names.
A job in which one rank sets the times of its link, or locks it, and another uses that file now goes on in shared mode, or with no shared folder stops by name.

**What that left.** An independent tester (a model) found 4 of 23 sequences still wrong, against 16 before. One block links a file, and in a later step another gives it a new name, takes the first away, and writes into it. The two ranks' notes then have no name in common.
Each file would have to keep its earlier names through saves and moves, for which there was no time. To count the rename itself would stop every job that only moves an old input aside.

**Rule.** [A job changes only what it owns](../a-job-changes-only-what-it-owns.md): nothing infers whether ranks share a file any longer. They have one directory, as under `mpiexec`, unless the job says `--folders each`. The code that this bug was in is gone.

**Cost.** A job that writes needs a shared folder, or that option.

**Test.** `tests/directory/test_folders.py` and `tests/directory/test_on_a_cluster.py`.
