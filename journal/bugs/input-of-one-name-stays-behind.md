# A file that several blocks write under one name stays behind at a move, so a program that reads it fails

**Open, with no test yet.** Found by an independent tester (a model) at 4574233. 0.4.0 gets it wrong too.

## What was seen, and the likely cause

a program does not find an input that every block's `setup` wrote under one name, after a growth (mesh_tool). The cause has not been traced.

The cause is from reading the source. No fix has been tried.

## How to avoid it

Write it in the constructor, or name it by block.
