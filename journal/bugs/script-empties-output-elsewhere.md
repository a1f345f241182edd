# A constructor's script emptied, at each move, what programs had written outside the working directory

Status: partly fixed

**Found by** a developer (a model).

**Cause.** A block kept the sizes only of the files that Python wrote, and a rebuild watched only the paths in a command line.

**Fix.** A build reads the scripts that it runs, with their arguments and variables put in (`scripts.py`). A file that one may empty or remove is
followed once it has grown. If it shrinks and a move follows, the job starts again at a fixed size. Watching all named files from the rebuild was
rejected: a build's own log may well be shorter the second time.

**Left.** A path that a script works out, and what a compiled program or a library's thread does. A seccomp listener would see those, but needs a
process that outlives every child, and would stop `sudo`. Landlock would make scripts fail that are right today. Neither was written.
An independent tester (a model) found the reverse too: a script that removes `$t/*.dat`, for a folder that it works out, needlessly starts again a job whose steps remove their own `.dat` files.

**Test.** `tests/ranks/test_files_elsewhere.py`. What is left is in `tests/known_issues/test_files.py`.
