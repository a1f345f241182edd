# A signal lost the return, left the job running, or cancelled another

Status: fixed

**Found by** an independent tester (a model). A closed terminal left the job running. One Ctrl-C during the return of `mv out
out.old` left neither folder. An interrupted `run` cancelled another job that had its submission id.

**Cause.** Every signal raised an exception, and a hang-up sends two. The return removed first. The job to cancel was found by its
key alone.

**Fix.** `cli/stop_signals.py` only notes a first signal once the job has stopped, and takes neither a SIGHUP nor an echo for a
second. The return removes last. A job that was there before the submission is left alone.

**Cost.** Its effect on speed was not measured.

**Test.** `tests/programs/test_streams.py`.
