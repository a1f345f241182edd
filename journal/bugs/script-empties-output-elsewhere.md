# A constructor's script emptied, at each move, what programs had written outside the working directory

Status: fixed

**Found by** a developer (a model).

**Cause.** A block kept the sizes only of the files that Python wrote, and a rebuild watched only the paths in a command line.

**Fix.** A build reads the scripts that it runs, with their arguments and variables put in (`scripts.py`). A file that one may empty or remove is
followed once it has grown. If it shrinks and a move follows, the job starts again at a fixed size. Watching all named files from the rebuild was
rejected: a build's own log may well be shorter the second time.

**Left.** A path that a script works out, and what a compiled program or a library's thread does. A seccomp listener would see those, but needs a
process that outlives every child, and would stop `sudo`. Landlock would make scripts fail that are right today. Neither was written.

**A later fault.** An independent tester (a model) found that a job started again if its steps removed their own old files there. The script's patterns were
blamed, wrongly. Each block saved the sizes of all its worker's files, though the others ran on and removed theirs. It now saves its own, and a worker forgets
those of a block that has left. The test is in `tests/data/test_files_elsewhere.py`.

**Test.** `tests/ranks/test_files_elsewhere.py`. What is left is in `tests/known_issues/test_files.py`.

**Since 0.5.0** every block is a process, and [its files are compared with those of `mpiexec`](../files-like-mpiexec.md). That ended what was left, and the tests are in `tests/data`.
