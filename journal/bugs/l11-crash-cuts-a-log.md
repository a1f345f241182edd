# A leader's crash cut a log to 8 KiB

Status: open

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

**Left.** If neither store can take the lines, as when one disk holds both and has under 8 MiB free, a crash loses them, and the gap is marked. They could only take the reserve that lets the operator
delete jobs, or be withheld from `logs` just when somebody needs them.

**Why it was once closed.** It takes a crash, and no room in either store, and [the manual](../../docs/deploying.md) says that a full disk loses log lines. The lines were never confirmed as saved: what ranks print is saved with
the checkpoints, and the controller's copy only shows it sooner. The launchers do no better without any crash. With their output on a full disk, both kept 3,498 of 100,000 lines. MPICH 5.0.2 then exited with 255, and Open MPI 4.1 with 0 and no word.
`test_lines_that_a_crash_of_the_leader_loses_on_a_full_disk_are_marked_as_missing` in `tests/control/test_logs.py` shows that the gap is marked.

**Open again.** An independent tester (a model) noted that the lines are still lost, and we reproduced it. No fix was tried. The expected failure is in `tests/known_issues/test_lost_work.py`.

**A second opinion** kept it open. The manual promises to outlast a leader's crash and a full store, and does not say that they must come one at a time. No fix was tried.
