# A constructor that clears the output folder clears it again when a block arrives

**Open, with no test yet.** Found by an independent tester (a model) at 4574233. 0.4.0 gets it wrong too.

## What was seen, and the likely cause

74 of 80 files. rewriting.py guards emptying, not removal.

The cause is from reading the source. No fix has been tried.

## How to avoid it

Do not clear it, since each job starts in a fresh folder.
