# The upgrade fails a job of 0.5.0 that was started `--from` another

Status: open

**Found by** an independent tester (a model). Saved at iteration 137, it was set back to its origin, and failed: "the saved job has files that cannot be given to processes". `resume` fails again.

**Cause.** A checkpoint of 0.5.0 with files is set aside, and the job falls back on its origin, which has the same format.
Since [every checkpoint of 0.5.0 is set aside](job-of-0-5-0-resumes-with-its-error.md), a job without files fails too, unless it was submitted with `--variables new`. Its origin may hold variables, which nothing reads.

**Fix.** None yet. Laying the origin's files out as shipped ones could give a silent wrong answer: 0.5.0 kept a version for each worker, and merged it with what the new constructor wrote, whereas a constructor now could empty it. Nothing in either checkpoint shows whether the new job's constructor does so.
The origin may also hold variables, which ranks cannot take. No conversion was built.

**The work is kept.** With 0.5.0's own wheel, the failed job's newest states and files could still be fetched. A job that shipped those files, and started `--from` it with `--variables new`, gave the right answer.
The error advised only `--variables new`, which drops the files; it now gives this way.

**Test.** `tests/known_issues/test_older_origin.py`.
