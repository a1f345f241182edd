# An unsaved file that the job has rewritten with less stops its rollback

Status: open

**Found by** an independent tester (a model). A program kept a status file open in an `--unsaved` folder, and rewrote it in place with fewer bytes. After a worker was killed the job did not go on. Under 0.6.0 it completed.

**Cause.** [A restore accepts](../outside-files-in-images.md) the same file only if it is no shorter, or agrees with the saved bytes. This one is neither, so the host is refused by name.

**Why the rule stays.** The rank would write on at its old position, and leave zeros before it. Filling the gap with saved bytes would splice two versions, and putting all of them back could destroy what another program wrote.

**Test.** That of an unsaved file in `tests/known_issues/test_like_one_host.py`.
