# A fixed name in `TMPDIR` or `/dev/shm` means another file in each rank

Status: open

**Found by** a model that compared programs with `mpiexec`. Three ranks appended to one name in `/dev/shm`, and rank 0 read back only its own part.

**Cause.** Each rank is a node of its own. A program that relies on all ranks being on one host differs as it would on a cluster.

**Fix.** A rank that depends on a name which another has made [stops the job](../node-local-names.md).

The rest is [a rule of the manual](../../docs/files.md#where-a-job-may-write), with no change of behaviour: each rank is a node. A name that a rank has itself made anew is its own, so it is no lock or mailbox,
as it would be on one host. Those are the calls of a program that keeps a scratch file or a cache on each node, which must work.
A Python block's `TMPDIR` has been its own since 0.5.0, and jobs append to one name there, so it is not watched. In shared mode a Python job's lookups and opens to read
do not stop at the tracer, since that would take `stat` from 2 to about 50 µs. So it finds another's name in `/dev/shm` missing, as on separate nodes.

**Cost.** The worker hears of a rank's uses of such names, and a job that depends on another rank's now stops. No time was measured for this entry.

**Left.** Untraced ranks share the host's `/dev/shm`. So such a job gives one host's answer under `ebbtide.run`, and that of separate nodes on a cluster. Mounts of their own would need
namespaces, and would hide the shared memory that the caller has made for them.
That was tried with shell commands, with the caller's segment bound into a private `/dev/shm`. The caller saw writes to it, but not a segment that was made inside, and removing the bound one failed with `EBUSY`.
Both work under `ebbtide.run` today.

There are two more differences. The blocks of `ebbtide.run` share the caller's folder, as under `mpiexec`, so they race for a scratch file of one name, which private mode allows.
And they find what the caller's own call of the constructor did to files and the environment. Four of the 708 jobs of `python -m tests.corpus --site run` have such constructors: two fail aloud, and two give other answers.

**Test.** `tests/directory/test_node_names.py`. It also compares a lock, a mailbox and a missed name in `TMPDIR` with `mpiexec`, whose ranks get mounts of their own, through moves and rollbacks.

**Why the rest was once closed.** `mpiexec` differs from itself in the same way. Two ranks wrote their numbers to one name in `/dev/shm`, one after the other, and rank 0 read it back.
MPICH 5.0.2 gave 1 on one host, and 0 on two, for which a mock `ssh` mounted a `/dev/shm` each. `ebbtide.run` gives the first answer, and a cluster always the second, whatever its moves.
A cluster's ranks now have one folder, as those of `ebbtide.run` do, unless the job asks for `--folders each`. A constructor that `ebbtide.run` calls in the user's folder leaves its effects there, as any call would.
`tests/launcher/test_shared_memory_names.py` pins both answers, and the [limits](../../docs/limits.md#as-under-mpiexec) state the rule.

**Why it is open again.** `ebbtide.run` is for trying a job before a cluster runs it, and nothing says when the two will differ. No new fix was tried.
The expected failure is in `tests/known_issues/test_like_one_host.py`. It shows the name in `/dev/shm`, and a constructor that makes a file. The scratch file is a race, and has no test.
