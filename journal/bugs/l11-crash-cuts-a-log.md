# A leader's crash cut a log to 8 KiB

Status: partly fixed

**Found by** an independent tester (a model), who cancelled an archived job and killed the leader. The documents admitted it for running
jobs.

**Cause.** Only an orderly stop recorded a whole log. A request that changed nothing took a job out of the archive, and only the log's end
came along.

**Fix.** The whole log is recorded whenever the recorded end no longer reaches back to it: each minute, at an event, and before `logs`
answers. A request that changes nothing leaves the archive alone, and a job that does leave it brings its log. Whole logs once used up the
reserve of a full disk, so they are skipped while SQLite's disk has under 32 MiB free.

**Cost.** A job that prints over 8 KiB a minute writes up to 256 KiB, compressed, each minute, and for each answer while its log is
followed. `logs` waits for that commit.

**Test.** `tests/control/test_logs.py`.

**Later.** A crash could still lose a minute of lines that nobody had read. [The whole log](../whole-log.md) is now stored. Where a crash on a full
disk loses lines of the controller's own copy, the log marks the gap. The same file tests both.

**Still open.** Those lines are marked, but they are lost. `tests/known_issues/test_remainders.py` shows it. With both stores on one disk, as after a plain `up`, there is no fix:
the lines could only take the reserve, which lets the operator delete jobs. A checkpoint store on another disk could take them. That has not been built.
