# A replacement for a barred machine was bought and released every minute

Status: partly fixed

**Found by** an independent tester (a model)

**Cause.** A barred machine's cores do not count, so others are bought for its jobs. But a `fixed` job left only draining machines. And at the
quota no machine was avoided, even if its own replacement had filled the quota.

**Fix.** A slow or barred machine is avoided at the quota too, while a sound one is booting or empty and the jobs fit without it.
A `fixed` job leaves its own barred machine too. Nothing is bought for a job that stays: one that cannot move, or a `fixed` neighbour.

**Still open.** Another independent tester (a model) found that a barred machine which is already empty at the quota is neither used nor replaced,
as in 0.4.0. No fix was tried. `tests/known_issues/test_pool.py` shows it.

**Test.** `tests/scheduler/test_bad_machines.py::test_fixed_jobs_on_a_barred_machine_have_no_replacement_bought_that_they_do_not_use`.
