# The audit left out floating ranks

Status: fixed

**Found by** a review (by a model) of the tests that had been eased. On shared cores all real computing floats, and `cores-fit` looked only at cores that were held.

**Fix.** Where a history is kept, a worker notes its floating ranks' processor clocks at each look. In any 5 s, those of one machine may use no more than its cores.
On a real machine of one core, four ranks that we had unpinned were caught at 3.9 cores, and the same run without that passed. The check held through a campaign of 601 faults.

**Rejected, by reasoning.** Judging each worker's use against its claim. A job may rightly borrow idle cores, and one worker may use more than its part of the claim, so raw readings give no sound bound.
`tests/cores` measures claims against greedy neighbours directly.

**Test.** `tests/audit/test_cores.py::test_floating_ranks_use_no_more_than_their_machines_cores`.
