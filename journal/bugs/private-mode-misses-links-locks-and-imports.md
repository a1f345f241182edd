# Private mode missed a repointed link, a held file or lock, and an import

Status: fixed

**Found by** an independent tester (a model). Ranks read on through a link that another had changed, missed writes to an open file after a restore, won an exclusive lock beside a shared one, and did not find a generated module.

**Cause.** Only a path's last name was noted, and a lock only when it was taken. A restore gave a program's notes a later iteration. An import was judged by its listings, which Python keeps.

**Fix.** Every link on the way is read. A lock is noted in each iteration in which it is held. A program has one iteration. An import says which module it seeks in each folder.

**Cost.** More calls are noted, and those needs now take a job to shared mode, or stop it. No time was measured for this entry.

**Test.** `tests/directory/test_private_mode.py` and `tests/directory/test_ways_to_learn.py`.
