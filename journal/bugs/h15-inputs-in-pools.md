# An Input hung a process pool, or was "not uploaded"

Status: fixed

**Found by** an independent tester (a model).

**Cause.** Only the worker itself knew how to reach stored inputs. An absolute path was named relative to the top of the shipped
files, which it may lie outside, and which can move between the trial build and the upload.

**Fix.** A process that the job starts asks the job's own process, over a local socket. Handing it the store's address would not
have served a forked child, in which the S3 client's threads are gone. An absolute path is named by itself, and relative to the
folder of the job's file.

**What failed.** The socket's address was at first in the environment. A tester's job kept a copy of that, which went stale at a
move, so a child now looks among its ancestors. The same tester resolved a path through a linked folder, which now has a name too.

**Test.** `tests/data/test_inputs_anywhere.py`.
