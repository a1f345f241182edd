# `--from` cannot join what a new build and the old steps wrote in one file

Status: fixed

**Found by** an independent tester (a model), who extended jobs by more steps. The database turned up while we mended those.

**How it showed.** The job stops and asks for `--variables` if a new parameter goes into an HDF5 or JSON file that the steps also write, or into a file
that `constant` writes. 0.4.0 completed the first two. A SQLite database of that kind is silently replaced, so the job reads the old setting.
So is a log whose heading holds the parameter.

**Cause.** A checkpoint has the file as the steps left it. It records neither what the build had put there, nor that `constant` alone wrote it.

Another independent tester (a model) found that the job asked even if both builds wrote the same, once the steps had overwritten that, as in a
status file. While fixing it we found that edited code, with the same parameters, always lost to the saved file.

**Fix.** `runtime/worker/built_files.py` records what each build has left: a checksum of the file or of each block's appended piece, and a tree of
hashes for SQLite, HDF5, JSON and short text. The record travels with the file. `rebuilt_files.py` then makes a three-way merge. Readings of the clock are
left out of the hashes. A file that the steps only ever replaced, and never read, is taken as it is.

**What the fix broke.** An independent tester (a model) found these within half an hour. A reader kept its offset behind a longer heading. Rows were renumbered,
and a row with a UUID for its key was replaced under its children. A replaced HDF5 dataset lost its hard links and its order. An edit to `step` stopped over a
time in a pickle. Rows are now changed in place, such a dataset is not replaced, and the record has a hash of the build's code and of the files that it read.
Records that are known only by their places got the values of others when the build made more of them; that is now a conflict.
The same tester showed that open gzip and zip files, and a value that is now zero, still lost to the saved file.
Another found that a job which took no step passed on the files of the job before it as its own. Each record now names its job.

**What was rejected.** Stopping whenever the saved database lacks a row of the new build's: steps update such rows. A second build with the old
parameters: it does not show old code. Flushing a heading to record it: the next block's build may empty the file, so `job/ranks/unflushed.py` reads the buffer.

**Cost.** Each build reads the files that it has written. Under new code or parameters, a saved file that the build writes too is copied on the worker's disk.
Edited code can now be asked to choose.

**Later.** An open compressed file that is not text was taken whole, since a stop had refused every `.tar.gz`. It now stops unless only times differ (`headings.py`).
A database stops the job if it lacks a key that the new build has drawn and left for the hooks. Giving the rows the new key would cut off a copy of the old one in the state.
A zip file drops the members that lie within the old build's piece. Equal code and parameters are merged too if they have built another file, unless the job draws
random numbers. A heading that ends in numbers is replaced if no later line is like that, and otherwise stops the job. A size that is only printed or compared
with zero no longer stops it.

**Left.** A tester showed that a process id, a UUID or a folder in a compressed heading stopped sound jobs, so such a heading is taken whole again.
A job that draws keeps a setting that its build read from outside.
A pickle that both jobs change stops the job. So does a larger HDF5 dataset in a file with references, and a heading of another length
if the job may have kept a position. 0.4.0 kept the old heading, which suits a job that never reads it, but that cannot be known. A heading in the buffer of C or Fortran is in no record, and is replaced only if
it differs in nothing but numbers. A large file that many builds change in place has no record, and is compared as before.

**Test.** `tests/data/test_extended_files.py`, and `tests/known_issues/test_files_from_another_job.py`.

**Since 0.5.0** `--from` merges nothing: new processes find the other job's files, as the manual says. The test is `tests/data/test_files_from_another_job.py`.
