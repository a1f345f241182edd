# A file that had come back showed through, once the resumed job had removed its own

Status: fixed

**Found by** an independent tester (a model). Ctrl-C brought a program's files back, and `resume` continued it. It removed one of its files, and a link or an absolute path to that name then reached the user's copy. Later writes went there too.

**Cause.** A name that was neither shipped nor in the job's copy was taken for one that had been left out.

**Fix.** When a rank removes or renames a name of the job's own that the machine has too, a note in the job's tree keeps that name, and all below it, the job's. The note is saved and rolled back with the tree.

**Cost.** Its effect on speed was not measured.

**Test.** `tests/programs/test_run.py`.
