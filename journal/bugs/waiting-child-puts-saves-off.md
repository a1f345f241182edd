# A child that waits for an input puts its block's saves and moves off

Status: fixed

**Found by** the project's own tests: `tests/rank/test_inputs_in_children.py` took 150 s or more in CI.

**Cause.** There were two. The test's job made 1,200 reads through a child, and more after each rollback. Each took about 50 ms when its core had two busy neighbours.
And a child whose rank rests at a boundary tried to connect every 2 ms. It holds a socket during a try, so saves and moves were refused, and `check` went on disturbing the job.

**Fix.** The pause between tries doubles, up to 0.1 s. A save can still meet a try, and is then repeated.
The test's child now reads every 50 ms until the next step tells it to stop. So it spans every boundary, which 20 reads did only on a slow host.

**Cost.** After a long boundary, a child's read can begin up to 0.1 s late.

**Test.** `tests/rank/test_inputs_in_children.py`.
