# A block reads its own old version of a common name through a descriptor

Status: fixed

**Found by** its author (a model), from an independent tester's (a model's) case for programs. In one step, block 0 wrote a file anew and opened it to read. After a reduction block 1 wrote that name anew, and after another block 0 read its descriptor.
It got its own bytes, and the job completed, even with a shared folder. 637d5ffb does the same.

**Cause.** To open a file that the rank has just written anew is no need. Reads are not traced, and a file that stays open counts as read only from the next iteration on.

**No fix was tried,** for lack of time. A Python job's `close` is not traced, so the worker cannot tell this from a scratch file that was closed before the message. To hear each `close` would show that, and would slow every job that uses files.

**Rule.** [A job changes only what it owns](../a-job-changes-only-what-it-owns.md): nothing infers whether ranks share a file any longer. They have one directory, as under `mpiexec`, unless the job says `--folders each`. The code that this bug was in is gone.

**Cost.** A job that writes needs a shared folder, or that option.

**Test.** `tests/directory/test_folders.py` and `tests/directory/test_on_a_cluster.py`.
