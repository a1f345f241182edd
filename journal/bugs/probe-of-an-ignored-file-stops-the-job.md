# GROMACS could not be run again in a folder whose trajectories were ignored

Status: fixed

**Found by** an independent tester (a model). With `*.xtc` in `.ebbtideignore`, a second `mdrun` stopped for want of `md.xtc`, which it would only have renamed to `#md.xtc.1#`.

**Cause.** GROMACS tests whether a file exists by opening and closing it, and any open of a placeholder to read stopped the job.

**Fix.** Such an open succeeds, and the thread's very next system call must close it. Any other stops the job as before. To stop at the first read instead, the tracer would have to see every read of every rank.
The descriptor cannot be read, so another thread that tries between the two calls gets an error and no false contents. The rank is not saved between them.

**Test.** `tests/programs/test_placeholders.py`.
