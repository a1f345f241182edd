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

**Then.** A log for which the record store has no room now goes to the checkpoint store, as `jobs/<job>/log/` (`control/shell/long_logs.py`). A new leader fills each marked gap from there.
`logs` waits up to 2 s for either step, so what it shows outlasts a crash. This adds no work while the records' disk has room, and otherwise up to two writes of the log a second, for a job whose log is followed.

**Still open.** If neither store can take the lines, as when one disk holds both and has under 8 MiB free, a crash loses them, and the gap is marked. They could only take the reserve that lets the operator
delete jobs, or be withheld from `logs` just when somebody needs them. `tests/known_issues/test_remainders.py` shows it.
