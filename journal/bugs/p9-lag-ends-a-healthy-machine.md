# EC2's lag can make the reaper end a healthy machine

Status: partly fixed

**Found by** reading; the manual admitted it.

**Cause.** The reaper knows a booted machine only by a tag, and EC2's listing may show that late.

**Fix.** A steady leader that reaches the cloud ends failed boots itself, and knows which machines have come up. While `/health` shows
one, the reaper allows 60 s for the tag, and is only a backstop.

**Still open.** With no such leader, a late tag looks like a failed boot, and a failed boot must end within two minutes. The brief's bound wins: the
cost of the error is a rollback, and never an answer.

**Tests.** `tests/cloud/test_reaper.py`, and for the open part `tests/known_issues/test_machines.py`.
