# A chain handed on stale, removed and `put` files

Status: fixed

**Found by** an independent tester (a model), in three ways. All the jobs completed.

- With `--folders each`, rank 0's untouched copy of an inherited file replaced the one that rank 1 had written. After three jobs that each added 1, the file held 0. The same followed `--from`, `resume --folders each` and `put`.
- A user stopped a solver by putting `writeNow`, and set the file back. The next job, with `--files-from`, read `writeNow` and ended after no step.
- The third job of a chain got back a file that the second had removed, or failed over one that it had changed, once the user had fetched the first job's files.

**Cause.** A listing did not say which entries a tree had been given, so they passed for its own work. And only shipped versions counted as what a job began with.

**Fix.** Each entry [says which versions its tree was given](../what-a-job-hands-on.md). A folder that one rank removes now also stays for a file that another has changed in it.

**Cost.** A chain that relied on an earlier job's `put` must ship that file. Building, saving and fetching three trees that inherit 5,000 small files took 1.7, 2.4 and 2.4 s of CPU time, against 2.1, 1.6 and 2.9 before. The host had a load of 67 on 32 cores.

**Test.** `tests/directory/test_handing_on.py`. A test in `test_folders.py` had expected the stale copy to keep the name, and now expects the changed one alone.
