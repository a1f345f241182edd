# `submit` only warned of a data file that the job reads and nobody names

Status: fixed

**Found by** the author of [the first build's copy](../first-build-in-a-copy.md) (a model). A constructor that reads `table.txt` if it exists did so at `submit`, and took its default in every block. The job completed.

**Cause.** The build noted such files, but did not ship them, since one might be a `.env`.

**Fix.** They are shipped, and listed. One that may be secret, by its name or its contents, or that would bring them over 1 GiB, refuses the submission until `--include` or `.ebbtideignore` names it.

**Cost.** A job that loads a `.env` which it does not need must now list that in `.ebbtideignore`.

**Test.** `tests/job/test_first_build.py`.
