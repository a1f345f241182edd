# A move freed a frame's column that compiled code pointed to

Status: fixed

**Found by** an independent tester (a model).

**How it showed.** The constructor gave C the address of a column of a pandas frame. After a move C read freed memory, and the job gave a wrong answer or crashed. Release 0.4.0 was right.

**Cause.** A build lists the arrays within four references of a library's object, and a restore fills those in place. The fix for [wrappers](library-markers-and-caches.md) asked each
such object for its `__dict__`, which Python then made, and that put the columns a fifth reference away.

**Fix.** The object's `__dict__` no longer counts as a step, and a frame's columns are listed wherever the walk meets the frame. That at first broke a frame from `once`, whose
cached arrays took the columns' numbers in the first block alone, so the arrays of `once` now come first.

**Test.** `test_compiled_code_may_keep_a_pointer_to_a_column_of_a_frame` in `tests/ranks/test_holders.py`.
