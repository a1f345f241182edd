# `submit` only warned of a data file that the job reads and nobody names

The fix below was replaced by [shipping the whole folder](../whole-folder-and-confined-build.md).

Status: fixed

**Found by** the author of [the first build's copy](../first-build-in-a-copy.md) (a model). A constructor that reads `table.txt` if it exists did so at `submit`, and took its default in every block. The job completed.

**Cause.** The build noted such files, but did not ship them, since one might be a `.env`.

**Fix.** They are shipped, and listed. One that may be secret, by its name or its contents, or that would bring them over 1 GiB, refuses the submission until `--include` or `.ebbtideignore` names it.

The first version shipped one file of six for a constructor that listed them and opened the first, and the job completed on that part, as an independent tester (a model) found.
A file that the build only seeks by name counts as read, since compiled code may open it unseen. One whose path it only resolves does not.

**Cost.** A job that looks at a `.env` or a very large file which it does not need must now list that in `.ebbtideignore`.

A module that the build only read was at first planned as code, so that its stale `BUNDLE` refused the job. It now goes as data.

**Listings.** Another tester found that a build which listed six folders, and read a file in one, got only that one, and that files which a build only lists were not shipped at all.
The copy now notes what each listing gives the job: a pattern's matches, or else all of the folder's names. If any of that is not shipped, the job is built again without it.
If its attributes or the user's globals then differ, all of it is shipped, with the limits above. So is any one listing from which the build has read a file. Folders go whole.

Shipping whatever is listed was rejected: a constructor that filters `os.listdir()` for files that `--include` names would ship, or be refused for, all of its neighbours.

Such a job is built up to three times at `submit`, since a variable that differs in every build, as a time does, proves nothing. A listing that shapes no other variable, like one that only a hook makes, still needs `--include`.

An independent tester (a model) found three faults in the first version. One listing that was read shipped all the others, a time in seconds could pass for a difference, and a time in a dict hid the files beside it.
So a variable must now agree in a build with all files before and after, and dicts and objects are compared in parts.

**Test.** `tests/job/test_first_build.py`.
