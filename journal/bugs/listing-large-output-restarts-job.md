# After a move or resume, listing a folder that holds over 16 MiB of a block's output starts the job again

**Open, with no test yet.** Found by an independent tester (a model) at 4574233. It is a regression: 0.4.0 gets it right.

## What was seen, and the likely cause

It asks for none of them; file_users.py:234 raises on any listing. Keeping the last three 8 MB snapshots by glob does so too (drive.py big_prune --acts=4,1).

The cause is from reading the source. No fix has been tried.

## How to avoid it

Write snapshots in a subfolder that is never listed.
