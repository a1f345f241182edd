# `.ebbtideignore` dropped inputs that git keeps

Status: fixed

**Found by** an independent tester (a model). With `data/**` and `!data/deck.in`, the deck was not shipped, and the program took
its default.

**Cause.** `pathspec` matches a pattern against a path and all its folders, so its answer for a folder cannot be used to prune a
walk.

**Fix.** `job/loading/ignoring.py` matches each line against the one name at hand, with the C library's `fnmatch` for each part.
It differs from git on purpose in one way: `name/` also leaves out a link to a folder, as it always has.

**Test.** `tests/programs/test_shipping.py` compares 300 drawn files with `git ls-files`. It draws no `ab**/c`, which the git that
was tried matches across folders.
