# A Python job that went back can end before the iteration of its edit

Status: open

**Found by** an independent tester (a model). `put --wait` said that an edit was taken after 66 iterations, and a worker was killed. The job, which ends when a file appears outside it, went back to its setup and completed after one iteration, with its old input. `status` still said that the edit was taken. So it does in 0.6.0.

**Cause.** A Python job [takes an edit again at the same iteration](../steering-by-edits.md), and never before the one at which it was put. A job that ends by the clock, or by something outside it, need not get that far again. `status` believed the earlier attempt.

**Fixed.** Such an edit is shown as `missed`, and the log says that the job has ended before it. That costs nothing.

**What remains.** The job completes without the edit. A deterministic job is not affected. Giving the edit sooner would let a crash change such a job's answer. Saving at each edit, as programs do, was not tried. It would cost a checkpoint for each, and leave [a crash before that save](rollback-loses-a-taken-edit.md).

**Tests.** `test_an_edit_is_missed_if_a_python_job_has_gone_back_and_ended_before_it` in `tests/control/test_edits.py`. The remainder is in `tests/known_issues/test_early_edit.py`.
