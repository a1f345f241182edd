# Private mode does not order two ranks' uses of a name by their messages

Status: partly fixed

**Found by** an independent tester (a model). With no shared file system, GROMACS failed over a file that a rank had looked for long before another wrote it, and OpenFOAM over an early listing.
Blocks that ask whether a folder exists before they claim it by `mkdir` counted 90 cases for 60. Of three ranks that wrote one name in turn, the first kept it.

**Cause.** Only iterations order the ranks' notes, and a program has one.

**Fix.** A program's ranks announce each new name to the coordinator before they make it. A look that finds no announcement has come first, and is no need.

**Left.** The listing, the `mkdir` and the last writer. Messages carry no clock, and their envelope is a stored format. Failing the loser's `mkdir` breaks `if not exists: mkdir`.
Ordering writers by the time of day makes the names of a log's parts differ from run to run.

**Test.** `tests/directory/test_private_mode.py`. What is left is in `tests/known_issues/test_files.py`.
