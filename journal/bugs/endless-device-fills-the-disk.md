# `run < /dev/zero` copies until the disk is full

Status: fixed

**Found by** an independent tester (a model), as a lead. Under a limit on file size, the copy ended only at that limit.

**Cause.** Standard input that is no pipe or socket was copied to its end, and a device may have none.

**Fix.** A device that gives over 1 GiB is refused by name, before any job is made. Files are not limited, and nor is a pipe to `--parsable` or `check`, which say that they wait for its end.

**Cost.** None on any timed path.

**Test.** `tests/cli/test_odd_streams.py`.
