# A resumed job lists the copies that its own stop has left

Status: partly fixed

**Found by** an independent tester (a model), once, in a load with faults. A job's host was cut off, and its next attempt stopped by name over an outside file.
A plain `resume` then undid the files rightly. The job hashed its folder's listing, and completed with other output than a plain run.

**Cause.** The stop put the old versions beside the files, as `NAME.JOB`, and nothing removes those once a later attempt has undone the files itself.
The stop was probably [that of a paused writer](paused-writer-fails-its-job.md), which was not proved.

The same happened if the user copied the old version back, or if the job wrote the file anew and so never stopped.

**Fix.** A copy goes once the job is past it: when an attempt begins and finds the file as the job expects it, and when the job writes the file anew, which would have destroyed the old version anyway.
It is removed only if it has the offered size, time and bytes. Those are compared with the file itself in the first case, and with the journal in the second. A copy that somebody has edited stays.
So does a second version of a removed file, which somebody else has made and the job has removed too, since nothing else holds it.

That first fix removed a user's own backup which had that name and those bytes, as an independent tester (a model) showed. So the store now has a note of each copy that a worker makes, by its inode and `ctime`, and no other file is removed.

**Left.** A copy with no note stays, and the job may list it: one that 637d5ffb made, one whose note the store did not take or cannot be asked for, and one that has got another mode or link since. Nothing tells those from a user's own.

**Cost.** One stored object for each copy. Each attempt makes one more `lstat` for each outside file that it knows, and reads a copy before it removes it. That was not measured.
Once a job has written the file anew, a job that starts `--from` its earlier checkpoint no longer finds the old version beside it.

**Test.** `test_no_offered_copy_is_left_once_a_later_attempt_has_undone_the_file` and the next, in `tests/directory/test_others_data.py`. On a cluster, a job that writes a map anew in each step and loses its machine lists the copy under 637d5ffb, and not now. The load that first showed the bug was not run again.
What is left is in `tests/known_issues/test_files.py`.
