# Two sound store hosts cannot start without the third

Status: open

**Found by** an independent tester (a model). With one host lost, a reboot of a second stops the cluster until the first is replaced. `services` shows the waiting members as running.
After a stop of all three, `--accept-loss` on two etcd members and one Garage node was not enough, since the other node waited too.

**Cause.** [A returning member needs all three logs](../etcd-returning-member.md) to know that its disk is current, and so does a Garage node. That keeps confirmed writes safe.

**Proposed fix.** Two members that go on without the third note that on both disks, and may later start on each other's word. The test covers etcd's rule only, and will need that note.

**Test.** Expected to fail, in `tests/known_issues/test_bad_links.py`.
