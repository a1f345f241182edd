# A job opened any private environment by naming it, and could change a shared one

Status: fixed

**Found by** an independent tester (a model). `cat PRIVATE/miniconda3/bin/README PRIVATE/miniconda3/.condarc` printed a file from another person's home. And `chattr +d` on a file of a shipped environment
changed its `ctime`, so the host fetched the tree anew under another user's running job.

**Cause.** The wall opened the folder two levels above any argument or entry of `PATH`, if that had an environment's mark. We had reasoned that a job cannot make such a mark in a closed place, and overlooked that it need not:
everybody's own conda has one. The shipped environment was mounted writable, and only the tracer guarded it.

**Fix.** A job opens nothing. The wall has Ebbtide's own install, and `isolation.readable`. Opening only the environment that the program really runs from was the other choice,
but the job chooses that too, and can run `bin/cat` from it. The shipped environment is mounted read-only, for operators' jobs as well, since all jobs of a host share it.

**Cost.** An operator must list a private environment that users' jobs run from; the job stops by name until then. The mount takes one more call for each start of a rank.

**Test.** `test_a_job_opens_no_environment_by_naming_it` in `tests/snapshot/test_wall.py`, and `test_the_kernel_refuses_a_change_that_the_tracer_does_not_look_at` in `tests/live/test_environments.py`.
