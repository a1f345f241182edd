# A constructor's `os.replace` emptied a file outside the working directory at a move

Status: fixed

**Found by** an independent tester (a model).

**Cause.** A rebuild was kept only from emptying a file as it opened it, and from removing it. It could still replace or truncate one,
append its header again, or write its first value over a counter.

**Fix.** A rebuild writes to a stand-in, and streams that stay open go on in the real file (`stand_ins.py`). The real file gets the
contents only if it lacks them, and a program is started or the block says that nothing has changed it since. If compiled code could read
the file unseen, it is written over as before, and a replacement that shortens it starts the job again.

**Test.** `test_habits_elsewhere` in `tests/data/test_ordinary_files.py`.
