# A file that several blocks hold open with "w" gains NUL bytes or loses lines at a move

**Open, with no test yet.** Found by an independent tester (a model) at 4574233. 0.4.0 gets it wrong too.

## What was seen, and the likely cause

resources.set_position seeks the shared stream to the arriving block's old position. A plain `open(..., "w")` in the constructor gets NULs too (csv_ctor; 0.4.0 too).

The cause is from reading the source. No fix has been tried.

## How to avoid it

Open it with "a".
