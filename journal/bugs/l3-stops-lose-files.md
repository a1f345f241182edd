# `cancel`, `down` and a full store lost the files of saved iterations

Status: fixed

**Found by** independent testers (models). A `cancel` with no fault lost every file one time in three.

**Cause.** Only a checkpoint that was ordered for a stop stored files. Any stop that ran out of time, or met a periodic checkpoint,
an outage or a new leader, ended with one that had none.

**Fix.** [Every checkpoint holds the files](../files-in-checkpoints.md), so any stop keeps those of its saved iteration. The
controller no longer tells two kinds of checkpoint apart. If the controller dies while `down` waits, `down` warns of the jobs that it
has not seen save, and does not call them suspended.

**Test.** `tests/data/test_files_in_checkpoints.py`, `tests/runtime/test_files.py`, `tests/cluster/test_lifecycle.py`.
