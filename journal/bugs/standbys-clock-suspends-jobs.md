# On own hosts, a standby whose clock is ahead suspends jobs, and bills the difference

Status: open

**Found by** an independent tester (a model). After a takeover by a standby that was an hour ahead, jobs of four minutes reached a limit of 30, and the bill rose from 94 to 339 machine-minutes.

**Cause.** `ClusterClock` measures the gap between leaders on the cloud's clock, but `HostsProvider.now` gives the caller's own. By reading, so does Slurm's provider.

**Proposed fix.** Measure it by the ages of the hosts' machines, or bound it by the silence that the standby has seen.

**Test.** Expected to fail, in `tests/known_issues/test_bad_links.py`.
