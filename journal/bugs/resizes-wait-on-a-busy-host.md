# A resize can wait for long on an overloaded host

Status: fixed

**Found by** two black-box trials, one run each, with about four runnable processes for each core.

- A job that keeps replacing its files did not get through a shrink in 60 s. The other 63 trials of that kind passed.
- A job did not grow again within 20 s, in a trial of pins at the quota. That trial had passed on 37e5e43c.

**Fix.** Saves that follow each other [no longer starve a shrink](owed-saves-and-handovers-never-come.md).

A capture that took over 20 s was also thrown away, and made again with twice the time: in the simulation, a shrink whose capture took 25 s ended after 46 s.
A refusal does not end a capture, so it now gets 2 minutes once all ranks stand still. A drain still gets 20 s.

**Not proved.** Neither trial has been reproduced, so these may not have been their causes. Nothing shows the growth that did not come.

**Test.** `test_a_shrink_whose_capture_takes_25_s_ends_within_35_s` in `tests/runtime/test_checkpoint_timing.py`.
