# Small false reports of the client and the commands

Status: fixed

**Found by** independent testers (models).

**Causes and fixes.** `Client.metrics` took a standby's answer; it now finds the leader first. `wait` exited with 1 for a
completed job if its result could not be fetched, or was an integer too long for Python to print. Ctrl-C exited with 1, not 130. A
misspelt array was saved as `{}`, and a result of arrays as `null`. A range of iterations counted from the end selected the wrong
ones, and is now refused. `-p tag=3#b` was read as 3 and a comment. EC2's `frozen` now reads each status itself. Repeated lines of
a followed log are in the entry on cut logs.

**Test.** `tests/cli/test_true_reports.py`.
