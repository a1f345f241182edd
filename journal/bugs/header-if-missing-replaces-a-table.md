# Runs that each begin a missing table keep only the last one's rows

Status: open

**Found by** an independent tester (a model). Two runs were submitted from a folder with no table, and each ran `[ -e table ] || echo head > table; echo row >> table`. The second's version took the name, and the first's row went to `.ebbtide-kept`.
A remark said so, but both exited with 0. Under `mpiexec` the later run finds the table, and both rows stay. 0.6.0 kept both rows, with two headers.

**Cause.** A job does not see what another writes while both run, so each begins the table. The journal records the `>`, and not the test before it. So this looks just like `echo head > log; solver >> log`, where the later run's file must replace the other's.

| Option | |
| --- | --- |
| Join whenever the job has also appended, as 0.6.0 did | It [joined two runs' logs](runs-lose-each-others-rows.md), which is a wrong answer too. |
| **Call it a clash** | Chosen for now, since a stop is better than a lost row. |
| Record that the job has sought the name in vain before it made it | It would tell the two apart, and is the one to try. The journal hears of no lookup today. |

**Fixed in part.** A job that began with no such file, or an empty one, and has both made it anew and appended to it with `O_APPEND`, no longer replaces another's version silently. Both are kept and named, with status 74, even if they are equal.
The listing had these facts already, so no format changes, and a sync makes no further call. It was not timed.

**Cost.** Overlapping runs that each do `echo head > log; solver >> log` to one new log end with 74 too, and Snakemake would delete their results. Runs that follow one another do not.

**What remains.**

- The rows are not joined, as they would be under `mpiexec`.
- A run that begins the table and never appends still replaces it with only a remark and status 0. That is so for `open(table, "a" if exists else "w")`, and for a run that writes the header and no row. It looks like any run that writes its output.

**Tests.** `tests/programs/test_appends.py` has the clash. The expected failures are in `tests/known_issues/test_appends.py`.
