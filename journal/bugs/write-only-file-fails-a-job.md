# A file of mode 200 failed an ordinary user's job

Status: partly fixed

**Found by** an independent tester (a model), along with [the unreadable program](unreadable-program-crashes-its-worker.md).

**Cause.** The worker runs as the same user, so it could not read the file to save it.

**Fix.** It reads such a file from a user namespace, in which an owner needs no mode (`base/closed_files.py`). That takes a process for each MiB.

**Cost.** Only such files take those processes, which were not timed.

**Left.** On a host with no user namespaces, or no `unshare` command, the job still fails by name. To lift the mode for a moment would work there.
But the ranks run on during a save, so they could see that mode, another worker could save it, and putting it back could undo their own `chmod`.

**Test.** `tests/directory/test_closed_files.py`. What is left is in `tests/known_issues/test_files.py`.
