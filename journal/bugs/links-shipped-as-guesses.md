# `run` deleted and overwrote files behind a link

Status: fixed

**Found by** an independent tester (a model). With `results -> ../archive`, a program's `rm -rf results; mkdir results` emptied
the archive, with status 0. Chained links led to other files, a file with two names became two files, and a link to an ignored
input dangled.

**Cause.** Each link was replaced by what it led to at the submission, and the return guessed back.

**Fix.** The copy [mirrors the user's real paths](../mirrored-paths.md), and links keep their text. Arguments, `--include` and the
program are judged by their real paths.

**Cost.** Its effect on speed was not measured.

**Test.** The drawn commands over links in `tests/programs/test_run.py`, and `tests/programs/test_shipping.py`.
