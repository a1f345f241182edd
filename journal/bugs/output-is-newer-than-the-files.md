# `run > out` can end with lines that are newer than the files that come back

Status: partly fixed

**Found by** an independent tester (a model). A machine died just before Ctrl-C. The output had 129 lines, the file that came back had 87 rows, and nothing was said.

**Cause.** When a job ends, a reader of saved output also gets what was not saved.

**Fix.** It is now told so. The lines still come: they may be all that explains a failure, so holding them back would lose output that `mpiexec` gives.
A job that cannot be saved now [stores its files with its last lines](unsavable-job-loses-its-work.md). That does not help where the files are gone with a machine, as in the case that was found.
Nor is it done yet for a Python job that raises, or for a cancellation that meets a long step or a slow store.

**Test.** `tests/cli/test_splicer.py`. What is left is in `tests/known_issues/test_clients.py`.
