# A package's option went back to its default if it was a list

Status: fixed

What was still open below ended when each block became a process. Its jobs are in [the corpus](../corpus.md).

**Found by** an independent tester (a model). After `rcParams["figure.figsize"] = (3, 2)` in `setup`, a moved job drew its figure at the default size, with no warning. Numbers and strings moved.

**Cause.** A list was written back in place. Matplotlib's options share their lists with its tables of defaults, so each table's value overwrote the other's.
Names with `direction` were also left behind, as if they named a folder.

**Fix.** A list that several options were first seen with is replaced, and not written to. An independent tester (a model) showed that this
parted two tables if the job edits their list in place. Joining them again whenever their values agreed was wrong too, as another tester (a model) showed with a job that had parted them.
Now the list is written in place if all its holders get the same value, and nothing is joined.

**Still open,** as in 0.5.0: once one block has parted two such options, they are parted for the others in its process, and a move ties them again. `tests/known_issues/test_variables.py` shows the first.
An option that is an object, such as Matplotlib's cycle of colours, is still [state inside a package](w16-habits-that-did-not-move.md).

**Test.** `test_an_option_moves_though_the_packages_defaults_share_its_list` in `tests/ranks/test_process_settings.py`.

An independent tester (a model) found that blocks also share an option's list if the job changes it through a global of the package. No fix of that was tried.
`tests/known_issues/test_variables.py` shows it.
