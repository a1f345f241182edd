# With a short `cost_period_s`, a long job outgrew its record

Status: fixed

**Found by** reading, from a lead of an independent tester (a model). It was shown in virtual time, since it takes days.

**How it shows.** With periods of a second, the record of a job of ten days is over the 1 MiB that one write may take. The leader can then
commit nothing more, for any job. With the default of an hour it takes years.

**Cause.** The record had a cost and a baseline for every period in which the job ran, with no bound.

**Fix.** Past 20,000 periods, all but the newest 10,000 are joined into at most 5,000 spans of one length. Totals do not change.

**Rejected.** Refusing short periods would stop clusters whose jobs are short. Dropping old periods would make a job's total, and so
`--max-cost`, wrong.

**Cost.** A report shows the whole cost of such a span in its first period, and takes it off that period's spare.

**Test.** `tests/control/test_long_jobs.py`.
