# A block that moves cannot read back what it wrote to a file that other blocks hold open too

**Open, with no test yet.** Found by an independent tester (a model) at 4574233. 0.4.0 gets it wrong too.

## What was seen, and the likely cause

The file stays (`kept` in workdir._take), the new build makes another, and only maps and torn databases are vital.

The cause is from reading the source. No fix has been tried.

## How to avoid it

Keep such data in `state`, or use a file for each block.
