# A correct job failed at a move or a save

Status: fixed

What was still open below ended when each block became a process. Its jobs are in [the corpus](../corpus.md).

**Found by** independent testers (models), and admitted in the manual: a variable that cannot be saved, a changed Numba global, 500 linked objects,
a function from `lambdify`, a pint quantity.

**Cause.** A loss failed the job, though Ebbtide had chosen the move. Pickle recurses. Functions from `exec` were refused.

**Fix.** A loss [starts the job again at one size](../replays.md), even if the job's code catches the error, and so does a save or a restore that
fails for any cause but the disk or memory. Long chains are saved link by link. Functions from `exec` travel. An object of a class that the build
made is saved by its attributes. What `vectorize` and `jitclass` froze is checked too, and so is a memo that is computed again.

**Cost.** The job's time so far, and its elasticity.

**Test.** `tests/control/test_replays.py`, `tests/faults/test_lost_variables.py`, `tests/ranks/test_generated.py`, and `test_what_cannot_travel_starts_the_job_again_at_one_size_with_its_name_and_the_fix`
in `tests/ranks/test_like_a_rank.py`.

**Left.** An independent tester (a model) found sound jobs that start again and keep one size, over a profiler, a triangulation, or a pointer that each step sets.
0.4.0 moved the first two. No fix of what is left was tried. `tests/known_issues/test_restarts.py` shows it.
