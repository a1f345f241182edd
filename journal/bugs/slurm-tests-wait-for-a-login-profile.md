# Two tests of the reaper on Slurm timed out

Status: fixed

**Found by** a run of the whole suite under Debian's Python. The load of the host was blamed at first.

**Cause.** It was in the tests. A machine's batch script is a login shell, and so read root's own profile, which ran `pyenv rehash`. That waits 60 s for a lock, which was stale; its time suggests that the cancelled machine of an earlier test had left it.
With a Python under `/root`, the test's mounts happen to hide that profile.

**Fix.** Machines of the local Slurm get its empty home folder.

**Test.** The first of the two, in `tests/cloud/test_contract.py`, failed under Debian's Python while the lock was stale. Both now pass there.

**Cost.** It was not measured, beyond any figures above.
