# Two databases or maps under drawn names began again at each move

Status: fixed

**Found by** a developer (a model), who wrote a test for a database that is opened twice. The README said that such a job starts again. It lost its rows, with no warning.

**Cause.** A rebuild's file was matched to the saved one by its suffix, and was left alone if there were several.

**Fix.** Maps are matched in the order in which the build made their files. Databases that cannot be matched are a loss, also outside the working directory.

An independent tester (a model) broke the first version twice. It went by the order of descriptors, which a rebuild can change, so maps got each other's contents.
And databases with a write-ahead log counted as changed though hooks had only read them.

**Still open.** That order is not known for files that a program, a thread or compiled code makes (`tests/known_issues/test_files.py`).

**Test.** `test_two_connections_under_drawn_names_are_a_loss` and `test_two_maps_under_drawn_names_keep_their_contents`.

**Since 0.5.0** every block is a process, and [its files are compared with those of `mpiexec`](../files-like-mpiexec.md). That ended what was left, and the tests are in `tests/data`.
