# A takeover during `down` left `run` without its files

Status: fixed

**Found by** an independent tester (a model), who paused the leader 0.1 s into `down`. That succeeded through a standby, but `run` fetched nothing, and waited for a cluster that had gone.

**Cause.** A leader knows only the followers that have asked it. `down` reached the new leader before `run` did, and heard of none.

**Fix.** Each answer to a teardown has the leader's number. When that changes, `down` waits until each follower that it last heard of has come to the new leader and left again.

**Cost.** If a follower ends just at the takeover, `down` waits out its minute.

**Test.** `tests/cluster/test_followers.py`.
