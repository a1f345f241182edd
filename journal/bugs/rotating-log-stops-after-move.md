# A rotating log handler that `setup` adds writes nothing after a move or resume

**Open, with no test yet.** Found by an independent tester (a model) at 4574233. 0.4.0 gets it wrong too.

## What was seen, and the likely cause

56 of 400 lines; the job's log warns once. settings.py:90.

The cause is from reading the source. No fix has been tried.

## How to avoid it

Add it at import.
