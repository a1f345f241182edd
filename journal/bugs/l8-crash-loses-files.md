# A crash lost a job's files, and a lost list of files was not named

Status: partly fixed

**Found by** independent testers (models). After one worker was killed the job completed, without any file of its saved iterations.

**Cause.** Files were stored when a worker ended in good order, under indexes that nothing pointed to.

**Fix.** [The manifest lists them](../files-in-checkpoints.md), in format 4. A restore or a move gives each block its files back. If
both copies of a manifest are lost, `result --files` gives the files of the one before, names the loss and exits with 1.

The same change stores `../a`, which lay outside the folder that was searched. A fetch no longer takes a job's `.a.partial` for a draft,
and a file named like another worker's folder gets another name.

**Still open.** A file that compiled code holds open is stored whole up to the saved iteration, but is not given back: that code would write
over its start. The job goes on in a second file of that name, and both are fetched. Nor do compiled code and child programs
find an old file that was too large to come along (`tests/known_issues/test_runtime.py`).

**Cost.** Each checkpoint searches the working directory and stores what has changed. A move carries up to 16 MiB of a block's old
files, and those that it is using. The audit hook adds a Python call to each audited event, `id()` included. A job with its own compiled code
or child programs makes a system call at each switch between blocks.

**Test.** `tests/data/test_files_in_checkpoints.py`, `tests/runtime/test_files.py`, `tests/data/test_files.py`.
