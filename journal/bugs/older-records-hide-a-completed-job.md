# Older records ran a completed job again, or hid its result

Status: fixed

**Found by** an independent tester (a model), who restored only the records. A job that had not yet saved at the backup, and had completed since, ran again at `resume --all` and doubled its outside file.
After `--accept-loss` it came back suspended, and one with `--after` waited for ever for a job that had completed.

**Cause.** Older records only kept jobs from giving up checkpoints, and this job had none to give up. Of a job's stored documents, the rebuild and the sweep took the highest attempt for the newest.
And nothing told a job that came back how those that it awaited had ended.

**Fix.** A leader that finds its records to be older starts no job. We first held only jobs that the store showed as completed, but the tester then lost a suspended job's later checkpoints to a new attempt.
A completion counts for more than any attempt.
The rebuild looks up the awaited jobs in the catalogue.

**Also.** The tester then restored a snapshot of a running cluster's records, with no change of leader since. They passed for current, since only leaders were counted in both stores.
The count now also rises within 5 s of any new job, save or end. A snapshot that lacks only a stopped cluster's last 5 s still passes for current.

**Cost.** With older records no job starts, not even a new one, until both stores are restored or the loss is accepted. While jobs make progress, the count takes one commit and three small calls on the checkpoint store every 5 s. That was not timed.

**Tests.** `test_records_from_earlier_in_the_same_leader_term_are_warned_of`, `test_no_job_starts_under_them`, `test_a_completed_job_comes_back_whatever_older_records_have_done_with_it` and
`test_a_job_that_comes_back_learns_how_the_one_that_it_awaited_has_ended`, in `tests/control`.
