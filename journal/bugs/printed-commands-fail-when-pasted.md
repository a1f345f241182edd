# Three printed commands failed when they were pasted

Status: fixed

**Found by** an independent tester (a model).

- `run` named an edited input by its name in the job. Pasted in another case's folder, that `ebbtide put` sent the other case's file. It was refused for a file behind a link, and a name such as `-deck` was taken for an option.
  It now has absolute paths, with `--as` for a file outside the directory.
- For `mktemp /tmp/solver.XXXXXX`, the stop offered `--unsaved` with that one name, and each resumption drew another. The first stop cannot know that a name varies, and `/tmp` as a whole is too wide. So the second
  offers what the two names begin with, as a pattern.
- The stop for an ignored file that the job had renamed gave `ebbtide put` with the first name, though a sync might have renamed the user's file too. It now gives the command for each name.

**Tests.** `tests/programs/test_attach.py`, `tests/programs/test_placeholders.py` and `tests/snapshot/test_fence.py`.
