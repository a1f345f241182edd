# An array's jobs got the input of its first

Status: fixed

**Found by** a review of the work on sweeps. A constructor wrote an input from its parameter, to one path in an `--unsaved` folder. The jobs for 3 and 5 both answered 3. It was never released.

**Cause.** An array uploads its large files once, and knew its inputs only by their names. The check that an input is unchanged was a part of the upload, and so was skipped too.

**Fix.** An upload serves a further job only if each input has the same inode, size, `mtime` and `ctime`. Otherwise it is made again, and its check stops the array, as the manual says.

**Cost.** Two calls of `stat` for each input of each job.

**Test.** `tests/live/test_sweeps_and_chains.py::test_no_job_of_an_array_gets_the_input_that_another_has_made_under_the_same_name`.
