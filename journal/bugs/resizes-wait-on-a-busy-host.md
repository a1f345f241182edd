# A resize can wait for long on an overloaded host

Status: partly fixed

**Found by** two black-box trials, one run each, with about four runnable processes for each core.

- A job that keeps replacing its files did not get through a shrink in 60 s. The other 63 trials of that kind passed.
- A job did not grow again within 20 s, in a trial of pins at the quota. That trial had passed on 37e5e43c.

**Fix.** Saves that follow each other [no longer starve a shrink](owed-saves-and-handovers-never-come.md).

**Still open.** Neither trial has been reproduced, so their causes are not proved. One way to such a wait remains: a capture that takes over 20 s is thrown away, and made again with twice the time.
In the simulation, a shrink whose capture takes 25 s ends after 46 s.

**Test.** `tests/known_issues/test_slow_hosts.py` shows that way. Nothing shows the growth that did not come.
