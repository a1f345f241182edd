# `.ebbtideignore` dropped inputs that git keeps

The matching is [now that of `pathspec`](../whole-folder-and-confined-build.md#the-ignore-file).

Status: fixed

**Found by** an independent tester (a model). With `data/**` and `!data/deck.in`, the deck was not shipped, and the program took
its default.

**Cause.** `pathspec` matches a pattern against a path and all its folders, so its answer for a folder cannot be used to prune a
walk.

**Fix.** `job/loading/ignoring.py` matches each line against the one name at hand, with the C library's `fnmatch` for each part.
It differs from git on purpose in one way: `name/` also leaves out a link to a folder, as it always has.

**`da**/x`.** A model that drew ignore files found that git 2.39 matches this across folders, and Ebbtide did not. So `!da**/x` could drop an input which the user's git keeps.
That is a fault of git's, against its own manual, and was mended by its patch "match_pathname(): give fnmatch one char of prefix context". No reading suits both kinds of git,
so both are computed, and a name on which they disagree is refused. Of 3,000 drawn files, each that was accepted gave the list of both git 2.39.5 and git 2.56.0.

An independent tester (a model) later found that an escaped slash did not match. It now does.

**Test.** `tests/programs/test_shipping.py` compares 300 drawn files with `git ls-files`, with `da**` among their words.
