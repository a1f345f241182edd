# A crash lost a job's files, and a lost list of files was not named

Status: fixed

**Found by** independent testers (models). After one worker was killed the job completed, without any file of its saved iterations.

**Cause.** Files were stored when a worker ended in good order, under indexes that nothing pointed to.

**Fix.** [The manifest lists them](../files-in-checkpoints.md), in format 4. A restore or a move gives each block its files back. If
both copies of a manifest are lost, `result --files` gives the files of the one before, names the loss and exits with 1.

The same change stores `../a`, which lay outside the folder that was searched. A fetch no longer takes a job's `.a.partial` for a draft,
and a file named like another worker's folder gets another name.

At first a file that compiled code held open was not given back, since that code would have written over its start. Now the positions
of the build's descriptors go with the file. A descriptor that compiled code opens later is only a number to the saved variables, and
after a move the job silently wrote to another file. Such a job now starts again at a fixed size.
[Large old files](listing-large-output-restarts-job.md) come along too.

**Cost.** Each checkpoint searches the working directory and stores what has changed. A move carries all of a block's
files. The audit hook adds a Python call to each audited event, `id()` included. A job with its own compiled code
or child programs makes a system call at each switch between blocks.

**Test.** `tests/data/test_files_in_checkpoints.py`, `tests/runtime/test_files.py`, `tests/data/test_files.py`,
`tests/data/test_travelling_files.py`. On a real cluster,
`test_the_loss_of_both_copies_of_the_list_of_files_is_named` in `tests/faults/test_stored_objects.py`.
