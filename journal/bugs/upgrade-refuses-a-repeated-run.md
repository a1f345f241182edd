# After an upgrade from ed243df4, a repeated `run --submission-id` is refused

Status: partly fixed

**Found by** an independent tester (a model). The same command, on the same files, is told that its id "was used for a different job". The message names that job, so `wait` and `result` can still reach it. Python jobs repeat as before.

**Cause.** A program's spec has gained `start`, and its bundle has another layout, so neither compares equal.

**Fix.** When a program is refused as different, the client packs the same files in the older layout, and the controller compares those. With ed243df4's own wheel, small and large directories and standard input then repeated, and changed files were refused.

Inner links are now rewritten as the older packer did, and folders' special bits are dropped. With that wheel, relative, absolute, chained and dangling links and a setgid folder repeated, and a repointed link was refused.
Only a refused submission does this work.

**Left.** The older packer followed outward links, and shipped secrets. A directory with either is still refused, since comparing less would accept changed files as the old job.

**Test.** `tests/upgrade/test_repeated_programs.py`. What is left is in `tests/known_issues/test_clients.py`.
