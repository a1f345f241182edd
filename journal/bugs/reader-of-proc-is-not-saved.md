# A script that runs `ps` without a pause is hardly ever saved

Status: open

**Found by** an independent tester (a model), from what [the design](../plain-mode.md) admits. It has been reproduced.

**How it shows.** Of 50 saves, plain mode refused all, and namespaces 17 (one run each). `status` names the cause.

**Cause.** A rank cannot be saved while it lists `/proc`, or has a file open there. Plain mode makes `ps` so slow that this is nearly always so.

**No fix was tried.** The kernel does not show the text that it holds for a half-read file, and a position in `/proc` is the host's process id. The rank could be run on to its next `close` instead.

**Test.** `tests/known_issues/test_ranks.py`.
