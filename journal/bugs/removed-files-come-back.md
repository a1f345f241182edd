# Files that a job had removed came back after a move or a resume

Status: fixed

**Found by** an independent tester (a model). A generator of file operations found the variants.

**How it showed.** A shipped file, or one that a program made in the constructor, was back after a step had removed or renamed it. So was
a folder that a block had left on an earlier worker. Some were only fetched: each worker's first build passes for block 0's, and leaves its files.

**Cause.** A block recorded only the removal of what Python had opened in its own build.

**Fix.** A worker lists each path that other workers may have, and that a hook has removed (`absences.py`). The entry goes with the blocks
and into checkpoints. It removes or hides only versions to which no hook has added anything. A build is lent the shipped files that
are gone, so it finds what the first did. A block that returns clears away what it left and did not bring back.

**Elsewhere,** a rebuild made the file again while its block ran on, so the block no longer saw it as removed. Each new worker's first build did that
to block 0. The builder cannot simply remove what it has made, since it may be on a host that needs it. So it marks the file, in the last digits
of its time. The block's owner removes a marked file that it has seen go, if it has the size that the first build left (`remade.py`).

While that build runs, the file has a mark in its time of access, and the owner hides it from Python's `open`, `stat` and listings (`hiding.py`).
A first version also hid what a step's program or h5py then wrote into that file, and failed jobs that had been right. A path is now left alone once
anything unseen has made it again. A second version forgot a removal when a command so much as named the path, so tasks ran twice.
An independent tester (a model) found that the third waited 0.25 s for a mark on each file that a command had made again, and then left it alone, so its next
removal was undone. A path that a command has named, and that is then found with no mark, now counts as made by the block. Only an empty file or a folder is waited for, once.
The test is `test_a_file_that_a_command_has_made_again_stays_gone_after_its_next_removal`.

**Left.** Programs and compiled code still see it meanwhile. A file system that keeps times only to the microsecond or less loses the mark.

**Test.** `tests/data/test_drawn_operations.py`, `MadeByProgram` and `Consumed` in `tests/data/ordinary_files.py`, and `test_files_elsewhere.py` in
`tests/data` and `tests/ranks`. What is left is in `tests/known_issues/test_files.py`.

The test of scripts that only name a folder at first passed without its fix: outside a worker every path counts as the worker's own, so nothing matched. A developer (a model) found that by running it on the older code. It now has a control.

**Since 0.5.0** every block is a process, and [its files are compared with those of `mpiexec`](../files-like-mpiexec.md). That ended what was left, and the tests are in `tests/data`.
