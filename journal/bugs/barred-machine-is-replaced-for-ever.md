# A replacement for a barred machine was bought and released every minute

Status: fixed

**Found by** an independent tester (a model)

**Cause.** A barred machine's cores do not count, so others are bought for its jobs. But a `fixed` job left only draining machines. And at the
quota no machine was avoided, even if its own replacement had filled the quota.

**Fix.** A slow or barred machine is avoided at the quota too, while a sound one is booting or empty and the jobs fit without it.
A `fixed` job leaves its own barred machine too. Nothing is bought for a job that stays: one that cannot move, or a `fixed` neighbour.

Another independent tester (a model) found that a barred machine which was already empty at the quota was neither used nor replaced, as in 0.4.0.
It is now released at the end of its paid time, if its job lacks cores and the cloud is not refusing machines. That makes room for a new one.

**Tests.** `test_a_job_at_the_quota_regains_its_size_though_one_of_its_machines_is_barred`, and `tests/scheduler/test_bad_machines.py::test_fixed_jobs_on_a_barred_machine_have_no_replacement_bought_that_they_do_not_use`.

**Cost.** It was not measured, beyond any figures above.
