# A file that the constructor maps for writing makes a resize start the job again

**Open, with no test yet.** Found by an independent tester (a model) at 4574233. It is a regression: 0.4.0 gets it right.

## What was seen, and the likely cause

data.md hints at it; the README does not. 0.4.0 goes on with the right answer. workdir.py:182. Also if only block 0 writes (memmap0).

The cause is from reading the source. No fix has been tried.

## How to avoid it

Map one file for each block, in `setup`.
