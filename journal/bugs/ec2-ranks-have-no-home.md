# On EC2, ranks had no `HOME`

Status: fixed

**Found by** an independent tester (a model), by reading. Ranks get `HOME` from their machine, and had none if its agent had none.

**Cause.** The agent's unit named no user. `systemd.exec(5)` sets `HOME` and `SHELL` only for a unit that does.

**Fix.** The unit names root, as which it already ran. This was not tried under systemd itself.

**Test.** `tests/cloud/test_ec2.py` runs the boot script, and checks what it passes to `systemd-run`.

**Cost.** It was not measured, beyond any figures above.
