# EC2's lag can make the reaper end a healthy machine

Status: partly fixed

**Found by** reading; the manual admitted it.

**Cause.** The reaper knows a booted machine only by a tag, and EC2's listing may show that late.

**Fix.** The leader's `/health` names the new machines that it has heard, and the reaper takes that for the tag. It remembers this when the
leader is gone. A machine that comes up with no leader gets no work, so ending it costs nothing. A first fix waited 60 s for every tag while
a leader ran, and [billed failed boots for too long](failed-boot-billed-a-third-minute.md).

**Still open.** The reaper may not have heard it: if the leader died within 3 s of the boot, if the reaper has been restarted since, or if it
cannot reach the controllers. A late tag then looks like a failed boot, which must end within two minutes. That promise wins: the cost of
the error is a rollback, and never an answer.

**Tests.** `tests/cloud/test_reaper.py`, and for the open part `tests/known_issues/test_machines.py`.

**Also tried.** A wait of 45 s for the mark spared the healthy machine, but one that never came up was then ended only after 135 to 137 s.
