# Reading one large file destroyed every fast copy

Status: fixed

**Found by** an independent tester (a model). A cluster in a control group of 4 GiB used 1.4. After a `cat` of 6 GiB, `status` still said copied 170. One worker was killed, and the job began from its save of 47.

**Cause.** Keepers marked their pages `MADV_FREE`, and the kernel takes those as it takes old page cache. Nobody told the controller, so saves stayed put off.

**Fix.** Copies lie in ordinary memory. The agent drops them only when little is available, and reports that, and the job then saves at once. [The design](../copies-in-a-shortage.md) has the options and the costs.

**Tests.** `test_a_copy_stays_though_the_kernel_reclaims_what_it_can` and the two after it in `tests/copies/test_keepers.py`,
and `test_a_job_saves_at_once_when_a_shortage_has_taken_its_copy_from_a_holder` in `tests/sim/test_copies.py`.
