# A damaged checkpoint was taken for one that had come back, which cost the intact one before it

Status: fixed

**Found by** an independent tester (a model), who flipped a bit in a chunk and in its parity. The job started again from `setup`.

**Cause.** The error said "missing or damaged", so the controller looked for the checkpoint, and found all its objects at their full lengths.

**Fix.** The error says which it is. A checkpoint counts as back only once all of it has been read and checked.

**Cost.** The controller reads a checkpoint that has come back.

**Test.** The first of `tests/control/test_missing_checkpoint.py`.
