# A Garage node that lost its disk takes minutes to catch up under heavy writes

Status: partly fixed

**Found by** the fault campaign, which allows a store 180 s after each fault.

**Cause.** Half of Garage's time [went on checking the launcher's token](../garage-under-load.md). Besides that, the two other nodes push their tables,
and only then is the rest of the data fetched. All of it competes with the jobs' writes. No data was lost.

**Fix.** The launcher makes far fewer admin calls, the two pushes [run at once](../garage-under-load.md#both-pushes-at-once), and the refill uses twice as many workers.

**Still open.** After the first of those changes, on a host with no idle core, a `--large` campaign wrote about 25 MB a second. One refill of 5 GB took 109 s, and
one of 8 GB took 243 s, of which 116 s were the pushes. That failed the campaign. Pushing at once saves a third of that stage at most.
In a later `--large` campaign on ten cores of its own, the longest catch-up took 96 s.

**Test.** The minutes show only with many gigabytes. `tests/known_issues/test_stores.py` shows the order that adds to them: while one push is under way, the node knows of
an object from the other, and has not begun to fetch at full speed. It does not show the competition with jobs' writes.
