# After an upgrade from 0.3.0, a resumed job's variables went back to their first values

Status: fixed

Nothing is rebuilt or merged any more: see [starting from a state](../starting-from-a-state.md).

**Found by** an independent tester (a model). A job with a clock on `self` completed with 23712.5 for 40100.0.

**Cause.** Checkpoints of 0.3.0 hold no variables, and a block without them was taken to have those of its build.

**Fix.** A job that 0.3.0 failed for hidden state is resumed from `setup`. For any other such checkpoint, `job/ranks/older_releases.py` looks for
assignments to variables in the source that the hooks lead to, and every later save looks for a variable that has changed. Either counts as
a [lost variable](../replays.md). Memos and the cache are exempt, as 0.3.0 allowed them. A job that keeps all in its state resumes as before.

That missed a variable which had changed before the checkpoint inside a function that it was passed to. `job/ranks/passed_variables.py` now follows the
build's own objects through the hooks' source and into the functions that they call. It knows which of NumPy's, SciPy's and Python's calls write to an
argument, and takes the job's compiled code to change all that it is given.

An independent tester (a model) found two faults with checkpoints of 0.4.0. A generator forgot how many it had spawned, since the new build's seed
sequence was put over the saved one. The changed globals of a module loaded by path, which 0.4.0 never saved, now count as lost.

At first every job that reused a work array or seeded a global generator started again too. `job/ranks/work_space.py` now exempts an attribute or a generator
that every function sets before it reads it. Filling such arrays with NaN for one step was rejected: a comparison swallows NaN, and one step says nothing of the next.

That exemption caused a wrong answer, which an independent tester (a model) found: a generator that `setup` seeds, and that steps draw from through SciPy
or under another name, began anew. It is now exempt only if `step` seeds it first, and is checked after `result` too. An iterator or a file in the cache
that the steps read on in is a loss as well.

**Cost.** A job that sets a work array in pieces or in another function, or passes a table on `self` to C, still starts again. It resumed under 0.4.0.
`tests/known_issues/test_upgrade.py` shows it.

**Test.** `test_a_checkpoint_without_variables_is_a_loss_only_for_a_job_that_changes_some` in `tests/ranks/test_inheriting.py`, and the last test of
`tests/control/test_replays.py`. The later tests of the first file cover calls and work space, and `tests/upgrade/test_stored_variables.py` covers 0.4.0.

**Left.** The checkpoint has no trace of its variables, so this rests on reading the source. A library's function that writes to an argument under
an unusual name is taken to read it. Only starting every old job again would need no such judgement.
