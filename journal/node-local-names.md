# A rank that expects another's file on its node stops the job

Partly superseded by [A job changes only what it owns](a-job-changes-only-what-it-owns.md).

**The problem.** On one host `mpiexec` gives all ranks one `/dev/shm` and one `TMPDIR`. Ours have one each, so a program that passed data there went on with a part of it, and nothing said so.

| option | outcome |
| --- | --- |
| One folder for the job | MPI tells each rank that it is alone on its node. A program that lets each node's first rank write a scratch file would have all ranks trample one, in silence. A map of a file on NFS is not coherent either. |
| Start again with one folder once a need is seen | The same fault for those programs, only rarer. |
| Private mode's rule: a file is the rank's own until it receives a message | It stops every program that keeps a scratch file or a compiler's cache through an exchange. |
| **A name that the rank has made anew is its own; any other use of a name that another has made stops the job** | Chosen. |

The first three were rejected by reasoning. A program's calls on paths all stopped at the tracer already, so the rule adds no stop. The notes travel with each rank, and are compared where private mode's are.

The first version counted a lookup that found nothing at the next checkpoint. But `if not exists: build` may be halfway then, so a right program would have failed by its timing. A miss now counts when the job ends or fails,
or once the rank has looked eight times. `touch` counted as a read, through its `utimensat` on a descriptor. Open MPI's session folder is left out, since MPI knows that each rank is a node.
Only the last 256 removed names and 256 missed ones are kept, or a new scratch file in each step would swell every manifest. Older misses are kept as hashes.

**The price.** A program that opens one fixed name in every rank with `O_RDWR | O_CREAT`, meaning one file for each node, is now stopped. Its calls are those of one that shares a map.

Two further rules were weighed on paper, and would each stop right programs. One stops a rank that reads its own file back after a message, if another has made that name with other contents. That is also what a
scratch file for each node looks like. The other counts a block's missed name in `TMPDIR`, which is also how a block finds that it has no cache yet.

## A folder that a rank looks for

In private mode `if not exists: mkdir` made the folder in every rank. Calling that a need would stop the commonest habit there is. So a lookup of a missing name now asks the coordinator's table of first makers,
and the rank is given the folder. The table has each maker's iteration, since a rank may be a step ahead of another.

- A name is asked about once between two messages, and eight times in all, since a job may look for a file such as `STOP` in every step. After that a miss counts as a need if another rank has made the folder.
- Blocks that all clear one folder in their constructors or `setup` race under MPI, but 0.5.0 allowed it. There a block sees a folder of the same phase only once it has received a message.
  In a constructor, a message that arrives before the job's file is opened is taken for MPI's own. At first any opened name counted as that file.
  But MPI tries `ucx.conf` before its first message, so its messages passed for the job's, and such constructors clashed. Now only Python code counts.

In private mode a lookup of a new missing name takes 176-512 µs with the coordinator on the same host, against 67-115 for one that is not asked about again (nine medians of `python -m tests.directory.call_costs`, on a busy host).
Shared mode asks nothing.
