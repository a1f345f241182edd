# EC2's lag can make the reaper end a healthy machine

Status: open

**Found by** reading; the manual admitted it.

**Cause.** The reaper knows a booted machine only by a tag, and EC2's listing may show that late.

**Why it stays.** A late tag looks like a failed boot, and a failed boot must end within two minutes. The brief's bound wins: the
cost of the error is a rollback, and never an answer.

**Test.** `tests/known_issues/test_machines.py`.
