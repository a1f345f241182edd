# A save that was too large for Garage cost another job its work

Status: fixed

**Found by** an independent tester (a model). A result of 300 MiB did not fit in 200. Its writes were taken back and its job was deleted, yet nothing was free.
Another job, with a result of 1 MiB, waited 300 s and was suspended from iteration 129 back to 40.

**Cause.** Garage frees a deleted object only after about 630 s. So undoing a write, which suffices in a folder, returns no room, and a finished job gave up sooner than that.

**Fix.** Before a state, a result or a set of pages of over 32 MiB is written, the store is asked whether it fits. One full node does not count, since the store can do without it.
A job's files, or several workers together, can still fill the store for that long. So a finished job now waits for those 630 s on top of `suspend_s`.

**Cost.** One more request for each such stream, which was not timed. In a Garage that stays full, a finished job holds its machines for 930 s in place of 300.

**Tests.** `tests/store/test_garage_under_load.py::test_a_result_that_cannot_fit_takes_no_room_from_one_that_fits_on_two_nodes`, and
`tests/control/test_save_budget.py::test_a_finished_job_waits_for_the_room_that_the_store_frees_by_itself`.
