# Runs that each begin a missing table keep only the last one's rows

Status: open

**Found by** an independent tester (a model). Two runs were submitted from a folder with no table, and each ran `[ -e table ] || echo head > table; echo row >> table`. The second's version took the name, and the first's row went to `.ebbtide-kept`.
A remark said so, but both exited with 0. Under `mpiexec` the later run finds the table, and both rows stay. 0.6.0 kept both rows, with two headers.

**Cause.** A job does not see what another writes while both run, so each begins the table. The journal records the `>`, and not the test before it. So this looks just like `echo head > log; solver >> log`, where the later run's file must replace the other's.

| Option | |
| --- | --- |
| Join whenever the job has also appended, as 0.6.0 did | It [joined two runs' logs](runs-lose-each-others-rows.md), which is a wrong answer too. |
| Call it a clash | Right runs with one log would end with 74, and Snakemake would delete their results. |
| Record that the job has sought the name in vain before it made it | It would tell the two apart, and is the one to try. The journal hears of no lookup today. |

**Tests.** The expected failure is in `tests/known_issues/test_appends.py`.
