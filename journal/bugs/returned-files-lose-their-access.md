# A returned file lost its owner, group and access list

Status: fixed

**Found by** an independent tester (a model). A file of mode 600 that was shared with one user came back 660, with no list. A
private folder came back 755, and nothing came back to a folder that had been read-only.

**Cause.** The return gave each new file only a mode, and a bundle had no modes for folders.

**Fix.** A file gets the access of the one that it replaces, or of the one that it was before the job renamed it. If its owner
cannot be kept, it is written in place. Folders keep their modes, and a read-only one is opened for the return.

**Cost.** Its effect on speed was not measured.

**Test.** `tests/programs/test_run.py`.
