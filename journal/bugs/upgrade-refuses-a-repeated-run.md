# After an upgrade from ed243df4, a repeated `run --submission-id` is refused

Status: open

**Found by** an independent tester (a model). The same command, on the same files, is told that its id "was used for a different job". The message names that job, so `wait` and `result` can still reach it. Python jobs repeat as before.

**Cause.** A program's spec has gained `start`, and its bundle has another layout, so neither compares equal.

**No fix was built.** The client would have to keep the older packer, only to compute its checksum. Moving today's files to the older places is not enough: that packer followed outward links, rewrote inner ones, dropped folders' special bits and shipped secrets.
Comparing less would accept changed files as the old job.

**Test.** `tests/known_issues/test_clients.py`.
