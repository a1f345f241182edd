# A block's children can read inputs only at times

Status: fixed

**Found by** an independent tester (a model). A pool that read an input ahead of the next step failed the job, with a false cause. So did a child that made the job's first `Input`.

**Cause.** A rank listened for its children only during hooks, and only once it had opened an input itself. A child gave up at the first refusal.

**Fix.** A rank listens throughout its construction. A child whose rank rests at a boundary waits, and holds no socket [between its tries](waiting-child-puts-saves-off.md), so it can be saved. The rank finishes its replies before it rests.

**Test.** `tests/rank/test_inputs_in_children.py`.
