# `submit` only warned of a data file that the job reads and nobody names

Status: partly fixed

**Found by** the author of [the first build's copy](../first-build-in-a-copy.md) (a model). A constructor that reads `table.txt` if it exists did so at `submit`, and took its default in every block. The job completed.

**Cause.** The build noted such files, but did not ship them, since one might be a `.env`.

**Fix.** They are shipped, and listed. One that may be secret, by its name or its contents, or that would bring them over 1 GiB, refuses the submission until `--include` or `.ebbtideignore` names it.

The first version shipped one file of six for a constructor that listed them and opened the first, and the job completed on that part, as an independent tester (a model) found. A part of a listed folder is now refused.
A file that the build only seeks by name counts as read, since compiled code may open it unseen. One whose path it only resolves does not.

**Cost.** A job that looks at a `.env` or a very large file which it does not need must now list that in `.ebbtideignore`.

A module that the build only read was at first planned as code, so that its stale `BUNDLE` refused the job. It now goes as data.

Another tester found that a build which listed six folders, and read a file in one, got only that one. It is now refused.

**Left.** Files that a build only lists are neither shipped nor named, since a listing does not show which of them are wanted. See `tests/known_issues/test_absolute_paths_at_submission.py`.

**Test.** `tests/job/test_first_build.py`.
