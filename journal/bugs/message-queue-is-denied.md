# A rank could not open a POSIX message queue to write, and nothing said why

Status: fixed

**Found by** an independent tester (a model). `mq_open` gave EACCES, and a program that did not check completed with an empty value. It had worked before ranks were fenced with Landlock.

**Cause.** A queue is a file on the `mqueue` file system of the rank's IPC namespace, which lies beneath none of the fence's rules.

**Fix.** With namespaces, the fence mounts that file system nowhere, with `fsmount`, and gives it a rule. Without them the queue would be the host's, so the job stops by name. A rank that has used a queue runs on unsaved, as before.

**Cost.** Three more calls at each start or restore of a rank.

**Test.** `test_a_message_queue_works_within_a_rank_or_stops_it_by_name` in `tests/snapshot/test_fence.py`.
