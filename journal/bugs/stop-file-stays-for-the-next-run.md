# A stop file that was put stayed in the user's directory

Status: fixed

**Found by** an independent tester (a model). Quantum ESPRESSO and CP2K stop when they find a certain file, and remove it. After `touch EXIT; ebbtide put JOB EXIT`, the user's own `EXIT` stayed. The restart
shipped it, stopped at its first check, and exited with 0.

**Cause.** A checkpoint lists the removals only of shipped names.

**Fix.** A name that was put, and that the job no longer has, counts as removed too. The user's file is kept, like any other that a sync removes.

**Test.** `tests/live/test_put.py`.
